package io.oneheap.unwoven;

import io.oneheap.Heap;

/** A library's value whose text tells which node it is on. */
public record Label(String text) {
  /** The library's own functions have no guards that would stop a shipped section. */
  public static void register(Heap heap) {
    heap.registerValue(Label.class, Label::text, Label::new);
  }

  @Override
  public String toString() {
    return text + ProcessHandle.current().pid();
  }
}
