package io.oneheap.stripe.moves;

import io.oneheap.protocol.Changes;
import io.oneheap.protocol.Input;
import io.oneheap.protocol.Premises;
import io.oneheap.store.ObjectStore;
import io.oneheap.store.memory.CellWalk;
import io.oneheap.store.memory.Cells;
import io.oneheap.stripe.commit.Piece;
import io.oneheap.stripe.settings.GarbageSettings;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayDeque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Makes a move's stream, and sends it at the pace that the target saves it.
 *
 * <p>A walk over the store lists the objects, and each is sent whole. It may miss one that changes,
 * so those are listed once more when it ends. From then on a change to an object that is not listed
 * is sent by itself, and the list can only shrink.
 */
final class Outflow {
  private static final int PIECE_BYTES = 64 << 10;
  private static final int FRAGMENT_BYTES = 256 << 10;

  /** No more than this is sent and not yet saved, apart from the rest of a long piece. */
  private static final long WINDOW_BYTES = 4 << 20;

  private static final long NANOS_PER_SECOND = 1_000_000_000;

  private final Features active;
  private final ObjectStore store;
  private final Order order;
  private final Piece piece = new Piece();
  private final ArrayDeque<Input> unsent = new ArrayDeque<>();
  private final LongLinkedOpenHashSet listed = new LongLinkedOpenHashSet();
  private final LongOpenHashSet changedInWalk = new LongOpenHashSet();
  private @Nullable CellWalk walk;

  // Places in the stream.
  private long madeBytes;
  private long sentBytes;
  private long savedBytes;

  /** What the rate still allows of whole versions. */
  private double creditBytes;

  private long copiedBytes;

  Outflow(Features active, Order order) {
    this.active = active;
    this.store = active.saved().store();
    this.order = order;
    this.walk = store.transit().find(order.partitions(), listed::add);
  }

  long sentBytes() {
    return sentBytes;
  }

  /** Returns the room that the versions so far take in a store. */
  long copiedBytes() {
    return copiedBytes;
  }

  /** Returns whether the stream has every object's latest version, and will have each change. */
  boolean isWhole() {
    return walk == null && listed.isEmpty();
  }

  boolean isAllSent() {
    return piece.size() == 0 && unsent.isEmpty();
  }

  /** Returns how much the target has yet to save. */
  long lagBytes() {
    return madeBytes + piece.size() - savedBytes;
  }

  void saved(long bytes) {
    savedBytes = Math.max(savedBytes, bytes);
  }

  /** Copies as much as the rate allows. */
  void tick(long elapsedNanos) {
    creditBytes =
        Math.min(creditBytes, 0)
            + (double) order.bytesPerSecond() * elapsedNanos / NANOS_PER_SECOND;
    GarbageSettings pace = active.settings().garbage();
    int slices = pace.slicesPerTick();
    while (!isWhole() && creditBytes > 0 && lagBytes() < WINDOW_BYTES) {
      if (!listed.isEmpty()) {
        copy(listed.removeFirstLong());
      } else if (slices-- == 0) {
        break;
      } else if (walk != null && walk.advance(pace.stepsPerSlice())) {
        walk = null;
        listed.addAll(changedInWalk);
        changedInWalk.clear();
        changedInWalk.trim();
      }
    }
    flush();
  }

  private void copy(long id) {
    long cost = Cells.costBytes(store.bodyBytes(id));
    creditBytes -= cost;
    copiedBytes += cost;
    piece.addVersion(id, store);
    endPieceOver(PIECE_BYTES);
  }

  /** Hears of a batch that the store has just applied. */
  void changed(long stamp, Premises premises, Input changes, LongList ids) {
    LongSet forwarded = new LongOpenHashSet(0);
    for (int i = 0; i < ids.size(); i++) {
      long id = ids.getLong(i);
      if (order.partitions().hold(id) && !listed.contains(id)) {
        (walk == null ? forwarded : changedInWalk).add(id);
      }
    }
    if (!forwarded.isEmpty()) {
      List<Premises.Base> bases =
          premises.bases().stream().filter(base -> forwarded.contains(base.id())).toList();
      piece.addChanges(
          stamp,
          new Premises(List.of(), bases, premises.locks(), List.of()),
          Changes.select(changes, forwarded::contains));
      endPieceOver(PIECE_BYTES);
    }
  }

  private void endPieceOver(int bytes) {
    if (piece.size() > bytes) {
      unsent.add(piece.end(active.saved().lastStamp()));
      madeBytes += unsent.getLast().remaining();
    }
  }

  /** Sends all that there is room for. */
  void flush() {
    endPieceOver(0);
    while (!unsent.isEmpty()
        && active.others().hasRoom(order.target())
        && (sentBytes - savedBytes < WINDOW_BYTES || unsent.getFirst().position() > 0)) {
      Input next = unsent.getFirst();
      int length = Math.min(next.remaining(), FRAGMENT_BYTES);
      Input fragment = new Input(next.array(), next.skip(length), length);
      active.send(order.target(), to -> to.carry(order.move(), sentBytes, fragment));
      sentBytes += length;
      if (!next.hasRemaining()) {
        unsent.removeFirst();
      }
    }
  }
}
