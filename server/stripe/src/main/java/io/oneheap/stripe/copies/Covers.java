package io.oneheap.stripe.copies;

import static io.oneheap.protocol.KeptRuns.ENTRY_NUMBERS;
import static io.oneheap.protocol.KeptRuns.LOCK;
import static io.oneheap.protocol.KeptRuns.OBJECTS;
import static io.oneheap.protocol.KeptRuns.RUN;
import static io.oneheap.stripe.copies.CoverTable.NO_LOCK;

import io.oneheap.protocol.Ids;
import io.oneheap.protocol.KeptRuns;
import io.oneheap.store.ObjectStore;
import io.oneheap.store.memory.CommonLocks;
import io.oneheap.stripe.commit.Clock;
import io.oneheap.stripe.member.NodeStream;
import io.oneheap.stripe.pipeline.Pipeline;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayDeque;
import java.util.function.LongPredicate;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Which lock covers each object, during one view. Nodes propose that, and any choice is safe. An
 * object that is changed without its lock is not covered again, unless that was its first change.
 *
 * <p>A bucket is not listed, since its own lock always covers it.
 *
 * <p>The back judges proposals and tells nodes. The front checks each batch against a table of its
 * own, which gains a cover before any node hears of it, and loses it first.
 */
public final class Covers {

  private static final Logger LOG = LoggerFactory.getLogger(Covers.class);

  // These stand for the lock of an object that has lost its cover. No object has such an id.
  private static final long NEVER = 1;
  private static final long NOT_UNTIL_CHANGED = 2;

  /** An answer waits for the batches that were logged, unchecked, before the cover began. */
  private record Answer(long afterStamp, LongList added, Runnable send) {}

  public final CoverTable atFront = new CoverTable();

  private final ObjectStore store;
  private final Clock clock;
  private final Pipeline pipeline;
  private final LongSupplier budgetBytes;
  private final CoverTable table = new CoverTable();

  private final ArrayDeque<Answer> answers = new ArrayDeque<>();

  /** How many of those answers have added each object. No node may hear of it yet. */
  private final Long2IntOpenHashMap untold = new Long2IntOpenHashMap();

  private final LongList telling = new LongArrayList();

  /** The back tells the front. */
  private volatile boolean hasRoomToAdopt = true;

  Covers(ObjectStore store, Clock clock, Pipeline pipeline, LongSupplier budgetBytes) {
    this.store = store;
    this.clock = clock;
    this.pipeline = pipeline;
    this.budgetBytes = budgetBytes;
  }

  /** Counts both tables. The front's is about as large. */
  long bytes() {
    return 2 * table.bytes();
  }

  /** Takes a node's proposal. */
  public void propose(NodeStream stream, long lock, long[] ids) {
    LongList added = new LongArrayList(ids.length);
    boolean hasRoom = bytes() < budgetBytes.getAsLong();
    for (long id : ids) {
      if (hasRoom && isFree(id) && isLikelyToLast(id, lock)) {
        table.put(id, lock);
        added.add(id);
      }
    }
    if (!added.isEmpty()) {
      LOG.debug("A cover begins");
    }
    added.forEach((long id) -> untold.addTo(id, 1));
    Runnable send = stream.setAside(() -> tell(stream, LongList.of(ids)));
    pipeline.toFront(() -> beginAtFront(lock, added, send));
  }

  private void beginAtFront(long lock, LongList added, Runnable send) {
    added.forEach((long id) -> atFront.put(id, lock));
    Answer answer = new Answer(clock.lastGiven(), added, send);
    pipeline.toBack(() -> answers.add(answer));
  }

