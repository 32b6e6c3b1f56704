package io.oneheap.spring.session;

import io.oneheap.spring.stored.StoredSession;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.commons.logging.Log;
import org.apache.commons.logging.LogFactory;

/**
 * Saves the changes that a program makes to {@link Leftovers}. Nothing tells of those, so this
 * looks: before the session's lock goes to another node, from time to time, and when the
 * application stops. Thread-safe.
 *
 * <p>An object is let go after a last look, once the node's cache has dropped its stored form. So
 * the cache's size bounds these objects too, and they go with their session, wherever that ends.
 */
final class LateChanges {
  private static final Log LOG = LogFactory.getLog(LateChanges.class);
  private static final Duration PAUSE = Duration.ofMillis(100);

  /** Looks grow rarer: each waits for this share of the time since the last sign of use. */
  private static final int SHARE_OF_IDLE_TIME = 16;

  /** Objects that cannot change only need letting go, so most rounds pass them over. */
  private static final int ROUNDS_FOR_ALL = 32;

  private final Map<Leftovers, Lookout> lookouts = new ConcurrentHashMap<>();

  /** Those with objects that the program may change. Most sessions have only a login. */
  private final Set<Lookout> watchful = ConcurrentHashMap.newKeySet();

  private int rounds;

  void start(Chores chores) {
    chores.repeat("Looking for changes to copied attributes", PAUSE, () -> lookAtDue(chores));
    chores.atClose(() -> lookouts.values().forEach(Lookout::run));
  }

  /** Call it whenever objects have been left. */
  void watch(Store store, StoredSession session, Leftovers left) {
    Lookout lookout =
        lookouts.compute(
            left,
            (same, known) ->
                known != null || left.all().isEmpty() ? known : new Lookout(store, session, left));
    if (lookout != null && left.canChange()) {
      lookout.usedAtNanos = System.nanoTime();
      watchful.add(lookout);
      lookBeforeRecall(store, session, left);
    }
  }

  /** Call it before a late change. */
  void expect(Store store, StoredSession session, Leftovers left) {
    watch(store, session, left);
    lookBeforeRecall(store, session, left);
  }

  private void lookBeforeRecall(Store store, StoredSession session, Leftovers left) {
    Lookout lookout = lookouts.get(left);
    AtomicInteger recalls = left.recalls;
    store
        .hooks()
        .beforeRecall(
            store.locks().of(session),
            () -> {
              recalls.incrementAndGet();
              if (lookout != null) {
                lookout.run();
              }
            });
  }

  private void lookAtDue(Chores chores) {
    long now = System.nanoTime();
    for (Lookout lookout : ++rounds % ROUNDS_FOR_ALL == 0 ? lookouts.values() : watchful) {
      if (lookout.left.all().isEmpty()) {
        Lookout kept =
            lookouts.computeIfPresent(
                lookout.left, (left, same) -> left.all().isEmpty() ? null : same);
        if (!lookout.equals(kept)) {
          watchful.remove(lookout);
        }
      } else if (lookout.isDue(now)) {
        lookout.lookedAtNanos = now;
        if (lookout.hasWork()) {
          lookout.busy = true;
          chores.threads().execute(lookout);
        } else {
          lookout.forgetEvicted();
        }
      }
    }
  }

  /** Watches the objects of one session. */
  private static final class Lookout implements Runnable {
    private final Store store;
    private final StoredSession session;
    private final Leftovers left;
    private volatile long usedAtNanos = System.nanoTime();
    private volatile boolean busy;
    private long lookedAtNanos = usedAtNanos;

    Lookout(Store store, StoredSession session, Leftovers left) {
      this.store = store;
      this.session = session;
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

    void forgetEvicted() {
      if (left.bodies.get() == 0) {
        left.all().removeIf(loan -> store.hooks().isEvicted(loan.origin.version));
      }
    }

    @Override
    public void run() {
      try {
        if (hasWork()) {
          OneHeapSession view = store.view(session, null);
          if (view == null) {
            left.all().clear();
          } else if (view.writeLeftovers()) {
            usedAtNanos = System.nanoTime();
          }
        }
        forgetEvicted();
      } catch (RuntimeException e) {
        LOG.warn("A change to a copied session attribute, after its request, was not saved", e);
      } finally {
        busy = false;
      }
    }
  }
}
