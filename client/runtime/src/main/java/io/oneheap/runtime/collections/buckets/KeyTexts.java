package io.oneheap.runtime.collections.buckets;

import static io.oneheap.runtime.collections.buckets.MapHeader.KEY_TEXTS;
import static java.util.Objects.requireNonNull;

import io.oneheap.BatchRefusedException;
import io.oneheap.UnshareableException;
import io.oneheap.node.state.Handle;
import io.oneheap.node.strand.Strand;
import io.oneheap.node.threads.Node;
import io.oneheap.protocol.Ids;
import io.oneheap.protocol.Limits;
import io.oneheap.protocol.Mode;
import io.oneheap.protocol.Ref;
import io.oneheap.runtime.monitors.Unwinding;
import io.oneheap.runtime.sharing.Shared;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A key with a registered value in it is placed by that value's text, so an equal key with another
 * text would not find it. A {@link TextIndex} therefore has all such keys, and the equal key is
 * refused. It is {@link KeysByHashCode} at first. It becomes {@link KeysInOneObject} if two nodes
 * have different hash codes, or the map has keys from before it had an index.
 *
 * <p>A key is saved in the index before it is added to the map, and leaves after it has gone, each
 * time under the lock of its bucket. So the index may have too many keys, and never too few. Its
 * own locks are held only for one change, even in an atomic body.
 */
final class KeyTexts {
  /** How long an equal key's bucket may stay locked, before that key counts as present. */
  private static final long PATIENCE_NANOS = Duration.ofSeconds(3).toNanos();

  /** The same for a removed key, which then stays in the index until a later write. */
  private static final long TIDYING_NANOS = Duration.ofMillis(50).toNanos();

  private static final String WITNESS = "a key and its hash";

  private final BucketMap<?, ?> map;
  private final Node node;
  private final MapHeader header;
  private final Supplier<Map<Object, Long>> newHashMap;

  /** The names of the kept keys that this node hashes as their first node did. */
  private final Set<String> agreed = ConcurrentHashMap.newKeySet(1);

