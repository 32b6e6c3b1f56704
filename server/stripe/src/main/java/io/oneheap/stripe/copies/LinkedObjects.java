package io.oneheap.stripe.copies;

import io.oneheap.protocol.Want;
import io.oneheap.store.ObjectStore;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.function.LongPredicate;

/**
 * Has a hot lock's grant bring the objects that other nodes have just linked to its data. The node
 * cannot ask for those, and each one that it missed would cost a round trip under the lock.
 *
 * <p>An object is <i>hot</i> once grants keep bringing it up to date. Its <i>links</i> are the
 * objects that it leads to, and that are newer than the node's version of it.
 *
 * <p>The stripe cannot see whether a copy is read, only that a missing one is fetched. So it
 * withholds a hot object's links until a node fetches one, then sends them with a number of grants,
 * and then withholds them again. Links that nobody reads, such as a log's entries, stay here.
 */
public final class LinkedObjects {
  public static final int HOT_GRANTS = 4;
  public static final int GRANTS_PER_FETCH = 64;

  /** For one hot object and one grant. {@link Neighbours} bounds the bytes. */
  public static final int MAX_OBJECTS = 512;

  private static final int MAX_HEAT = 4 * HOT_GRANTS;
  private static final int PLACES = 1 << 10;

  private final CopyTracker copies;
  private final ObjectStore store;
  private final PatchHistories histories;
  private final Neighbours neighbours;

  // Each object has one place. Any other that belongs there cools it, and takes it at last.
  private final long[] ids = new long[PLACES];
  private final byte[] heat = new byte[PLACES];
  private final byte[] grantsLeft = new byte[PLACES];

  LinkedObjects(CopyTracker copies, ObjectStore store, PatchHistories histories) {
    this.copies = copies;
    this.store = store;
    this.histories = histories;
    this.neighbours = new Neighbours(store, MAX_OBJECTS);
  }

  /** Precedes the answer to a want that came with a grant. The node follows that object. */
  void granting(NodeCopies node, Want known) {
    int place = placeOf(known.id());
    if (known.stamp() <= 0 || known.stamp() == store.stamp(known.id()) || !heats(known.id())) {
      return;
    } else if (grantsLeft[place] > 0) {
      grantsLeft[place]--;
      send(node, known);
    } else {
      withhold(node, known);
    }
  }

  /** Precedes the answer to a fetch. If that is for a withheld link, the others go with it. */
  void fetching(NodeCopies node, long id) {
    Want known = node.withheld.isEmpty() ? null : node.withheld.remove(id);
    if (known != null && ids[placeOf(known.id())] == known.id() && copies.isSettled(known.id())) {
      grantsLeft[placeOf(known.id())] = GRANTS_PER_FETCH;
      send(node, known);
    }
  }

  /** Counts a grant, and returns whether the object is hot. */
  private boolean heats(long id) {
    int place = placeOf(id);
    if (ids[place] == id) {
      heat[place] = (byte) Math.min(MAX_HEAT, heat[place] + 1);
      return heat[place] >= HOT_GRANTS;
    } else if (heat[place] > 1) {
      heat[place]--;
    } else {
      ids[place] = id;
      heat[place] = 1;
      grantsLeft[place] = 0;
    }
    return false;
  }

  private void send(NodeCopies node, Want known) {
    walk(node, known, id -> copies.followIfSettled(node, id));
  }

  private void withhold(NodeCopies node, Want known) {
    if (node.withheld.size() > MAX_OBJECTS) {
      node.withheld.clear();
    }
    walk(
        node,
        known,
        id -> {
          if (!copies.follows(node, id)) {
            node.withheld.put(id, known);
          }
          return false;
        });
  }

  /** Sends the links that pass a test. A patch shows where they are in a long collection. */
  private void walk(NodeCopies node, Want known, LongPredicate take) {
    PatchHistory.Patch patch =
        histories.between(known.id(), known.stamp(), store.stamp(known.id()));
    LongPredicate isTaken = id -> store.stamp(id) > known.stamp() && take.test(id);
    Neighbours.Sink sink = (id, version) -> CopyTracker.send(node, id, version);
    if (patch == null) {
      neighbours.walk(known.id(), isTaken, sink);
    } else {
      neighbours.walk(patch, isTaken, sink);
    }
  }

  private static int placeOf(long id) {
    return (int) HashCommon.mix(id) & (PLACES - 1);
  }
}
