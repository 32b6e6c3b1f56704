package io.oneheap.runtime.types;

import io.oneheap.HeapSetupException;
import io.oneheap.node.api.Node;
import org.jspecify.annotations.Nullable;

/** The node that the runtime has been handed, and its heap's type table. */
public record JoinedHeap(Node node, TypeTable types) {
  private static volatile @Nullable JoinedHeap current;

  /** From now on, all shared objects go through this node. */
  public static void use(Node node) {
    current = new JoinedHeap(node, new TypeTable(node));
  }

  public static boolean exists() {
    return current != null;
  }

  public static JoinedHeap get() {
    JoinedHeap joined = current;
    if (joined == null) {
      throw new HeapSetupException("This JVM has not joined a heap. Call Heap.connect() first.");
    }
    return joined;
  }
}
