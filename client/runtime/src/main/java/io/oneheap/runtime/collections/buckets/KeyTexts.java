package io.oneheap.runtime.collections.buckets;

import static io.oneheap.protocol.BucketLayout.KEY;
import static io.oneheap.protocol.BucketLayout.VALUE;
import static io.oneheap.runtime.collections.buckets.BucketTable.ABSENT;
import static io.oneheap.runtime.collections.buckets.MapHeader.KEY_TEXTS;
import static java.util.Objects.requireNonNull;

import io.oneheap.UnshareableException;
import io.oneheap.node.state.Handle;
import io.oneheap.node.state.Slots;
import io.oneheap.node.strand.Strand;
import io.oneheap.node.threads.Node;
import io.oneheap.protocol.Ids;
import io.oneheap.protocol.Mode;
import io.oneheap.protocol.Ref;
import io.oneheap.runtime.calls.CallMoments;
import io.oneheap.runtime.collections.contents.Contents;
import io.oneheap.runtime.monitors.Unwinding;
import io.oneheap.runtime.sharing.Shared;
import io.oneheap.runtime.types.StableHash;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A key with a registered value in it is placed by that value's text, so an equal key with another
 * text would not find it. A second table therefore lists such keys by {@code hashCode}, and the
 * equal key is refused. The lock of a bucket there is taken inside that of the entry's own.
 *
 * <p>A {@code hashCode} may differ between JVMs. The list then finds nothing, and is given up once
 * its first key or a removal shows so. Then each miss walks the map while that is small. A map that
 * is older than such lists has keys that are in none, so each node walks it once to note them.
 */
final class KeyTexts {
  private static final int MOST_WALKED = 1024;
  private static final long PATIENCE_NANOS = Duration.ofSeconds(3).toNanos();
  private static final String WITNESS = "a key and its hash";

  private final Contents contents;
  private final Node node;
  private final MapHeader header;

  /** The header's slot as last read: null, the object that owns the list, or false if given up. */
  private volatile @Nullable Object owner;

  private final BucketMap<?, ?> map;

  /** Whether this node has found its hashCode of a key to be that of the JVM that stored it. */
  private volatile boolean agrees;

  private volatile boolean wasTooLarge;

  /** The hashes that placed an old map's keys, by this node's {@link KeyHash#byHashCodes}. */
  private volatile @Nullable Map<Long, List<Long>> oldKeys;

  KeyTexts(BucketMap<?, ?> map) {
    this.map = map;
    contents = map.contents;
    node = contents.node();
    header = new MapHeader(node, contents.handle());
  }

  /** Precedes taking a key for absent. */
  void beforeMiss(Object key) {
    if (KeyHash.hasRegisteredValue(key)) {
      BucketTable list = list(false);
      if (list != null) {
        find(list, list.read(node.strand(), KeyHash.byHashCodes(key)), key);
      }
      if (mustWalk(list)) {
        walk(key);
      } else {
        requireNoEqualOldKey(key);
      }
    }
  }

  /** Tells whether the list may not lead to an equal key, and a walk is not too costly. */
  private boolean mustWalk(@Nullable BucketTable list) {
    if (!mayWalk()) {
      return false;
    } else if (list != null && !agrees) {
      Slots version = list.read(node.strand(), StableHash.ofText(WITNESS));
      int entry = list.find(version, at -> WITNESS.equals(version.get(at + KEY)));
      List<?> witness = entry == ABSENT ? null : contents.get(version, entry + VALUE);
      agrees = witness != null && witness.get(1).equals(KeyHash.byHashCodes(witness.get(0)));
      if (witness != null && !agrees) {
        giveUp();
      }
    }
    return Boolean.FALSE.equals(owner) && isSmall();
  }

  /** A task that walked over the unsaved entries of its parent could not save its own. */
  private boolean mayWalk() {
    Strand strand = node.strand();
    return !wasTooLarge
        && !node.lookUps.isAnyStripeAway()
        && (!strand.isTask() || node.lookUps.draftedBuckets(strand).isEmpty());
  }

  private boolean isSmall() {
    wasTooLarge = CallMoments.call(() -> map.table.count(node.strand())) > MOST_WALKED;
    return !wasTooLarge;
  }

  private void walk(Object key) {
    forEachKey(
        stored -> {
          if (key.equals(stored) && KeyHash.of(key) != KeyHash.of(stored)) {
            throw refusal(stored, key);
          }
        });
  }

  private void forEachKey(Consumer<Object> action) {
    for (var cursor = new BucketCursor<>(map, null); cursor.hasNext(); ) {
      cursor.advance();
      Object stored = StoredKeys.readableKey(cursor);
      if (stored != null && KeyHash.hasRegisteredValue(stored)) {
        action.accept(stored);
      }
    }
    CallMoments.renew(); // A page fixes the moment.
  }

  private void requireNoEqualOldKey(Object key) {
    for (long hash : oldKeysLike(key)) {
      // The first read takes no lock, so a key that only has the same hashCode makes nobody wait.
      if (hash != KeyHash.of(key)
          && map.holds(Shared.read(node.handle(map.table.bucketId(hash))), key)) {
        Slots latest = map.table.read(node.strand(), hash);
        int entry = map.find(latest, key);
        if (entry != ABSENT) {
          throw refusal(contents.get(latest, entry + KEY), key);
        }
      }
    }
  }

  /** Returns the hashes that placed the old keys with this one's {@code hashCode}. */
  private List<Long> oldKeysLike(Object key) {
    Map<Long, List<Long>> known = oldKeys;
    if (known == null) {
      if (!mayWalk()) {
        return List.of();
      }
      Map<Long, List<Long>> found = new HashMap<>();
      if (map.storedKeys.isMapOld() && isSmall()) {
        forEachKey(
            old ->
                found
                    .computeIfAbsent(KeyHash.byHashCodes(old), any -> new ArrayList<>(1))
                    .add(KeyHash.of(old)));
      }
      known = found;
      oldKeys = known;
    }
    return known.getOrDefault(KeyHash.byHashCodes(key), List.of());
  }

