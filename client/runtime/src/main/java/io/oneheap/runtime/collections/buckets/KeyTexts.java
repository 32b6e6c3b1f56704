package io.oneheap.runtime.collections.buckets;

import static io.oneheap.runtime.collections.buckets.MapHeader.KEY_TEXTS;
import static io.oneheap.runtime.collections.buckets.TextIndex.SEVERAL;
import static java.util.Objects.requireNonNull;

import io.oneheap.BatchRefusedException;
import io.oneheap.HeapUnavailableException;
import io.oneheap.LeaseExpiredException;
import io.oneheap.OutcomeUnknownException;
import io.oneheap.UnshareableException;
import io.oneheap.node.api.Node;
import io.oneheap.node.object.Handle;
import io.oneheap.node.section.Strand;
import io.oneheap.protocol.Ids;
import io.oneheap.protocol.Limits;
import io.oneheap.protocol.Mode;
import io.oneheap.protocol.Ref;
import io.oneheap.runtime.monitors.Unwinding;
import io.oneheap.runtime.sharing.Shared;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A key with a registered value in it is placed by that value's text, so an equal key with another
 * text would not find it. A {@link TextIndex} therefore has all such keys, and the equal key is
 * refused. It is {@link KeysByHashCode} at first. It becomes {@link KeysInOneObject} if two nodes
 * have different hash codes for any key, or the map has keys from before it had an index.
 *
 * <p>A key is saved in the index before it is added to the map, and leaves after it has gone, each
 * time under the lock of its bucket. So the index may have too many keys, and never too few. Its
 * own locks are held only for one change, even in an atomic body.
 */
final class KeyTexts {
  /** How long an equal key's bucket may stay locked, before that key counts as present. */
  private static final int PATIENCE_SECONDS = 3;

  /** The same for a removed key, which then stays in the index until a later try. */
  private static final long TIDYING_NANOS = Duration.ofMillis(50).toNanos();

  private final BucketMap<?, ?> map;
  private final Node node;
  private final MapHeader header;
  private final Supplier<Map<Object, Long>> newHashMap;

  /**
   * By the classes in the key that is sought. A check passes over the keys that it cannot read, and
   * this node may register their classes later.
   */
  private final Map<List<Class<?>>, HashCheck> checks = new ConcurrentHashMap<>(1);

  /** The keys that may have left the map on this node, and are still in the index. */
  private final Queue<Object> removed = new ConcurrentLinkedQueue<>();

  private final Tidier tidier = new Tidier(this::tidyAll, removed::isEmpty);

  /** As last read. */
  private volatile @Nullable TextIndex index;

  KeyTexts(BucketMap<?, ?> map, Supplier<Map<Object, Long>> newHashMap) {
    this.newHashMap = newHashMap;
    this.map = map;
    node = map.contents.node();
    header = new MapHeader(node, map.contents.handle());
  }

  /** Precedes taking a key for absent. */
  void beforeMiss(Object key) {
    if (KeyHash.hasRegisteredValue(key) && prepare(false)) {
      Long place = use(key, Mode.READ, keys -> keys.get(key));
      if (place != null
          && place != KeyHash.of(key)
          && (place == SEVERAL || map.holds(map.table.read(node.strand(), place), key))) {
        throw refusal(key);
      }
    }
  }

  /** Makes the writes that add a key, under its bucket's lock. */
  void adding(Strand strand, Object key, Runnable writes) {
    if (KeyHash.hasRegisteredValue(key)) {
      prepare(true);
      tidy(strand);
      long own = KeyHash.of(key);
      Function<TextIndex, @Nullable Long> enter = keys -> keys.putIfAbsent(key, own);
      for (Long other = use(key, Mode.WRITE, enter);
          other != null && other != own;
          other = use(key, Mode.WRITE, enter)) {
        if (other == SEVERAL || dropIfAbsent(key, other, false) != Finding.ABSENT) {
          throw refusal(key);
        }
      }
      if (strand.isAtomic()) { // The body may yet throw.
        checkLater(key);
      }
    }
    writes.run();
  }

  /** Makes the writes that remove a key, under its bucket's lock. */
  void removing(Strand strand, @Nullable Object key, Runnable writes) {
    if (key != null && KeyHash.hasRegisteredValue(key) && exist()) {
      tidy(strand);
      checkLater(key);
    }
    writes.run();
  }

