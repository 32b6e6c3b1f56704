package io.oneheap.junit;

import io.oneheap.Heap;
import java.io.Serializable;
import org.jspecify.annotations.Nullable;

/**
 * Test code that runs on a node, woven. What it captures and returns is copied by serialization, so
 * it may use the test's local values and static methods, but not its instance fields.
 */
@FunctionalInterface
public interface Task<T> extends Serializable {
  @Nullable T call(Heap heap) throws Exception;

  /** A task with no result. */
  @FunctionalInterface
  interface Action extends Serializable {
    void run(Heap heap) throws Exception;
  }
}