  /** The keys that this node has removed from the map, and not yet from the index. */
  private final Queue<Object> removed = new ConcurrentLinkedQueue<>();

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
    if (KeyHash.hasRegisteredValue(key) && prepare(key, false)) {
      Long place = use(Mode.READ, keys -> keys.get(key));
      if (place != null
          && place != KeyHash.of(key)
          && map.holds(map.table.read(node.strand(), place), key)) {
        throw refusal(key);
      }
    }
  }

  /** Makes the writes that add a key, under its bucket's lock. */
  void adding(Strand strand, Object key, Runnable writes) {
    if (KeyHash.hasRegisteredValue(key)) {
      prepare(key, true);
      tidy(strand);
      long own = KeyHash.of(key);
      Function<TextIndex, @Nullable Long> enter = keys -> keys.putIfAbsent(key, own);
      for (Long other = use(Mode.WRITE, enter);
          other != null && other != own;
          other = use(Mode.WRITE, enter)) {
        if (dropIfAbsent(key, other, PATIENCE_NANOS) != Finding.ABSENT) {
          throw refusal(key);
        }
      }
    }
    writes.run();
  }

  /** Makes the writes that remove a key, under its bucket's lock. */
  void removing(Strand strand, @Nullable Object key, Runnable writes) {
    if (key != null && KeyHash.hasRegisteredValue(key) && exist()) {
      if (index instanceof KeysByHashCode && use(Mode.READ, keys -> keys.get(key)) == null) {
        moveToOneObject(); // This key's hash code differs, though the tested ones may not.
      }
      tidy(strand);
      removed.add(key);
    }
    writes.run();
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
              || dropIfAbsent(key, KeyHash.of(key), TIDYING_NANOS) == Finding.LOCKED)) {
        removed.add(key);
      }
    }
  }

  private enum Finding {
    ABSENT,
    PRESENT,
    LOCKED
  }

  private Finding dropIfAbsent(Object key, long place, long patienceNanos) {
    Strand strand = node.newStrand();
    Handle bucket = bucketAt(place);
    if (!node.lookUps.acquireUnlessKept(strand, bucket, Mode.READ, patienceNanos)) {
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

  /** A table's buckets have their own locks, so its users only keep it from being replaced. */
  private @Nullable Long use(Mode mode, Function<TextIndex, @Nullable Long> work) {
    @Nullable Long[] result = {null};
    for (boolean isDone = false; !isDone; ) {
      boolean wasOneObject = index instanceof KeysInOneObject;
      Supplier<Boolean> attempt =
          () -> {
            TextIndex keys = requireNonNull(readIndex());
            boolean isLockedRightly = wasOneObject || keys instanceof KeysByHashCode;
            result[0] = isLockedRightly ? work.apply(keys) : null;
            return isLockedRightly;
          };
      isDone =
          (wasOneObject && mode == Mode.WRITE)
              ? writeOneObject(attempt)
              : header.locked(Mode.READ, attempt);
    }
    return result[0];
  }

  /** Sees to it that the index can find a key like this. Returns false if none is needed yet. */
  private boolean prepare(Object key, boolean toAdd) {
    while (!(index instanceof KeysInOneObject)) {
      if (map.storedKeys.isMapOld()
          || !header.locked(Mode.READ, () -> hashCodesWillDo(key, toAdd))) {
        moveToOneObject();
      } else if (index == null && toAdd) {
        header.locked(Mode.WRITE, this::makeTable);
      } else {
        break;
      }
    }
    return index != null;
  }

  /** Tests the index's first key, and its first with the classes of this one. */
  private boolean hashCodesWillDo(Object key, boolean toAdd) {
    if (!(readIndex() instanceof KeysByHashCode table)) {
      return !Boolean.FALSE.equals(header.get(KEY_TEXTS)); // So data format 4 gave up an index.
    }
    for (String name :
        List.of(WITNESS, WITNESS + KeyHash.editableClassesIn(key).stream().distinct().toList())) {
      Boolean agrees = agreed.contains(name) ? null : table.agreesOn(name, toAdd ? key : null);
      if (Boolean.FALSE.equals(agrees)) {
        return false;
      } else if (agrees != null) {
        agreed.add(name);
      }
    }
    return true;
  }

  private boolean makeTable() {
    header.setToNewObjectIfNull(KEY_TEXTS);
    return true;
  }

  private void moveToOneObject() {
    boolean isOld = map.storedKeys.isMapOld();
    writeOneObject(
        () -> {
          TextIndex present = readIndex();
          if (!(present instanceof KeysInOneObject)) {
            store(!isOld && present instanceof KeysByHashCode table ? table.all() : keysOfMap());
          }
          return true;
        });
    header.locked(Mode.READ, () -> readIndex() != null);
  }

  /** The program knows nothing of that object, so a refusal must say what it is. */
  private boolean writeOneObject(Supplier<Boolean> work) {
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

  private Map<Object, Long> keysOfMap() {
    Map<Object, Long> places = new HashMap<>();
    for (var cursor = new BucketCursor<>(map, null); cursor.hasNext(); ) {
      cursor.advance();
      Object stored = StoredKeys.readableKey(cursor);
      if (stored != null && KeyHash.hasRegisteredValue(stored)) {
        places.put(stored, KeyHash.of(stored));
      }
    }
    return places;
  }

  private void store(Map<Object, Long> places) {
    Map<Object, Long> shareable = newHashMap.get();
    shareable.putAll(places);
    header.set(
        KEY_TEXTS, Shared.encode(shareable, Ids.partition(header.map().id()), map.contents.name()));
  }

  /** Needs the guard. The slot has the object that owns the table, or else the one object. */
  @SuppressWarnings("unchecked")
  private @Nullable TextIndex readIndex() {
    if (header.get(KEY_TEXTS) instanceof Ref owner) {
      index =
          Shared.decode(owner) instanceof Map<?, ?> places
              ? new KeysInOneObject((Map<Object, Long>) places)
              : new KeysByHashCode(new BucketTable(node, node.handle(owner.id())), map.contents);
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
