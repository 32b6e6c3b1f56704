package io.oneheap.runtime.cache;

import static java.lang.System.Logger.Level.WARNING;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.oneheap.HeapUnavailableException;
import io.oneheap.LeaseExpiredException;
import io.oneheap.OutcomeUnknownException;
import io.oneheap.runtime.collections.buckets.CacheRules;
import io.oneheap.runtime.coordination.HeapClock;
import io.oneheap.runtime.sharing.Shared;
import io.oneheap.runtime.stored.CacheState;
import io.oneheap.runtime.stored.Cached;
import java.util.Arrays;
import java.util.Iterator;
import java.util.UUID;
import java.util.concurrent.ConcurrentMap;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiPredicate;

/**
 * Removes a cache's expired entries, and the oldest of one that is too large. One node at a time
 * has the turn, and the others sleep until that may have ended. Two at once would only waste work.
 *
 * <p>A sweep reads every entry, so that a write needs no index. It is made twice in a life, and
 * after a tenth of the limit has been added, so it costs a few reads for each write.
 */
final class Sweeper<K, V> {
  private static final System.Logger LOG = System.getLogger(Sweeper.class.getName());

  private static final long TURN_NANOS = SECONDS.toNanos(6);
  private static final long RENEWAL_NANOS = SECONDS.toNanos(2);
  private static final long IDLE_NANOS = SECONDS.toNanos(1);
  private static final long BUSY_NANOS = MILLISECONDS.toNanos(200);

  /** The map's order is that of hashes, so its first entries are a fair sample of its ages. */
  private static final int SAMPLE = 4096;

  private final String name;
  private final CacheState<K, V> state;
  private final ConcurrentMap<K, Cached<V>> entries;
  private final CacheRules<Cached<V>> rules;
  private final String self = UUID.randomUUID().toString();
  private final Brake brake = new Brake();
  private long renewedNanos;
  private long measuredNanos;
  private long lastSize;
  private boolean hasWarned;

  private Sweeper(String name, CacheState<K, V> state, CacheRules<Cached<V>> rules) {
    this.rules = rules;
    this.name = name;
    this.state = state;
    entries = state.entries();
  }

  static <V> void start(String name, CacheState<?, V> state, CacheRules<Cached<V>> rules) {
    Runnable work = new Sweeper<>(name, state, rules)::work;
    Shared.node().health().lastingThread("oneheap-cache-" + name, work).start();
  }

  private void work() {
    while (true) {
      long restNanos = IDLE_NANOS;
      try {
        restNanos = step();
        hasWarned = false;
      } catch (LeaseExpiredException | HeapUnavailableException | OutcomeUnknownException e) {
        renewedNanos = 0; // The node itself reports an outage.
      } catch (RuntimeException | LinkageError | StackOverflowError e) { // Keys have code too.
        if (!hasWarned) {
          LOG.log(WARNING, "This node cannot sweep the cache \"" + name + "\".", e);
        }
        hasWarned = true;
        restNanos = 2 * TURN_NANOS; // Another node may be able to.
      }
      LockSupport.parkNanos(restNanos);
    }
  }

  /** Returns how long to rest. */
  private long step() {
    long now = HeapClock.nanos();
    if (!hasTurn(now)) {
      return Math.max(BUSY_NANOS, Math.min(state.turnEndsNanos() - now, TURN_NANOS));
    }
    long size = measure(now);
    long most = state.maxEntries();
    boolean isBusy = size != lastSize;
    lastSize = size;
    if (size > most) {
      boolean evicts = countAlive(most) > most;
      long newest = evicts ? newestToEvict(size, most - most / 10, now) : Long.MIN_VALUE;
      sweep(now, (entry, time) -> entry.hasExpired(time) || entry.writtenNanos() <= newest);
      return evicts && isBusy ? 0 : BUSY_NANOS; // Keys that are in use may keep it too large.
    } else if (size > 0
        && now - state.sweptNanos() >= Math.max(state.lifeNanos() / 2, IDLE_NANOS)) {
      long oldestMark = now - state.lifeNanos();
      sweep(
          now,
          (entry, time) ->
              entry.isMark() ? entry.writtenNanos() < oldestMark : entry.hasExpired(time));
    }
    return isBusy ? BUSY_NANOS : IDLE_NANOS;
  }

  /** Returns how many entries are stored, expired ones too, and sets the writers' brake by that. */
  private long measure(long now) {
    measuredNanos = now;
    long size = entries.size();
    int wanted = brake.doublingsAt(size, state.maxEntries());
    boolean isOverfull = wanted != Brake.OFF;
    int doublings = Math.max(0, wanted);
    if (isOverfull != state.isOverfull() || doublings != state.brakeDoublings()) {
      state.overfull(isOverfull, doublings);
    }
    return size;
  }

  /** Precedes each entry of a walk, during which writers may get far ahead. */
  private boolean goesOn(long now) {
    boolean hasTurn = hasTurn(now);
    if (hasTurn && Math.abs(now - measuredNanos) > BUSY_NANOS) {
      measure(now);
    }
    return hasTurn;
  }

  private boolean hasTurn(long now) {
    long sinceRenewal = Math.abs(now - renewedNanos);
    if (sinceRenewal < RENEWAL_NANOS) {
      return true;
    }
    boolean mayHave = sinceRenewal < TURN_NANOS || state.turnEndsNanos() <= now;
    boolean has = mayHave && state.takeTurn(self, now, now + TURN_NANOS);
    renewedNanos = has ? now : 0;
    return has;
  }

  /** The map's own size counts expired entries too. This stops once it is past {@code most}. */
  private long countAlive(long most) {
    long alive = 0;
    for (Iterator<Cached<V>> all = entries.values().iterator(); alive <= most && all.hasNext(); ) {
      long now = HeapClock.nanos();
      if (!goesOn(now)) {
        return 0;
      }
      alive += all.next().hasExpired(now) ? 0 : 1;
    }
    return alive;
  }

  /** Returns when the newest of the entries was written that must go, for so many to remain. */
  private long newestToEvict(long size, long toKeep, long now) {
    long[] times = new long[SAMPLE];
    int count = 0;
    for (Iterator<Cached<V>> all = entries.values().iterator(); count < SAMPLE && all.hasNext(); ) {
      Cached<V> entry = all.next();
      times[count++] = entry.hasExpired(now) ? Long.MIN_VALUE : entry.writtenNanos();
    }
    Arrays.sort(times, 0, count);
    // A sample cannot tell where a small remainder begins, so that takes several sweeps.
    long kept = count < SAMPLE ? toKeep : Math.max(SAMPLE / 10, toKeep * SAMPLE / size);
    return kept < count ? times[(int) (count - kept - 1)] : Long.MIN_VALUE;
  }

  private void sweep(long startNanos, BiPredicate<Cached<V>, Long> goesAt) {
    rules.sweep(
        entry -> {
          long now = HeapClock.nanos();
          return goesOn(now) && goesAt.test(entry, now);
        },
        Cached::isMark);
    state.swept(startNanos);
  }
}
