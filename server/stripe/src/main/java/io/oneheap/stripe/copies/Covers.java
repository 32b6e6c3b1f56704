package io.oneheap.stripe.copies;

import io.oneheap.protocol.Ids;
import io.oneheap.store.ObjectStore;
import io.oneheap.store.memory.CommonLocks;
import io.oneheap.stripe.member.NodeStream;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayDeque;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Which lock covers each object, during one view. Nodes propose that, and any choice is safe. An
 * object that is changed without its lock is not covered again, unless that was its first change.
 *
 * <p>A bucket is not listed, since its own lock always covers it.
 */
public final class Covers {
  public static final long NO_LOCK = 0;

  private static final Logger LOG = LoggerFactory.getLogger(Covers.class);

  // These stand for the lock of an object that has lost its cover. No object has such an id.
  private static final long NEVER = 1;
  private static final long NOT_UNTIL_CHANGED = 2;

  /** An answer waits for the batches that were logged, unchecked, before the cover began. */
  private record Answer(long afterStamp, LongList added, Runnable send) {}

  private final ObjectStore store;
  private final LongSupplier budgetBytes;

  /** A run's entries are pairs: a lock, and a bit for each object of the run that it covers. */
  private final RunEntries runs = new RunEntries();

  private final ArrayDeque<Answer> answers = new ArrayDeque<>();

  /** The objects that those answers have added. No node may hear of them yet. */
  private final LongSet untold = new LongOpenHashSet();

  private final LongList telling = new LongArrayList();

  /** Keeps the compiler from dropping the loads that {@link #warm} exists for. */
  @SuppressWarnings("unused")
  private long warmed;

  Covers(ObjectStore store, LongSupplier budgetBytes) {
    this.store = store;
    this.budgetBytes = budgetBytes;
  }

  long bytes() {
    return runs.bytes();
  }

  public boolean isEmpty() {
    return runs.bytes() == 0;
  }

  /** Takes a node's proposal. {@code lastLogged} is the stamp at the log's end. */
  public void propose(NodeStream stream, long lock, long[] ids, long lastLogged) {
    LongList added = new LongArrayList(ids.length);
    boolean hasRoom = runs.bytes() < budgetBytes.getAsLong();
    for (long id : ids) {
      if (hasRoom && isFree(id) && isLikelyToLast(id, lock)) {
        forget(id);
        add(id, bit(id), lock);
        added.add(id);
      }
    }
    if (!added.isEmpty()) {
      LOG.debug("A cover begins");
    }
    untold.addAll(added);
    answers.add(
        new Answer(lastLogged, added, stream.setAside(() -> tell(stream, LongList.of(ids)))));
  }

  /** Covers those objects of a run that it can, given a bit for each. Returns their bits. */
  long adopt(long run, long objects, long lock) {
    if (Ids.isBucket(run) || lock <= NOT_UNTIL_CHANGED || runs.bytes() >= budgetBytes.getAsLong()) {
      return 0;
    }
    long free = objects;
    for (int at = runs.seek(run) - 2; at >= 0; at -= 2) {
      free &= runs.get(at) == lock ? free : ~runs.get(at + 1);
    }
    if (free != 0) {
      add(run, free, lock);
    }
    return free;
  }

  /** Brings these objects' entries into the processor's cache, so that the misses overlap. */
  void warm(LongList ids) {
    warmed = runs.warm(ids);
  }

  private boolean isFree(long id) {
    int at = indexOf(id);
    return at < 0 || (runs.get(at) == NOT_UNTIL_CHANGED && hasChanged(id));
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
  public void appliedThrough(long stamp) {
    while (!answers.isEmpty() && answers.getFirst().afterStamp() <= stamp) {
      Answer answer = answers.removeFirst();
      answer.added().forEach((long id) -> untold.remove(id));
      answer.send().run();
    }
  }

  /** Tells a node which of these objects are covered, with one message for each lock in a row. */
  void tell(NodeStream stream, LongList ids) {
    long lock = NO_LOCK;
    for (int i = 0; i < ids.size() && !isEmpty(); i++) {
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
    return !untold.contains(id);
  }

  private void send(NodeStream stream, long lock) {
    if (!telling.isEmpty()) {
      stream.outbox.soon().covered(lock, telling.toLongArray());
      telling.clear();
    }
  }

  /** Returns the lock that covers an object, or {@link #NO_LOCK}. */
  public long lockOf(long id) {
    int at = indexOf(id);
    return at < 0 || runs.get(at) <= NOT_UNTIL_CHANGED ? NO_LOCK : runs.get(at);
  }

  void end(long id) {
    forget(id);
    add(id, bit(id), hasChanged(id) ? NEVER : NOT_UNTIL_CHANGED);
  }

  void forget(long id) {
    int at = indexOf(id);
    if (at >= 0 && runs.get(at + 1) == bit(id)) {
      runs.remove(at + 1);
      runs.remove(at);
    } else if (at >= 0) {
      runs.set(at + 1, runs.get(at + 1) & ~bit(id));
    }
  }

  private void add(long inRun, long bits, long lock) {
    int at = runs.seek(inRun) - 2;
    while (at >= 0 && runs.get(at) != lock) {
      at -= 2;
    }
    if (at < 0) {
      runs.add(lock);
      runs.add(bits);
    } else {
      runs.set(at + 1, runs.get(at + 1) | bits);
    }
  }

  /** Goes to an id's run, and returns where its pair begins, or a negative number. */
  private int indexOf(long id) {
    int at = runs.seek(id) - 2;
    while (at >= 0 && (runs.get(at + 1) & bit(id)) == 0) {
      at -= 2;
    }
    return at;
  }

  private static long bit(long id) {
    return 1L << Ids.placeInRun(id);
  }
}