  /** Makes the writes that add a key, and publishes them with the list's. */
  void adding(Strand strand, Object key, Runnable writes) {
    if (!KeyHash.hasRegisteredValue(key)) {
      writes.run();
      return;
    }
    BucketTable list = list(true);
    if (list != null && !agrees && !node.lookUps.isAnyStripeAway()) {
      addWitness(list, key);
    }
    Runnable all = list == null ? writes : () -> addToList(strand, list, key, writes);
    if (!mustWalk(list)) {
      requireNoEqualOldKey(key);
      all.run();
    } else if (strand.isAtomic()) {
      walk(key); // It would keep the turn, and deadlock with a thread that has its next key.
      all.run();
    } else {
      map.table.write(
          strand,
          map.table.bucket("the turn to add a text"),
          any -> {
            walk(key);
            all.run();
            return true;
          });
    }
  }

  /** Keeps the list's first key with its hash, by which each other node can test its own. */
  private void addWitness(BucketTable list, Object key) {
    Object witness = List.of(key, KeyHash.byHashCodes(key));
    IntFunction<Object> encode =
        partition -> requireNonNull(Shared.encode(witness, partition, contents.name()));
    node.apart(strand -> list.computeIfAbsent(strand, WITNESS, encode));
  }

  private void addToList(Strand strand, BucketTable list, Object key, Runnable writes) {
    Handle bucket = node.handle(list.bucketId(KeyHash.byHashCodes(key)));
    Object stored = Shared.encode(key, Ids.partition(bucket.id()), contents.name());
    boolean isWritten =
        tryToWrite(
            strand,
            bucket,
            version -> {
              boolean isListed = find(list, version, key) != ABSENT;
              writes.run();
              if (!isListed) {
                list.append(strand, bucket, stored, KeyHash.of(key));
              }
              return true;
            });
    if (!isWritten) {
      giveUp();
      writes.run();
    }
  }

  /**
   * Returns the result of a change to a bucket of the list, or false if its lock is kept for long.
   * An atomic body keeps it for one key, and may be waiting for another with the same hashCode.
   */
  private boolean tryToWrite(Strand strand, Handle bucket, Predicate<Slots> change) {
    Runnable release = () -> node.release(strand, bucket);
    Supplier<Boolean> work = () -> change.test(node.read(strand, bucket));
    return node.lookUps.acquireUnlessKept(strand, bucket, Mode.WRITE, PATIENCE_NANOS)
        && Unwinding.releasing(release, work);
  }

  /** Makes the writes that remove a key, and publishes them with the list's. */
  void removing(Strand strand, @Nullable Object key, Runnable writes) {
    BucketTable list = key != null && KeyHash.hasRegisteredValue(key) ? list(false) : null;
    if (key == null || list == null) {
      writes.run();
      return;
    }
    Handle bucket = node.handle(list.bucketId(KeyHash.byHashCodes(key)));
    boolean wasListed =
        tryToWrite(
            strand,
            bucket,
            version -> {
              int entry = list.find(version, at -> key.equals(contents.get(version, at + KEY)));
              if (entry != ABSENT) {
                writes.run();
                list.remove(strand, bucket, entry);
              }
              return entry != ABSENT;
            });
    if (!wasListed) {
      if (oldKeysLike(key).isEmpty()) {
        giveUp();
      }
      writes.run();
    }
  }

  /** Tells whether the map has a list, and so whether {@link #removing} needs to know each key. */
  boolean exist() {
    return header.locked(Mode.READ, () -> header.get(KEY_TEXTS) instanceof Ref);
  }

  private int find(BucketTable list, Slots version, Object key) {
    int entry = list.find(version, at -> key.equals(contents.get(version, at + KEY)));
    if (entry != ABSENT && !Long.valueOf(KeyHash.of(key)).equals(version.get(entry + VALUE))) {
      throw refusal(contents.get(version, entry + KEY), key);
    }
    return entry;
  }

  private static UnshareableException refusal(@Nullable Object stored, Object key) {
    return new UnshareableException(
        ("This shared ConcurrentHashMap has the key %s, which is equal to %s but has another text,"
                + " so the two would not find each other. Give Heap.registerValue a toText that"
                + " returns one text for equal values, and copy the entries to a new map.")
            .formatted(stored, key));
  }

  /** Returns null if there is no list, unless {@code toAdd} calls for the first. */
  private @Nullable BucketTable list(boolean toAdd) {
    if (owner == null) {
      header.locked(Mode.READ, this::readOwner);
      if (owner == null && toAdd) {
        header.locked(Mode.WRITE, this::makeOwner);
        header.locked(Mode.READ, this::readOwner);
      }
    } else if (owner instanceof Ref && !node.lookUps.isAnyStripeAway()) {
      if (Boolean.FALSE.equals(header.peek(KEY_TEXTS))) {
        owner = false;
      }
    }
    return owner instanceof Handle handle ? new BucketTable(node, handle) : null;
  }

  private boolean readOwner() {
    Object stored = header.get(KEY_TEXTS);
    owner = stored instanceof Ref ref ? node.handle(ref.id()) : stored;
    return true;
  }

  private boolean makeOwner() {
    header.setToNewObjectIfNull(KEY_TEXTS);
    return true;
  }

  private void giveUp() {
    header.locked(
        Mode.WRITE,
        () -> {
          header.set(KEY_TEXTS, false);
          return true;
        });
    owner = false;
  }
}