  private void checkLater(Object key) {
    removed.add(key);
    tidier.start();
  }

  /** Tells whether the map has an index, and so whether {@link #removing} needs each key. */
  boolean exist() {
    return index != null || header.locked(Mode.READ, () -> readIndex() != null);
  }

  /** Each write drops two removed keys from the index, so they do not pile up. */
  private void tidy(Strand writer) {
    for (int i = 0; i < 2 && !node.lookUps.isAnyStripeAway(); i++) {
      Object key = removed.poll();
      if (key != null
          && (writer.holds(bucketAt(KeyHash.of(key)))
              || dropIfAbsent(key, KeyHash.of(key), true) == Finding.LOCKED)) {
        removed.add(key);
      }
    }
  }

  /** No further write need come, and a purge must not find the keys. */
  private void tidyAll() {
    for (int left = removed.size(); left > 0 && !node.lookUps.isAnyStripeAway(); left--) {
      Object key = removed.poll();
      if (key != null && needsAnotherTry(key)) {
        removed.add(key);
      }
    }
  }

  private boolean needsAnotherTry(Object key) {
    try {
      return dropIfAbsent(key, KeyHash.of(key), true) == Finding.LOCKED;
    } catch (HeapUnavailableException | LeaseExpiredException | OutcomeUnknownException fault) {
      return true;
    } catch (RuntimeException e) {
      return false; // The index is too large to change, or has gone with its map.
    }
  }

  private enum Finding {
    ABSENT,
    PRESENT,
    LOCKED
  }

  private Finding dropIfAbsent(Object key, long place, boolean isTidying) {
    Strand strand = node.newStrand();
    Handle bucket = bucketAt(place);
    boolean isTaken =
        isTidying
            ? node.lookUps.acquireUnlessSlow(strand, bucket, Mode.READ, TIDYING_NANOS)
            : node.lookUps.acquireUnlessKept(strand, bucket, Mode.READ, PATIENCE_SECONDS);
    if (!isTaken) {
      return Finding.LOCKED;
    }
    return Unwinding.releasing(
        () -> node.release(strand, bucket),
        () -> {
          // The lock may have come behind a removal that is not saved yet, and could be refused.
          if (node.blocks.unsavedWrites(strand).getAsBoolean()) {
            return Finding.LOCKED;
          } else if (map.holds(node.read(strand, bucket), key)) {
            return Finding.PRESENT;
          }
          use(
              key,
              Mode.WRITE,
              keys -> {
                keys.remove(key, place);
                return null;
              });
          return Finding.ABSENT;
        });
  }

  private Handle bucketAt(long place) {
    return node.handle(map.table.bucketId(place));
  }

  /** What came of one turn under the guard. Only with {@code AGREES} was the work done. */
  private record Attempt(HashCheck.Result check, long logLength, @Nullable Long result) {}

  /** Does some work on the index, once that is sure to find any key that is equal to this one. */
  private @Nullable Long use(Object key, Mode mode, Function<TextIndex, @Nullable Long> work) {
    HashCheck check =
        checks.computeIfAbsent(KeyHash.editableClassesIn(key), any -> new HashCheck());
    while (true) {
      TextIndex expected = requireNonNull(index);
      Supplier<Optional<Attempt>> locked =
          () -> {
            TextIndex keys = requireNonNull(readIndex());
            return keys.getClass() == expected.getClass()
                ? Optional.of(attempt(keys, check, work))
                : Optional.empty(); // It has been replaced, and so needs other locks.
          };
      Attempt made = lockedFor(expected, key, mode, locked).orElse(null);
      if (made == null) {
        continue;
      }
      if (made.check == HashCheck.Result.AGREES) {
        check.passed(made.logLength);
        return made.result;
      } else if (made.check == HashCheck.Result.DIFFERS
          || !check.walk((KeysByHashCode) expected, made.logLength)) {
        moveToOneObject();
      }
    }
  }

  private static Attempt attempt(
      TextIndex keys, HashCheck check, Function<TextIndex, @Nullable Long> work) {
    if (!(keys instanceof KeysByHashCode table)) {
      return new Attempt(HashCheck.Result.AGREES, HashCheck.NEVER, work.apply(keys));
    }
    HashCheck.Result found = check.ofNewKeys(table);
    Long result = found == HashCheck.Result.AGREES ? work.apply(keys) : null;
    return new Attempt(found, table.log().length(), result);
  }

