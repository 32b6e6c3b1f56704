package io.oneheap.node.host;

import io.oneheap.node.section.Strand;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One thread, and the call on the core that it waits for. A thread keeps this for life, since the
 * JVM would inflate a monitor for each new one. {@link Callers} changes it, under the mutex.
 */
final class Caller extends Parker {
  /** The thread has no call, or must make the next attempt itself. */
  static final int AWAKE = 0;

  /** The mutex's holders make the attempts. */
  static final int SERVED = 1;

  /** They have ended the call. */
  static final int DONE = 2;

  final long threadId;

  /** Whoever sets this hands the other fields over. */
  volatile int state;

  @Nullable Strand strand;
  @Nullable Supplier<?> attempt;
  @Nullable Object result;
  @Nullable Throwable failure;

  /** Whether the core has woken it since its last attempt. */
  boolean isDue;

  /** The call that was queued before this one. */
  @Nullable Caller earlier;

  Caller(long threadId) {
    this.threadId = threadId;
  }

  /** Lets the mutex's holders make this thread's call. */
  void beServed(Strand calling, Supplier<?> call) {
    strand = calling;
    attempt = call;
    state = SERVED;
  }

  /** Returns what a call that is {@link #DONE} gave, or throws what it threw. */
  Object takeResult() {
    Object given = result;
    Throwable thrown = failure;
    result = null;
    failure = null;
    state = AWAKE;
    if (thrown instanceof Error error) {
      throw error;
    } else if (thrown != null) {
      throw (RuntimeException) thrown.fillInStackTrace(); // It shows another thread's stack.
    }
    return Objects.requireNonNull(given);
  }
}
