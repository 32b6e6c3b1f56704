package io.oneheap.unwoven;

import java.util.function.Supplier;

/** A library's interface whose default method tells which node it runs on. */
public interface Noisy extends Supplier<Object> {
  @Override
  default Object get() {
    return ProcessHandle.current().pid();
  }
}
