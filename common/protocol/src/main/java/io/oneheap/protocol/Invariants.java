package io.oneheap.protocol;

/** Checks that stay on in production: a core with broken state must stop, not answer. */
public final class Invariants {
  private Invariants() {}

  public static void check(boolean holds, String invariant) {
    if (!holds) {
      throw new IllegalStateException("Broken invariant: " + invariant);
    }
  }
}
