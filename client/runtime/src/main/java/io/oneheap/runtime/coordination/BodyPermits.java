package io.oneheap.runtime.coordination;

import io.oneheap.OutcomeUnknownException;
import io.oneheap.PartlySavedException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The acquires of one atomic body. They are no part of its batch, so their permits are given back
 * if that is dropped. Only the body's thread uses an instance.
 */
final class BodyPermits {
  private static final ThreadLocal<@Nullable BodyPermits> INNERMOST = new ThreadLocal<>();

  private record Taken(LeasedSemaphore semaphore, Acquires.Acquire acquire) {}

  private @Nullable List<Taken> taken;
  private boolean hasReturned;

  /** Follows any acquire. */
  static void count(LeasedSemaphore semaphore, Acquires.Acquire acquire) {
    BodyPermits body = INNERMOST.get();
    if (body != null) {
      body.add(new Taken(semaphore, acquire));
    }
  }

  private void add(Taken more) {
    if (taken == null) {
      taken = new ArrayList<>(1);
    }
    taken.add(more);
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
        taken.forEach(each -> each.semaphore.takeBack(each.acquire));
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