  private <T> T lockedFor(TextIndex keys, Object key, Mode mode, Supplier<T> work) {
    if (mode == Mode.READ) {
      return header.locked(Mode.READ, work);
    }
    return keys instanceof KeysByHashCode table
        ? header.lockedWith(table.bucketOf(key), work)
        : writeOneObject(work);
  }

  /** Sees to it that the index has all the map's keys. Returns false if none is needed yet. */
  private boolean prepare(boolean toAdd) {
    if (index instanceof KeysInOneObject) {
      return true;
    } else if (map.storedKeys.isMapOld() || (index == null && wasGivenUp())) {
      moveToOneObject();
    } else if (index == null && toAdd) {
      header.locked(Mode.WRITE, this::makeTable);
      return exist();
    }
    return index != null;
  }

  /** Reads the index, and tells whether data format 4 gave it up. */
  private boolean wasGivenUp() {
    return header.locked(
        Mode.READ, () -> readIndex() == null && Boolean.FALSE.equals(header.get(KEY_TEXTS)));
  }

  private boolean makeTable() {
    header.setToNewObjectIfNull(KEY_TEXTS);
    return true;
  }

  private void moveToOneObject() {
    boolean isOld = map.storedKeys.isMapOld();
    Supplier<Boolean> move =
        () -> {
          TextIndex present = readIndex();
          if (present instanceof KeysInOneObject) {
            return true;
          } else if (node.blocks.unsavedWrites(node.strand()).getAsBoolean()) {
            return false; // A walk would miss that addition. The release waits for it.
          }
          Map<Object, Long> places = newHashMap.get();
          BiConsumer<Object, Long> add =
              (key, place) -> places.merge(key, place, (a, b) -> a.equals(b) ? a : SEVERAL);
          if (!isOld && present instanceof KeysByHashCode table) {
            table.forEach(add);
          } else {
            forEachKeyOfMap(add);
          }
          int partition = Ids.partition(header.map().id());
          header.set(KEY_TEXTS, Shared.encode(places, partition, map.contents.name()));
          return true;
        };
    for (boolean isMoved = false; !isMoved; ) {
      isMoved = writeOneObject(move);
    }
    header.locked(Mode.READ, () -> readIndex() != null);
  }

  /** The program knows nothing of that object, so a refusal must say what it is. */
  private <T> T writeOneObject(Supplier<T> work) {
    try {
      return header.locked(Mode.WRITE, work);
    } catch (BatchRefusedException refused) {
      BatchRefusedException told =
          new BatchRefusedException(
              ("This shared ConcurrentHashMap could not save its index of keys. That is one object"
                      + " of at most %d MiB, since a registered value's hashCode differs between JVMs,"
                      + " or data format 3 or earlier stored the map. If it has outgrown that, copy the"
                      + " entries to a new map with the values' texts as keys. The index's refusal: %s")
                  .formatted(Limits.OBJECT_BYTES >> 20, refused.getMessage()));
      told.initCause(refused);
      throw told;
    }
  }

  private void forEachKeyOfMap(BiConsumer<Object, Long> action) {
    for (var cursor = new BucketCursor<>(map, null); cursor.hasNext(); ) {
      cursor.advance();
      Object stored = StoredKeys.readableKey(cursor);
      if (stored != null && KeyHash.hasRegisteredValue(stored)) {
        action.accept(stored, KeyHash.of(stored));
      }
    }
  }

  /** Needs the guard. The slot has the object that owns the table, or else the one object. */
  @SuppressWarnings("unchecked")
  private @Nullable TextIndex readIndex() {
    if (header.get(KEY_TEXTS) instanceof Ref owner) {
      BucketTable table = new BucketTable(node, node.handle(owner.id()));
      index =
          Shared.decode(owner) instanceof Map<?, ?> places
              ? new KeysInOneObject((Map<Object, Long>) places)
              : new KeysByHashCode(table, new IndexLog(header, table), map.contents);
    }
    return index;
  }

  private static UnshareableException refusal(Object key) {
    return new UnshareableException(
        ("This shared ConcurrentHashMap has a key that is equal to %s but has another text,"
                + " so the two would not find each other. Give Heap.registerValue a toText that"
                + " returns one text for equal values, and copy the entries to a new map.")
            .formatted(key));
  }
}
