package io.oneheap.node.api;

import io.oneheap.node.engine.delegation.Run;
import io.oneheap.node.host.CoreRunner;
import io.oneheap.node.section.Strand;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;

/**
 * The threads that run delegated bodies. A body may block, so one thread is always kept spare, and
 * calls on other locks go on.
 */
final class Workers {
  private static final int MAX_THREADS = 64;
  private static final System.Logger LOG = System.getLogger(Workers.class.getName());

  private final CoreRunner runner;
  private final Consumer<Strand> adopt;
  private final ThreadFactory threads;
  private final Consumer<Run> bodies;
  private final AtomicInteger started = new AtomicInteger();
  private final AtomicInteger spare = new AtomicInteger();

  /** {@code adopt} makes a strand the current thread's. */
  Workers(CoreRunner runner, Consumer<Strand> adopt, ThreadFactory threads, Consumer<Run> bodies) {
    this.threads = threads;
    this.runner = runner;
    this.adopt = adopt;
    this.bodies = bodies;
  }

  void hire() {
    if (started.get() < MAX_THREADS) {
      spare.incrementAndGet();
      runner.startThread(threads, "oneheap-delegated-" + started.incrementAndGet(), this::work);
    }
  }

  private void work() {
    Strand own = runner.newStrand();
    Run run = null;
    while (true) {
      Run ended = run;
      run = runner.block(() -> runner.core().nextRun(own, ended));
      serve(run);
      adopt.accept(own);
    }
  }

  private void serve(Run run) {
    try {
      if (spare.decrementAndGet() == 0) {
        hire();
      }
      adopt.accept(run.strand());
      run.strand().thread = Thread.currentThread();
      run.callCoreWith(runner::run);
      bodies.accept(run);
    } catch (Throwable e) {
      run.undo();
      LOG.log(System.Logger.Level.WARNING, "Delegated calls go back to their callers.", e);
    } finally {
      run.strand().thread = null;
      Thread.interrupted(); // One body's flag is not the next one's.
      spare.incrementAndGet();
    }
  }
}
