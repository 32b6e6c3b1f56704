package io.oneheap.runtime.coordination;

/**
 * The permits of one semaphore that failed atomic bodies have given back, and that the program may
 * yet release, as in a {@code finally} clause. Such a release must free nothing. Thread-safe.
 *
 * <p>A release is taken for that of the thread's latest acquire. If the guess is wrong, a permit
 * stays taken, as the returned one would have in one JVM.
 */
final class ReturnedPermits {
  /** One thread's permits, from the oldest to the latest. */
  private static final class Own {
    long heldBefore;
    long returned;
    long heldSince;
  }

  @SuppressWarnings("ThreadLocalUsage") // It goes with the semaphore.
  private final ThreadLocal<Own> own = ThreadLocal.withInitial(Own::new);

  /** Of all threads. */
  private long returned;

  /** Counts the permits that threads have freed without having acquired them. */
  private long freedForOthers;

  synchronized long freedForOthers() {
    return freedForOthers;
  }

  void acquired(int permits) {
    own.get().heldSince += permits;
  }

  /** Notes that the thread's latest permits have gone back. */
  synchronized void add(int permits) {
    Own thread = own.get();
    thread.heldBefore = Math.max(0, thread.heldBefore + thread.heldSince - permits);
    thread.heldSince = 0;
    thread.returned += permits;
    returned += permits;
  }

  /** Precedes a release. Returns how many of its permits have not gone back yet. */
  int leftToRelease(int permits) {
    Own thread = own.get();
    long latest = Math.min(permits, thread.heldSince);
    thread.heldSince -= latest;
    long ownReturned = Math.min(permits - latest, thread.returned);
    thread.returned -= ownReturned;
    long earlier = Math.min(permits - latest - ownReturned, thread.heldBefore);
    thread.heldBefore -= earlier;
    // Any others were handed to this thread, perhaps by a body that then failed.
    return permits - takeUpTo(ownReturned, permits - latest - ownReturned - earlier);
  }

  private synchronized int takeUpTo(long ownReturned, long handed) {
    long taken = Math.min(ownReturned + handed, returned);
    returned -= taken;
    freedForOthers += Math.min(handed, ownReturned + handed - taken);
    return (int) taken;
  }
}
