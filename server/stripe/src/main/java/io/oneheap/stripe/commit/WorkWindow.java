package io.oneheap.stripe.commit;

import io.oneheap.protocol.Invariants;
import io.oneheap.store.memory.StoreWork;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayDeque;
import java.util.function.LongConsumer;

/**
 * Bounds the work that changes to large objects have put into the log, and that is not yet done.
 * Every other record is applied behind that work. So such changes wait before they are logged, and
 * their nodes take turns. It is the front's, during one view.
 */
final class WorkWindow {
  /** The store moves this much in a few milliseconds. One more batch may pass it. */
  private static final long MAX_BYTES = 32 << 20;

  /** One batch's place. A node asks for one at a time, so it goes to the back after each. */
  final class Turn {
    private final LongList ids;
    private long incarnation;
    private long bytes;
    private boolean isAsked;
    private boolean hasCome;

    private Turn(LongList ids) {
      this.ids = ids;
    }

    /** Joins the line, at the first call. Returns whether the batch may be logged. */
    boolean hasComeFor(long node) {
      if (!isAsked) {
        isAsked = true;
        incarnation = node;
        if (waiting.isEmpty() && usedBytes < MAX_BYTES) {
          begin();
        } else {
          waiting.add(this);
        }
      }
      return hasCome;
    }

    private void begin() {
      hasCome = true;
      bytes = work.expectedBytes(ids);
      usedBytes += bytes;
    }

    /** The batch is applied, or will never be logged. {@link #admit} must follow. */
    void end() {
      if (isAsked && !hasCome) {
        waiting.remove(this);
      }
      usedBytes -= bytes;
      Invariants.check(usedBytes >= 0, "a turn ends once");
    }
  }

  private final StoreWork work;
  private final ArrayDeque<Turn> waiting = new ArrayDeque<>();
  private long usedBytes;

  WorkWindow(StoreWork work) {
    this.work = work;
  }

  /** Returns whether a change to these objects needs a turn. */
  boolean isNeededFor(LongList ids) {
    return work.expectedBytes(ids) > 0;
  }

  boolean hasWaiting() {
    return !waiting.isEmpty();
  }

  Turn newTurn(LongList ids) {
    return new Turn(ids);
  }

  /** Begins the turns that there is room for, and names each one's node. */
  void admit(LongConsumer nodes) {
    while (!waiting.isEmpty() && usedBytes < MAX_BYTES) {
      Turn turn = waiting.removeFirst();
      turn.begin();
      nodes.accept(turn.incarnation);
    }
  }
}
