package io.oneheap.spring.session;

import io.oneheap.spring.stored.StoredSession;
import java.lang.ref.WeakReference;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.commons.logging.Log;
import org.apache.commons.logging.LogFactory;

/**
 * Saves the changes that a program makes to {@link Leftovers}. Nothing tells of those, so this
 * looks: before the session's lock goes to another node, from time to time, and when the
 * application stops. Thread-safe.
 */
final class LateChanges {
  private static final Log LOG = LogFactory.getLog(LateChanges.class);
  private static final Duration PAUSE = Duration.ofMillis(100);

  /** Looks grow rarer: each waits for this share of the time since the last sign of use. */
  private static final int SHARE_OF_IDLE_TIME = 16;

  private final Map<Leftovers, Lookout> lookouts = new ConcurrentHashMap<>();

  void start(Chores chores) {
    chores.repeat("Looking for changes to copied attributes", PAUSE, () -> lookAtDue(chores));
    chores.atClose(() -> lookouts.values().forEach(Lookout::run));
  }

  /** Call it whenever objects have been left. */
  void watch(Store store, StoredSession session) {
    Leftovers left = store.locks().local(session).left;
    if (left.canChange()) {
      Lookout lookout = lookouts.computeIfAbsent(left, same -> new Lookout(store, session, left));
      lookout.usedAtNanos = System.nanoTime();
      store.hooks().beforeRecall(session.lock(), lookout);
    }
  }

  private void lookAtDue(Chores chores) {
    long now = System.nanoTime();
    lookouts.values().removeIf(lookout -> lookout.session.refersTo(null));
    for (Lookout lookout : lookouts.values()) {
      if (lookout.isDue(now)) {
        lookout.lookedAtNanos = now;
        if (lookout.hasWork()) {
          lookout.busy = true;
          chores.threads().execute(lookout);
        }
      }
    }
  }

  /** Watches one session, but does not keep it in the node's cache. */
  private static final class Lookout implements Runnable {
    private final Store store;
    private final WeakReference<StoredSession> session;
    private final Leftovers left;
    private volatile long usedAtNanos = System.nanoTime();
    private volatile boolean busy;
    private long lookedAtNanos = usedAtNanos;

    Lookout(Store store, StoredSession session, Leftovers left) {
      this.store = store;
      this.session = new WeakReference<>(session);
      this.left = left;
    }

    boolean isDue(long now) {
      return !busy && now - lookedAtNanos >= (now - usedAtNanos) / SHARE_OF_IDLE_TIME;
    }

    boolean hasWork() {
      try {
        return left.haveChanged();
      } catch (RuntimeException changingNow) {
        return true;
      }
    }

    @Override
    public void run() {
      StoredSession stored = session.get();
      try {
        if (stored != null && hasWork()) {
          OneHeapSession view = store.view(stored, null);
          if (view == null) {
            left.all().clear();
          } else if (view.writeLeftovers()) {
            usedAtNanos = System.nanoTime();
          }
        }
      } catch (RuntimeException e) {
        LOG.warn("A change to a copied session attribute, after its request, was not saved", e);
      } finally {
        busy = false;
      }
    }
  }
}
