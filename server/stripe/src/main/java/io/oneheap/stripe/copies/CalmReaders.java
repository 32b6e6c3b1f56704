package io.oneheap.stripe.copies;

import io.oneheap.protocol.Ids;
import io.oneheap.store.ObjectStore;
import it.unimi.dsi.fastutil.longs.Long2LongLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;

/**
 * The back's half of {@link CalmObjects}. It counts readers' waits, and tells them what is calm.
 */
public final class CalmReaders {
  /** Up to this size, an object's followers get its next version unasked. */
  private static final int PUSHED_BYTES = 512;

  private final CopyTracker copies;
  private final ObjectStore store;
  private final ReadWaits waits = new ReadWaits();
  private final LongSet calm = new LongOpenHashSet();

  /** No node may hear of these until the log is applied up to a stamp: it may change them. */
  private final Long2LongLinkedOpenHashMap untold = new Long2LongLinkedOpenHashMap();

  CalmReaders(CopyTracker copies, ObjectStore store) {
    this.copies = copies;
    this.store = store;
  }

  /** Counts a wait, and returns whether the object should now become calm. */
  boolean waitedFor(NodeCopies node, long id) {
    if (Ids.isBucket(id) || !copies.follows(node, id)) {
      return false;
    } else if (calm.contains(id)) {
      tell(node, LongList.of(id));
      return false;
    }
    long stamp = store.stamp(id);
    return stamp != 0 && waits.add(id, stamp) >= CalmObjects.WAITS;
  }

  /** {@code lastLogged} is the stamp at the log's end. */
  void begin(long id, long lastLogged) {
    calm.add(id);
    untold.put(id, lastLogged);
  }

  /** Tells the followers of the objects that have waited for the log to be applied this far. */
  void appliedThrough(long stamp) {
    while (!untold.isEmpty() && untold.get(untold.firstLongKey()) <= stamp) {
      long id = untold.firstLongKey();
      untold.remove(id);
      copies.forEachFollower(id, node -> node.stream.outbox.withNext().calm(id));
    }
  }

  /** Tells a node which of these objects, which it follows, are calm. */
  void tell(NodeCopies node, LongList ids) {
    for (int i = 0; i < ids.size() && !calm.isEmpty(); i++) {
      long id = ids.getLong(i);
      if (calm.contains(id) && !untold.containsKey(id)) {
        node.stream.outbox.withNext().calm(id);
      }
    }
  }

  /** A follower hears of this before it hears of any later stamp, so there is no hurry. */
  void end(long id, boolean willChange) {
    calm.remove(id);
    untold.remove(id);
    boolean pushes = willChange && store.bodyBytes(id) <= PUSHED_BYTES;
    copies.forEachFollower(
        id,
        node -> {
          node.stream.outbox.withNext().calmEnds(id);
          if (pushes) {
            node.pushes.putIfAbsent(id, 1);
          }
        });
  }
}