  /**
   * Has the front check the covers among some {@link KeptRuns}, if their node {@code writes} the
   * locks. Returns null if there are none. Otherwise the back must run the result, once all that is
   * logged so far is applied. That ends the node's covers which cannot be kept.
   */
  public @Nullable Runnable adopt(NodeStream stream, long[] entries, LongPredicate writes) {
    pipeline.checkFront();
    LongList runs = new LongArrayList();
    for (int at = 0; at < entries.length; at += ENTRY_NUMBERS) {
      if (entries[at + LOCK] != NO_LOCK) {
        runs.add(entries[at + RUN]);
      }
    }
    if (runs.isEmpty()) {
      return null;
    }
    LOG.debug("A node names covers to keep");
    atFront.warm(runs);
    long[] checked = new long[entries.length / ENTRY_NUMBERS];
    for (int at = 0; at < entries.length && hasRoomToAdopt; at += ENTRY_NUMBERS) {
      long run = entries[at + RUN];
      long lock = entries[at + LOCK];
      if (lock > NOT_UNTIL_CHANGED && !Ids.isBucket(run) && writes.test(lock)) {
        checked[at / ENTRY_NUMBERS] = atFront.addFree(run, entries[at + OBJECTS], lock);
      }
    }
    return () -> {
      table.warm(runs);
      adoptChecked(stream, entries, checked);
    };
  }

  private void adoptChecked(NodeStream stream, long[] entries, long[] checked) {
    for (int at = 0; at < entries.length; at += ENTRY_NUMBERS) {
      long run = entries[at + RUN];
      if (entries[at + LOCK] != NO_LOCK) {
        long covered = table.addFree(run, checked[at / ENTRY_NUMBERS], entries[at + LOCK]);
        Ids.forEachInRun(run, checked[at / ENTRY_NUMBERS] & ~covered, this::uncheckIfEnded);
        if (covered != entries[at + OBJECTS] && !stream.isClosed()) {
          Ids.forEachInRun(run, entries[at + OBJECTS] & ~covered, stream.outbox.soon()::uncovered);
        }
      }
    }
    hasRoomToAdopt = bytes() < budgetBytes.getAsLong();
  }

  /** The front does not know which covers have ended, and would recall this one again. */
  private void uncheckIfEnded(long id) {
    if (lockOf(id) == NO_LOCK) {
      pipeline.toFrontQuietly(() -> atFront.remove(id));
    }
  }

  private boolean isFree(long id) {
    long lock = table.get(id);
    return lock == NO_LOCK || (lock == NOT_UNTIL_CHANGED && hasChanged(id));
  }

  private boolean hasChanged(long id) {
    return !store.locks(id).equals(CommonLocks.UNCHANGED);
  }

  private boolean isLikelyToLast(long id, long lock) {
    return !Ids.isBucket(id)
        && Ids.partition(id) == Ids.partition(lock)
        && store.stamp(id) != 0
        && store.locks(id).mayInclude(id, lock);
  }

  /** Sends the answers that have waited for the log to be applied up to this stamp. */
  void appliedThrough(long stamp) {
    while (!answers.isEmpty() && answers.getFirst().afterStamp() <= stamp) {
      Answer answer = answers.removeFirst();
      for (long id : answer.added()) {
        if (untold.addTo(id, -1) == 1) {
          untold.remove(id);
        }
      }
      answer.send().run();
    }
  }

  /** Tells a node which of these objects are covered, with one message for each lock in a row. */
  void tell(NodeStream stream, LongList ids) {
    long lock = NO_LOCK;
    for (int i = 0; i < ids.size() && !table.isEmpty(); i++) {
      long id = ids.getLong(i);
      long next = lockOf(id);
      if (next != NO_LOCK && isTold(id)) {
        if (next != lock) {
          send(stream, lock);
          lock = next;
        }
        telling.add(id);
      }
    }
    send(stream, lock);
  }

  private boolean isTold(long id) {
    return !untold.containsKey(id);
  }

  private void send(NodeStream stream, long lock) {
    if (!telling.isEmpty()) {
      stream.outbox.soon().covered(lock, telling.toLongArray());
      telling.clear();
    }
  }

  /** Returns the lock that covers an object, or {@link CoverTable#NO_LOCK}. */
  private long lockOf(long id) {
    long lock = table.get(id);
    return lock <= NOT_UNTIL_CHANGED ? NO_LOCK : lock;
  }

  /** The front has ended an object's cover. */
  void end(long id) {
    table.put(id, hasChanged(id) ? NEVER : NOT_UNTIL_CHANGED);
  }

  void freed(LongList ids) {
    if (!table.isEmpty()) {
      ids.forEach(table::remove);
      pipeline.toFrontQuietly(() -> ids.forEach(atFront::remove));
    }
  }
}
