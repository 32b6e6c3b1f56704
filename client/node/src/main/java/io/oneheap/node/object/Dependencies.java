package io.oneheap.node.object;

import io.oneheap.HeapException;
import io.oneheap.protocol.Exposures;
import io.oneheap.protocol.OutOfLine;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * An immutable set of this node's batches, oldest first: those that a thread is ordered after by
 * shared locks, or that a lock's next holder will be. It is closed under dependency. Batches on
 * different stripes settle in any order.
 */
@OutOfLine
public final class Dependencies {
  public static final Dependencies NONE = new Dependencies(new Batch[0], 0);

  private final Batch[] batches;

  /** The highest stamp of the saved batches that are no longer listed. */
  private final long forgottenStamp;

  private Dependencies(Batch[] batches, long forgottenStamp) {
    this.batches = batches;
    this.forgottenStamp = forgottenStamp;
  }

  public static Dependencies on(Batch batch) {
    return new Dependencies(new Batch[] {batch}, 0);
  }

  /** Adds a batch that has just been published. */
  public Dependencies plusNew(Batch batch) {
    return this == NONE ? on(batch) : plus(on(batch));
  }

  /**
   * Adds the unsettled batches of {@code more}, and its {@link #stamp}. Forgets saved batches, but
   * never failed ones.
   */
  public Dependencies plus(Dependencies more) {
    if (more.newestUnsettled() == null && more.stamp() <= stamp()) {
      return this;
    }
    Batch[] merged = new Batch[batches.length + more.batches.length];
    long stamp = Math.max(forgottenStamp, more.forgottenStamp);
    int size = 0;
    int mine = 0;
    int theirs = 0;
    while (mine < batches.length || theirs < more.batches.length) {
      boolean isMine =
          theirs == more.batches.length
              || (mine < batches.length && batches[mine].order <= more.batches[theirs].order);
      Batch batch = isMine ? batches[mine++] : more.batches[theirs];
      theirs += more.isAt(theirs, batch) ? 1 : 0;
      if (!batch.isSettled() || (isMine && batch.failure() != null)) {
        merged[size++] = batch;
      } else {
        stamp = Math.max(stamp, batch.stamp);
      }
    }
    return new Dependencies(size == merged.length ? merged : Arrays.copyOf(merged, size), stamp);
  }

  /** Has a lock's next writer wait for those of these batches that it would not depend on. */
  public void pinForReader(Lock lock) {
    Dependencies covered = lock.dependencies();
    int from = 0;
    for (Batch batch : batches) {
      from = covered.skipTo(batch, from);
      if (!batch.isSettled() && !covered.isAt(from, batch)) {
        batch.pinForReader(lock);
      }
    }
  }

  /** Most questions are about one of the latest. */
  public boolean contains(Batch batch) {
    int index = batches.length - 1;
    while (index > 0 && batches[index].order > batch.order) {
      index--;
    }
    return index >= 0 && batches[index] == batch;
  }

  /** Returns the first index, from {@code from} on, that is not older than {@code batch}. */
  int skipTo(Batch batch, int from) {
    int index = from;
    while (index < batches.length && batches[index].order < batch.order) {
      index++;
    }
    return index;
  }

  boolean isAt(int index, Batch batch) {
    return index < batches.length && batches[index] == batch;
  }

  /** Returns the set of the stripes that the unsettled batches need. */
  public long unsettledStripes() {
    long stripes = 0;
    for (Batch batch : batches) {
      stripes |= batch.isSettled() ? 0 : batch.stripes;
    }
    return stripes;
  }

  public @Nullable Batch newestUnsettled() {
    for (int i = batches.length - 1; i >= 0; i--) {
      if (!batches[i].isSettled()) {
        return batches[i];
      }
    }
    return null;
  }

  /**
   * Returns the newest unsettled batch that does not lie wholly on a stripe, or that it has turned
   * away. Nothing can be sent there behind these batches until there is none. For {@link
   * Batch#SEVERAL}, any batch counts.
   */
  public @Nullable Batch unsettledBeyond(int stripe) {
    for (int i = batches.length - 1; i >= 0; i--) {
      Batch batch = batches[i];
      if ((batch.stripe != stripe || stripe == Batch.SEVERAL || batch.isTurnedAway)
          && !batch.isSettled()) {
        return batch;
      }
    }
    return null;
  }

  /**
   * Returns the numbers of enough unsettled batches that one of them is refused if any is. The rest
   * are those that they depend on in turn. They must all lie on one stripe. An inherited batch is
   * never refused.
   */
  public List<Long> frontier() {
    Batch newest = newestUnsettled();
    if (newest == null) {
      return List.of();
    }
    List<Long> numbers = new ArrayList<>(1);
    int from = 0;
    for (Batch batch : batches) {
      from = newest.dependencies.skipTo(batch, from);
      if (!batch.isSettled() && !batch.isInherited() && !newest.dependencies.isAt(from, batch)) {
        numbers.add(batch.number);
      }
    }
    return numbers;
  }

  /** Notes that others can know of these batches from this time on. Any thread may call this. */
  public void expose(long time) {
    for (Batch batch : batches) {
      batch.expose(time);
    }
  }

  /** Returns the earliest such time of an unsettled batch. */
  long exposedAt() {
    long first = Exposures.NEVER;
    for (Batch batch : batches) {
      first = batch.isSettled() ? first : Math.min(first, batch.exposedAt);
    }
    return first;
  }

  /** Returns when the last result came, or 0 if none has. */
  public long settledAt() {
    long last = 0;
    for (Batch batch : batches) {
      last = Math.max(last, batch.settledAt);
    }
    return last;
  }

  /** Returns the highest stamp of the batches that are saved, forgotten ones too. */
  public long stamp() {
    long highest = forgottenStamp;
    for (Batch batch : batches) {
      highest = Math.max(highest, batch.stamp);
    }
    return highest;
  }

  /** Returns the failure of the newest batch that has one: the thread's own, if it wrote one. */
  public @Nullable Supplier<HeapException> failure() {
    for (int i = batches.length - 1; i >= 0; i--) {
      if (batches[i].failure() != null) {
        return batches[i].failure();
      }
    }
    return null;
  }
}
