package io.oneheap.runtime.cache;

import static java.util.Objects.requireNonNull;

import io.oneheap.HeapException;
import io.oneheap.node.api.Node;
import io.oneheap.node.object.Handle;
import io.oneheap.node.section.LastCheck;
import io.oneheap.node.section.Strand;
import io.oneheap.protocol.Ids;
import io.oneheap.protocol.Mode;
import io.oneheap.runtime.calls.CallMoments;
import io.oneheap.runtime.collections.buckets.BucketMap;
import io.oneheap.runtime.coordination.HeapClock;
import io.oneheap.runtime.jvm.Apart;
import io.oneheap.runtime.sharing.Hold;
import io.oneheap.runtime.sharing.Shared;
import io.oneheap.runtime.sharing.Undoing;
import io.oneheap.runtime.stored.Cached;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Puts off an atomic body's writes of results until it ends. A body keeps each lock that it takes,
 * and a program cannot know in which order its cached calls will miss, so two would deadlock.
 *
 * <p>A late result must not pass an eviction. So it first notes the key's entry, its <i>place</i>,
 * and later replaces only that. For an absent key it saves a {@linkplain Cached#mark mark}, apart
 * from the body. Thread-safe.
 */
final class LateWrites {
  /** A result that only fills a miss is not worth a longer wait. */
  private static final int PATIENCE_SECONDS = 1;

  private final Node node = Shared.node();
  private final BucketMap<Object, Cached<Object>> entries;

  /** A key that the body changes in place becomes another, with another lock. */
  private record Slot(Handle lock, Object key) {
    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof Slot slot && lock.equals(slot.lock) && key.equals(slot.key);
    }

    @Override
    public int hashCode() {
      return lock.hashCode();
    }
  }

  /** One body's latest write to each key. It lies among the body's last checks, to end with it. */
  private record Waiting(LateWrites owner, Map<Slot, Latest> keys) implements Runnable {
    @Override
    public void run() {}
  }

  private static final class Latest {
    @Nullable Write write;

    /** An inner body that throws takes this back. */
    void set(@Nullable Write next) {
      Write before = write;
      Undoing.before(this, () -> () -> write = before);
      write = next;
    }
  }

  LateWrites(BucketMap<Object, Cached<Object>> entries) {
    this.entries = entries;
  }

  /** Tells whether a write to this key must come here. If not, it makes any that was waiting. */
  boolean mustWait(Object key) {
    if (node.strand().isAtomic() && !node.strand().holds(entries.lockOf(key))) {
      return true;
    }
    makeNow(key);
    return false;
  }

  /** Returns a key's entry as the thread sees it. */
  @Nullable Cached<Object> entryOf(Object key) {
    Write own = waitingFor(key);
    return own == null ? entries.get(key) : own.apply(entries.get(key));
  }

  /** Returns the key's live entry, or else a mark, which loads that overlap share. */
  Cached<Object> holdPlace(Object key) {
    long now = HeapClock.nanos();
    Predicate<@Nullable Cached<Object>> isVacant =
        old -> old == null || (old.hasExpired(now) && !old.isMark());
    return requireNonNull(entries.updateIf(key, isVacant, old -> Cached.mark(now), false).after());
  }

  /** Returns what takes a load's result, on any thread. It is dropped once the body has ended. */
  Consumer<Cached<Object>> expect(Object key, Predicate<Cached<Object>> isMiss) {
    Write own = waitingFor(key);
    boolean isOutdated = own != null && own.outdates;
    Cached<Object> place = placeApart(key, isMiss.or(any -> isOutdated));
    return add(key, place, false)::give;
  }

  void put(Object key, Cached<Object> entry, boolean fillsMiss) {
    share(entry, entries.lockOf(key));
    Place place = holdPlaceApart(key, held -> !held.isMark());
    add(key, place.entry, !fillsMiss || place.matches).entry = entry;
  }

  @Nullable Cached<Object> remove(Object key) {
    Cached<Object> old = entryOf(key);
    add(key, null, true);
    return old;
  }

  /** Removes the keys that the thread's body has written. */
  void removeAll() {
    Waiting waiting = waiting();
    if (waiting != null) {
      List.copyOf(waiting.keys.keySet()).forEach(slot -> add(slot.key, null, true));
    }
  }

  void makeNow(Object key) {
    Write own = waitingFor(key);
    if (own != null) {
      own.make();
      own.latest.set(null);
    }
  }

  private @Nullable Waiting waiting() {
    for (LastCheck each : node.strand().work().lastChecks()) {
      if (each.check() instanceof Waiting waiting && waiting.owner == this) {
        return waiting;
      }
    }
    return null;
  }

  private @Nullable Write waitingFor(Object key) {
    Waiting waiting = waiting();
    Latest latest = waiting == null ? null : waiting.keys.get(new Slot(entries.lockOf(key), key));
    return latest == null ? null : latest.write;
  }

  /** Does {@link #holdPlace} outside the thread's body. Null unless it is wanted. */
  @Nullable Cached<Object> placeApart(Object key, Predicate<Cached<Object>> isWanted) {
    Place place = holdPlaceApart(key, isWanted);
    return place.matches ? place.entry : null;
  }

  private record Place(@Nullable Cached<Object> entry, boolean matches) {}

  /** The test runs apart too, since the entry may be younger than the caller's moment. */
  private Place holdPlaceApart(Object key, Predicate<Cached<Object>> test) {
    Handle lock = entries.lockOf(key);
    try {
      Place place =
          Apart.call(
              () ->
                  unlessKept(lock, () -> holdPlace(key))
                      .map(held -> new Place(held, test.test(held)))
                      .orElse(new Place(null, false)));
      CallMoments.renew(); // As after a lock. The old moment lacks a key that is newly shared.
      return place;
    } catch (HeapException e) {
      throw node.strand().work().explain(e);
    }
  }

  private <T> Optional<T> unlessKept(Handle lock, Supplier<T> work) {
    Strand strand = node.strand();
    if (!node.lookUps.acquireUnlessKept(strand, lock, Mode.WRITE, PATIENCE_SECONDS)) {
      return Optional.empty();
    }
    try {
      return Optional.of(work.get());
    } finally {
      node.release(strand, lock);
    }
  }

  /** So the call throws for a result that cannot be shared, and not the body's end. */
  private void share(Cached<Object> entry, Handle lock) {
    Shared.encode(entry, Ids.partition(lock.id()), entries.contents.name());
  }

  /** A body makes its last checks in the order of their locks, so these cannot deadlock. */
  private Write add(Object key, @Nullable Cached<Object> place, boolean outdates) {
    Slot slot = new Slot(entries.lockOf(key), key);
    List<LastCheck> checks = node.strand().work().lastChecks();
    Waiting waiting = waiting();
    if (waiting == null) {
      waiting = new Waiting(this, new HashMap<>());
      checks.add(new LastCheck(slot.lock, waiting));
    }
    Latest latest = waiting.keys.computeIfAbsent(slot, first -> new Latest());
    Write write =
        new Write(latest, slot, place, outdates || (latest.write != null && latest.write.outdates));
    latest.set(write);
    checks.add(new LastCheck(slot.lock, write::make));
    return write;
  }

  private final class Write implements UnaryOperator<@Nullable Cached<Object>> {
    private final Latest latest;
    private final Slot slot;
    private final @Nullable Cached<Object> place;

    /** Whether it removes an entry that has taken its place, which may be older than the body. */
    private final boolean outdates;

    /** Null for a removal, and for a load that has not ended. */
    private volatile @Nullable Cached<Object> entry;

    Write(Latest latest, Slot slot, @Nullable Cached<Object> place, boolean outdates) {
      this.latest = latest;
      this.slot = slot;
      this.place = place;
      this.outdates = outdates;
    }

    void give(Cached<Object> loaded) {
      share(loaded, slot.lock);
      entry = loaded;
    }

    @Override
    public @Nullable Cached<Object> apply(@Nullable Cached<Object> present) {
      Cached<Object> own = entry;
      if (own != null && place != null && place.equals(present)) {
        return own;
      }
      return outdates ? null : present;
    }

    @SuppressWarnings("try")
    void make() {
      if (latest.write != this) {
        return;
      }
      if (outdates) {
        try (Hold untilSaved = new Hold(slot.lock, Mode.WRITE)) {
          write();
          untilSaved.written(true);
          if (!entries.lockOf(slot.key).equals(slot.lock)) {
            entries.emptyBucket(slot.lock); // The body has changed the key since.
          }
        }
      } else if (entry != null && place != null) {
        unlessKept(slot.lock, this::write);
      }
    }

    private boolean write() {
      return entries.updateIf(slot.key, old -> apply(old) != old, this, false).applied();
    }
  }
}
