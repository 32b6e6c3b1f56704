package io.oneheap.runtime.jvm;

/**
 * Keeps this application's names apart from those of others on the same heap. Every root and named
 * lock passes through here, and so does all that is built on them. Not for programs.
 */
public final class Namespace {
  /** Set before the program gets its heap. */
  private static volatile String prefix = "";

  private Namespace() {}

  public static void enter(String namespace) {
    prefix = namespace + "::";
  }

  /** Returns what the heap, and so an operator, calls one of the program's names. */
  public static String qualify(String name) {
    String known = prefix;
    return known.isEmpty() ? name : known + name;
  }
}
