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

  /** With {@code -XX:+UseBiasedLocking} an object starts with these low bits, and has no hash. */
  private static final long BIASED = 0b101;

  /** Above this, a biased header names the thread that has locked the object, if any has. */
  private static final int BIAS_OWNER_SHIFT = 10;

  private static final long AGE_BITS = 0b1111_000;

  private static final int UNKNOWN = -1;
  private static final int TRIALS = 8;
  private static final int SHIFT = findShift();

  private HashHeaders() {}

  public static boolean canBeWritten() {
    return SHIFT != UNKNOWN;
  }

  /** Tells whether {@link #offer} would succeed now. */
  public static boolean isUnhashed(Object object) {
    return has(object, 0);
  }

  /** Tells whether an object is unlocked, and has this hash. */
  public static boolean has(Object object, int hash) {
    return SHIFT != UNKNOWN && shows(unbiased(JdkInternals.headerOf(object)), SHIFT, hash);
  }

  /** Has the JVM choose an object's hash, if it has none, so that it is no longer unhashed. */
  public static int hash(Object object) {
    return System.identityHashCode(object);
  }

  /** Gives an object a positive hash, unless it has one or is locked. Returns whether it did. */
  public static boolean offer(Object object, int hash) {
    return SHIFT != UNKNOWN && hash > 0 && offer(object, hash, SHIFT);
  }

  /**
   * Does {@link #offer} for an object that no other thread knows. Its constructor may have locked
   * it.
   */
  public static void giveToNew(Object object, int hash) {
    if (!offer(object, hash)) {
      synchronized (object) {
        object.notifyAll(); // This ends a bias to a thread, and hashes nothing.
      }
      offer(object, hash);
    }
  }

  private static boolean offer(Object object, int hash, int shift) {
    while (true) {
      long header = JdkInternals.headerOf(object);
      long plain = unbiased(header);
      if (!shows(plain, shift, 0)) {
        return false;
      } else if (JdkInternals.replaceHeader(object, header, plain | (long) hash << shift)) {
        return true;
      }
    }
  }

  /** Takes away a bias that no thread has yet, as HotSpot does before it hashes. */
  private static long unbiased(long header) {
    return (header & LOCK_BITS) == BIASED && header >>> BIAS_OWNER_SHIFT == 0
        ? (header & AGE_BITS) | UNLOCKED
        : header;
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
      long before = unbiased(JdkInternals.headerOf(object));
      int hash = System.identityHashCode(object);
      if (!shows(before, shift, 0) || !shows(JdkInternals.headerOf(object), shift, hash)) {
        return false;
      }
    }
    return true;
  }
}
