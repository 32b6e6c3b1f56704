package io.oneheap.unwoven;

/** An agent outside the named packages, whose native method could be handed a shared object. */
public final class EarlyNative {
  private EarlyNative() {}

  public static void premain(String options) {}

  static native void fill(Object target);
}
