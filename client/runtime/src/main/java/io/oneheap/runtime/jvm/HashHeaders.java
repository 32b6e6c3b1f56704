package io.oneheap.runtime.jvm;

/**
 * Chooses the identity hash of an object that has none yet. HotSpot keeps it in the first word of
 * the object, and sets it with one compare-and-set when it is first asked for. This does the same.
 *
 * <p>The hash's place in that word depends on the JVM's version and options. So it is found by
 * trial, and if the trial fails no header is ever written. Not for programs.
 */
public final class HashHeaders {
  private static final long HASH_BITS = Integer.MAX_VALUE;

  /** The low bits of a header that holds the hash itself, and no pointer to a lock. */
  private static final long LOCK_BITS = 0b111;

  private static final long UNLOCKED = 0b001;
  private static final int UNKNOWN = -1;
  private static final int TRIALS = 8;
  private static final int SHIFT = findShift();

  private HashHeaders() {}

  public static boolean canBeWritten() {
    return SHIFT != UNKNOWN;
  }

  /** Tells whether {@link #offer} would succeed now. */
  public static boolean isUnhashed(Object object) {
    return SHIFT != UNKNOWN && shows(JdkInternals.headerOf(object), SHIFT, 0);
  }

  /** Gives an object a positive hash, unless it has one or is locked. Returns whether it did. */
  public static boolean offer(Object object, int hash) {
    return SHIFT != UNKNOWN && hash > 0 && offer(object, hash, SHIFT);
  }

  private static boolean offer(Object object, int hash, int shift) {
    while (true) {
      long header = JdkInternals.headerOf(object);
      if (!shows(header, shift, 0)) {
        return false;
      } else if (JdkInternals.replaceHeader(object, header, header | (long) hash << shift)) {
        return true;
      }
    }
  }

  private static boolean shows(long header, int shift, int hash) {
    return (header & LOCK_BITS) == UNLOCKED && (header >>> shift & HASH_BITS) == hash;
  }

  private static int findShift() {
    if (Installation.exists()
        && System.getProperty("java.vm.name", "").contains("64-Bit Server VM")) {
      for (int shift = 0; shift <= Integer.SIZE; shift++) {
        if (isAt(shift)) {
          Object trial = new Object();
          offer(trial, Integer.MAX_VALUE, shift);
          return System.identityHashCode(trial) == Integer.MAX_VALUE ? shift : UNKNOWN;
        }
      }
    }
    return UNKNOWN;
  }

  private static boolean isAt(int shift) {
    for (int trial = 0; trial < TRIALS; trial++) {
      Object object = trial % 2 == 0 ? new Object() : new int[trial];
      long before = JdkInternals.headerOf(object);
      int hash = System.identityHashCode(object);
      if (!shows(before, shift, 0) || !shows(JdkInternals.headerOf(object), shift, hash)) {
        return false;
      }
    }
    return true;
  }
}
