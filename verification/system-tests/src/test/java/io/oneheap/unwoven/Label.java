package io.oneheap.unwoven;

/** A library's value whose text tells which node it is on. */
public record Label(String text) {
  @Override
  public String toString() {
    return text + ProcessHandle.current().pid();
  }
}
