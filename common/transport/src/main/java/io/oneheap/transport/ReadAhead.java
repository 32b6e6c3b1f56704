package io.oneheap.transport;

import static java.util.Objects.requireNonNull;

import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A socket's next read, which is made by a helper or by the socket's loop, whichever comes to it
 * first. Only the loop delivers it, and there is no further read until then. So frames keep their
 * order, and what the loop has no time for stays with its sender.
 */
final class ReadAhead {
  private static final int IDLE = 0;
  private static final int DUE = 1;
  private static final int READING = 2;
  private static final int READ = 3;

  interface Source {
    /** Reads, on any thread, and returns what delivers that on the loop. */
    Runnable read() throws Exception;
  }

  private final Source source;
  private final Consumer<Throwable> onFailure;
  private final Runnable help = this::help;
  private final AtomicInteger stage = new AtomicInteger(IDLE);
  private volatile boolean isOffered;

  // One of these is set while the stage is READ.
  private @Nullable Runnable delivery;
  private @Nullable Throwable failure;

  /** {@code onFailure} runs on the loop. */
  ReadAhead(Source source, Consumer<Throwable> onFailure) {
    this.source = source;
    this.onFailure = onFailure;
  }

  /** Returns whether a read has been begun, and not yet finished. */
  boolean isOpen() {
    return stage.get() != IDLE;
  }

  void begin() {
    stage.set(DUE);
  }

  void offerTo(Executor helpers) {
    if (!isOffered) {
      isOffered = true;
      helpers.execute(help);
    }
  }

  private void help() {
    isOffered = false;
    readIfDue();
  }

  private void readIfDue() {
    if (stage.compareAndSet(DUE, READING)) {
      try {
        delivery = source.read();
      } catch (Throwable e) {
        failure = e;
      }
      stage.set(READ);
    }
  }

  /** Reads if no helper has, and delivers. Returns false if a helper is still reading. */
  boolean finish() {
    readIfDue();
    if (stage.get() != READ) {
      return false;
    }
    Runnable due = delivery;
    delivery = null;
    stage.set(IDLE);
    if (due != null) {
      due.run();
    } else {
      onFailure.accept(requireNonNull(failure));
    }
    return true;
  }
}
