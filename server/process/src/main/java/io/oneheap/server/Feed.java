package io.oneheap.server;

import io.oneheap.protocol.MalformedException;
import io.oneheap.protocol.Mode;
import io.oneheap.protocol.Want;
import io.oneheap.protocol.message.ToNode;
import io.oneheap.server.Outboxes.Outbox;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.ArrayDeque;
import java.util.List;

/**
 * What a welcomed connection is sent. It is also the follower of that node's copies.
 *
 * <p>A few bytes of request can ask for gigabytes. So an answer is made only when the connection
 * has room for it, from the state at that moment, and until then waits in a backlog. Grants and
 * recalls go through the same backlog, to stay behind the copies that come with a grant. Results,
 * renewals and invalidations do not wait.
 */
final class Feed {
  static final int MAX_BACKLOG = 1 << 20;

  final int number;
  final Outbox outbox;

  /** How many copies are followed for this connection. */
  long followed;

  /** The stamp up to which the node knows that it has had every invalidation and result. */
  long through;

  /** Whether {@link Copies} will bring {@link #through} up to date at the end of this pass. */
  boolean isUntold;

  /** For followed objects that the node reads steadily: how many more changes to push. */
  final Long2IntOpenHashMap pushes = new Long2IntOpenHashMap(0);

  /** The followed objects whose invalidation will wake a thread. */
  final LongOpenHashSet awaited = new LongOpenHashSet(0);

  private final Copies copies;
  private final ArrayDeque<Runnable> backlog = new ArrayDeque<>();

  Feed(int number, Outbox outbox, Copies copies) {
    this.number = number;
    this.outbox = outbox;
    this.copies = copies;
  }

  /** Throws if the node asks for more while it is too far behind in reading. */
  void checkBacklog() {
    if (backlog.size() > MAX_BACKLOG) {
      throw new MalformedException("it has more than " + MAX_BACKLOG + " answers to read");
    }
  }

  void fetch(List<Want> wants) {
    for (Want want : wants) {
      submit(() -> copies.answer(this, want));
    }
  }

  void scan(long request, long map, long afterBucket, int limit) {
    submit(() -> copies.page(this, request, map, afterBucket, limit));
  }

  void grant(long lock, Mode mode, long token, List<Want> wants) {
    for (Want want : wants) {
      submit(() -> copies.answerUnlessFollowed(this, want));
    }
    submit(() -> outbox.now().grant(lock, mode, token));
  }

  void recall(long lock, Mode keep) {
    submit(() -> outbox.now().recall(lock, keep));
  }

  void lent(long lock) {
    submit(() -> outbox.now().lent(lock));
  }

  void probe(long lock, long ticket) {
    submit(() -> outbox.now().probe(lock, ticket));
  }

  void busy(long lock, int number) {
    submit(() -> outbox.now().busy(lock, number));
  }

  /** Returns whether an answer made now would keep its place in the order, and have room. */
  boolean isKeepingUp() {
    return backlog.isEmpty() && outbox.hasRoom();
  }

  /** Works on the backlog for a bounded time. Returns whether it is now empty. */
  boolean catchUp() {
    long enough = outbox.bytesSent() + Outboxes.ROOM_BYTES;
    while (!backlog.isEmpty() && outbox.hasRoom() && outbox.bytesSent() < enough) {
      answer(backlog.removeFirst());
    }
    return backlog.isEmpty();
  }

  /** Makes an answer now, or in its turn once the connection has room. */
  void submit(Runnable answer) {
    if (backlog.isEmpty()) {
      if (outbox.hasRoom()) {
        answer(answer);
        return;
      }
      copies.fellBehind(this);
    }
    backlog.add(answer);
  }

  /** Takes a message after which the node's next moment must be as late as the saved state. */
  ToNode afterThrough() {
    copies.tellThrough(this);
    return outbox.now();
  }

  private void answer(Runnable answer) {
    copies.tellThrough(this);
    answer.run();
  }
}
