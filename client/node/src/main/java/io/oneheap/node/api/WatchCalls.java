package io.oneheap.node.api;

import io.oneheap.node.engine.cache.Watches;
import io.oneheap.node.engine.cache.Watches.Watcher;
import io.oneheap.node.host.CoreRunner;
import io.oneheap.node.object.Handle;
import io.oneheap.node.object.Slots;
import io.oneheap.node.section.Strand;
import java.util.List;
import java.util.Set;

/** The calls of {@link Watches}, for real threads. Thread-safe. */
public final class WatchCalls {
  private final CoreRunner runner;
  private final Watches watches;

  WatchCalls(CoreRunner runner) {
    this.runner = runner;
    watches = runner.core().watches;
  }

  /** Starts a thread that runs each {@link Watcher#whenDue}, and one for what they hand on. */
  public void start(Runnable dispatcher) {
    runner.startThread("oneheap-watch-news", this::passOnNews);
    runner.startThread("oneheap-watch-turns", dispatcher);
  }

  private void passOnNews() {
    Strand own = runner.newStrand();
    while (true) {
      runner.block(() -> watches.nextDue(own)).forEach(watcher -> watcher.whenDue.run());
    }
  }

  /** Reads an object, and does {@link Watches#watch}. */
  public Slots watch(Strand strand, Watcher watcher, Handle object) {
    return runner.block(
        () -> {
          Slots read = runner.core().read(strand, object, 0);
          return read == null ? null : watches.watch(watcher, object, read);
        });
  }

  public void watchEntries(Strand strand, Watcher watcher, Handle map) {
    runner.blockUntil(() -> watches.watchEntries(strand, watcher, map));
    runner.run(strand.readView()::afterWait);
  }

  /** Asks for the latest copies, whatever moment the thread is in. */
  public void prefetch(List<Handle> objects) {
    runner.run(() -> runner.core().prefetch(objects));
  }

  public void unwatch(Watcher watcher, Handle object) {
    if (!runner.breakdown().hasHappened()) {
      runner.run(() -> watches.unwatch(watcher, object));
    }
  }

  public Set<Handle> takeChanged(Strand strand, Watcher watcher) {
    return runner.call(() -> watches.takeChanged(strand, watcher));
  }
}
