package io.oneheap.systemtests.objects;

/** A root for tests that need no class of their own. */
public class Box {
  public int count;
  public Object value;

  Box() {}

  Box(Object value) {
    this.value = value;
  }

  synchronized void set(Object newValue) {
    value = newValue;
  }

  @SuppressWarnings("unchecked")
  synchronized <T> T get() {
    return (T) value;
  }

  synchronized int count() {
    return count;
  }
}
