package io.oneheap.runtime.coordination;

import io.oneheap.node.host.TimedCalls;
import io.oneheap.node.object.Handle;
import io.oneheap.node.section.Patience;
import io.oneheap.node.section.Strand;
import io.oneheap.runtime.monitors.Waiters;
import io.oneheap.runtime.sharing.Shared;
import org.jspecify.annotations.Nullable;

/** How long one call of the program's may wait, and whether an interrupt ends it. */
record TimeLimit(long startNanos, long limitNanos, boolean interruptible) {
  private static final TimeLimit UNTIL_INTERRUPTED = new TimeLimit(0, Waiters.FOREVER, true);

  static final TimeLimit NONE = new TimeLimit(0, Waiters.FOREVER, false);

  /** Starts an interruptible wait, which may be {@link Waiters#FOREVER}. */
  static TimeLimit of(long limitNanos) {
    return limitNanos == Waiters.FOREVER
        ? UNTIL_INTERRUPTED
        : new TimeLimit(System.nanoTime(), Math.max(0, limitNanos), true);
  }

  /** For a call that waits only for messages. */
  static TimeLimit immediate() {
    return new TimeLimit(System.nanoTime(), 0, false);
  }

  long leftNanos() {
    return limitNanos == Waiters.FOREVER
        ? limitNanos
        : limitNanos - (System.nanoTime() - startNanos);
  }

  /** Runs a wait, which an interrupt ends only if it ends the call. */
  <T> @Nullable T await(TimedCalls.Work<T, InterruptedException> wait) throws InterruptedException {
    return interruptible ? wait.run() : TimedCalls.despiteInterrupts(wait);
  }

  /** Does {@link TimedCalls#run} for work on a shared object. An outage throws at the limit. */
  <T, E extends Exception> @Nullable T run(Strand strand, Handle object, TimedCalls.Work<T, E> work)
      throws E {
    Patience patience = patience(strand, stripeOf(object));
    patience.needsAnswer = true;
    return TimedCalls.run(strand, patience, work);
  }

  /** Reads an object apart from the thread's locks. Returns false if its stripe is away. */
  static boolean isServed(Handle object) {
    Strand reader = Shared.node().newStrand();
    Patience patience = of(0).patience(reader, stripeOf(object));
    return TimedCalls.run(reader, patience, () -> Shared.node().read(reader, object)) != null;
  }

  /** Returns whether an attempt takes a lock. An outage makes that false at the limit. */
  <E extends Exception> boolean tryLock(Handle lock, TimedCalls.Work<Boolean, E> attempt) throws E {
    Strand strand = Shared.node().strand();
    Patience patience = patience(strand, stripeOf(lock));
    patience.triesLock = true;
    return Boolean.TRUE.equals(TimedCalls.run(strand, patience, attempt));
  }

  private Patience patience(Strand strand, long stripes) {
    return new Patience(strand, stripes, startNanos, limitNanos, interruptible);
  }

  private static long stripeOf(Handle object) {
    return 1L << Shared.node().stripeOf(object.id());
  }
}
