package io.oneheap.spring.session;

import io.oneheap.FrameworkHooks;
import io.oneheap.FrameworkHooks.Situation;
import io.oneheap.spring.support.WeakIdentityMap;
import java.lang.ref.WeakReference;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/**
 * Keeps a request that takes an item from an unshared queue, as a long poll does, from confirming
 * the unsaved changes of the request that put it there. The sender saves first if other requests
 * use that queue and it can. Or else the taker's output waits for its save. Thread-safe.
 */
final class QueuedNews {
  private final Visits visits;
  private final FrameworkHooks hooks;

  /** By the queue, the last request that has asked it for an item. */
  private final WeakIdentityMap<WeakReference<Visit>> takers = new WeakIdentityMap<>();

  private final WeakIdentityMap<Queue<Sent>> byItem = new WeakIdentityMap<>();

  /** One item, such as a literal, may be in many queues. */
  private record Sent(WeakReference<Object> queue, Completion unsaved) {}

  QueuedNews(Visits visits, FrameworkHooks hooks) {
    this.visits = visits;
    this.hooks = hooks;
  }

  void putting(Object queue, Object item) {
    Visit sender = visits.workedFor();
    if (sender == null || !hasUnsaved(sender)) {
      return;
    }
    WeakReference<Visit> taker = takers.get(queue);
    if (taker != null && !taker.refersTo(sender) && canSave(sender)) {
      sender.save();
      return;
    }
    Completion unsaved = Completion.byThisThread(visits);
    if (unsaved != null) {
      Queue<Sent> all = byItem.computeIfAbsent(item, ConcurrentLinkedQueue::new);
      all.removeIf(
          sent ->
              sent.unsaved.isOver()
                  || (sent.queue.refersTo(queue) && unsaved.covers(sent.unsaved)));
      all.add(new Sent(new WeakReference<>(queue), unsaved));
    }
  }

  private boolean hasUnsaved(Visit sender) {
    return hooks.unsavedWrites().getAsBoolean()
        || sender.awaitsDispatcher()
        || sender.allSessions().anyMatch(OneHeapSession::hasUnwritten);
  }

  /** A block of the program's must not be split. */
  private boolean canSave(Visit sender) {
    Situation now = hooks.situation();
    return sender.isDispatching()
        && sender.isOpenRequest()
        && now.canSave()
        && now.locks() == sender.requestsLocks();
  }

  void polling(Object queue) {
    Visit taker = visits.current();
    if (taker != null && taker.isOpenRequest()) {
      takers.put(queue, new WeakReference<>(taker));
    }
  }

  void taken(Object queue, Object item) {
    Visit taker = visits.current();
    if (taker == null || !taker.isOpenRequest()) {
      return;
    }
    polling(queue);
    Queue<Sent> all = byItem.get(item);
    for (Sent sent : all == null ? List.<Sent>of() : all) {
      if (sent.queue.refersTo(queue) && !sent.unsaved.isOf(taker)) {
        sent.unsaved.savesFor(taker).forEach(taker.holdBackOutput);
      }
    }
  }
}
