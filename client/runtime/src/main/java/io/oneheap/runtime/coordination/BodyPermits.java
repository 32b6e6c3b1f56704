package io.oneheap.runtime.coordination;

import io.oneheap.OutcomeUnknownException;
import io.oneheap.PartlySavedException;
import java.util.IdentityHashMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The permits that one atomic body has taken, less those that it has released. They are no part of
 * its batch, so they are given back if that is dropped. Only the body's thread uses an instance.
 */
final class BodyPermits {
  private static final ThreadLocal<@Nullable BodyPermits> INNERMOST = new ThreadLocal<>();

  /** What the body holds of one semaphore, and its count of releases for others at the start. */
  private record Taken(int permits, long freedBefore) {
    Taken plus(int more) {
      return new Taken(permits + more, freedBefore);
    }
  }

  private @Nullable IdentityHashMap<LeasedSemaphore, Taken> taken;
  private boolean hasReturned;

  /** Follows an acquire, or with a negative number a release. */
  static void count(LeasedSemaphore semaphore, int permits) {
    BodyPermits body = INNERMOST.get();
    if (body != null) {
      body.add(semaphore, new Taken(permits, semaphore.freedForOthers()));
    }
  }

  private void add(LeasedSemaphore semaphore, Taken more) {
    if (taken == null) {
      taken = new IdentityHashMap<>(1);
    }
    taken.merge(semaphore, more, (earlier, later) -> earlier.plus(later.permits));
  }

  /** Runs the program's body. */
  <T extends @Nullable Object> T inBody(Supplier<T> body) {
    T result = body.get();
    hasReturned = true;
    return result;
  }

  /** Runs all of {@code atomically}: taking the locks, {@link #inBody} and the save. */
  <T extends @Nullable Object> T around(Supplier<T> call) {
    BodyPermits outer = INNERMOST.get();
    INNERMOST.set(this);
    try {
      return call.get();
    } catch (Throwable e) {
      boolean mayBeSaved =
          hasReturned
              && e instanceof OutcomeUnknownException
              && !(e instanceof PartlySavedException);
      if (taken != null && !mayBeSaved) {
        taken.replaceAll(
            (semaphore, held) -> held.plus(-semaphore.takeBack(held.permits, held.freedBefore)));
      }
      throw e;
    } finally {
      INNERMOST.set(outer);
      if (taken != null && outer != null) {
        taken.forEach(outer::add);
      }
    }
  }
}
