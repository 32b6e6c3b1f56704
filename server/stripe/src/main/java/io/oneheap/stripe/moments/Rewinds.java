package io.oneheap.stripe.moments;

import io.oneheap.store.memory.StoredVersion;
import io.oneheap.store.past.Allowance;
import io.oneheap.store.past.Past;
import io.oneheap.store.past.Rewind;
import io.oneheap.stripe.member.NodeStream;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Rebuilds old versions as {@link LongReads}. All who wait for one object share one rewind, which
 * passes their stamps from the latest to the oldest.
 */
final class Rewinds {
  /** A request that waits, as an answer that its stream has set aside. */
  interface Reader {
    NodeStream stream();

    long stamp();

    /** Returns whether its answer is still in the store's past, and could be sent. */
    boolean mayGoOn();

    /** Answers with a version that is good until this returns. */
    void answer(StoredVersion version);

    /** Starts the request afresh. */
    void askAgain();
  }

  private static final class Waiter {
    final Reader reader;
    final Runnable submit;
    Runnable outcome;
    boolean isFinished;

    Waiter(Reader reader) {
      this.reader = reader;
      this.outcome = reader::askAgain;
      this.submit = reader.stream().setAside(this::finish);
    }

    private void finish() {
      isFinished = true;
      outcome.run();
    }
  }

  /** What an answer is taken to cost beside its body. */
  private static final int ANSWER_BYTES = 4 << 10;

  private final Past past;
  private final LongReads reads;

  /** The rewinds that have not begun, by object. */
  private final Map<Long, SharedRewind> waiting = new HashMap<>();

  /** The streams in whose backlog a rebuilt version waits. Each may have one, to bound memory. */
  private final Set<NodeStream> holding = new HashSet<>();

  Rewinds(Past past, LongReads reads) {
    this.past = past;
    this.reads = reads;
  }

  void add(long id, Reader reader) {
    SharedRewind shared = waiting.get(id);
    if (shared == null) {
      shared = new SharedRewind(id);
      waiting.put(id, shared);
      reads.add(shared);
    }
    shared.waiters.add(new Waiter(reader));
  }

  void forget(NodeStream closed) {
    holding.remove(closed);
  }

  private final class SharedRewind implements LongReads.Read {
    final PriorityQueue<Waiter> waiters =
        new PriorityQueue<>(
            Comparator.comparingLong((Waiter each) -> each.reader.stamp()).reversed());
    private final long id;
    private @Nullable Rewind rewind;

    SharedRewind(long id) {
      this.id = id;
    }

    @Override
    public boolean advance(Allowance work) {
      waiting.remove(id, this);
      while (!waiters.isEmpty() && !work.isSpent() && serve(waiters.element(), work)) {
        work.spend(ANSWER_BYTES);
        waiters.remove();
      }
      return waiters.isEmpty();
    }

    /** Returns whether the waiter is done with this rewind. If it has no answer, it asks again. */
    private boolean serve(Waiter waiter, Allowance work) {
      Reader reader = waiter.reader;
      NodeStream stream = reader.stream();
      if (stream.isClosed()
          || !reader.mayGoOn()
          || (!stream.isKeepingUp() && holding.contains(stream))) {
        waiter.submit.run();
        return true;
      }
      if (rewind == null) {
        rewind = past.rewind(id);
      }
      if (!rewind.backTo(reader.stamp(), work)) {
        return false;
      }
      StoredVersion version = rewind.version(reader.stamp(), work);
      work.spend(version.body().remaining());
      waiter.outcome = () -> reader.answer(version);
      waiter.submit.run();
      if (!waiter.isFinished) { // It waits for room, while the rewind goes on.
        StoredVersion own = version.withBody(version.body().copy());
        holding.add(stream);
        waiter.outcome =
            () -> {
              holding.remove(stream);
              reader.answer(own);
            };
      }
      return true;
    }
  }
}
