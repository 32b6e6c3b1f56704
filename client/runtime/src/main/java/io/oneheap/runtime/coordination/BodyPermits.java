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

  private @Nullable IdentityHashMap<LeasedSemaphore, Integer> taken;
  private boolean hasReturned;

  /** Follows an acquire, or with a negative number a release. */
  static void count(LeasedSemaphore semaphore, int permits) {
    BodyPermits body = INNERMOST.get();
    if (body != null) {
      if (body.taken == null) {
        body.taken = new IdentityHashMap<>(1);
      }
      body.taken.merge(semaphore, permits, Integer::sum);
    }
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
        taken.replaceAll((semaphore, permits) -> permits - semaphore.takeBack(permits));
      }
      throw e;
    } finally {
      INNERMOST.set(outer);
      if (taken != null) {
        taken.forEach(BodyPermits::count);
      }
    }
  }
}
