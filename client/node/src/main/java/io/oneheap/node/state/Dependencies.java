package io.oneheap.node.state;

import io.oneheap.HeapException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * An immutable set of this node's batches, oldest first: those that a thread is ordered after by
 * shared locks, or that a lock's next holder will be. It is closed under dependency. Batches settle
 * in order, so the unsettled ones are always a suffix.
 */
public final class Dependencies {
  public static final Dependencies NONE = new Dependencies(new Batch[0]);

  private final Batch[] batches;

  private Dependencies(Batch[] batches) {
    this.batches = batches;
  }

  public static Dependencies on(Batch batch) {
    return new Dependencies(new Batch[] {batch});
  }

  /** Adds the unsettled batches of {@code more}. Forgets saved batches, but never failed ones. */
  public Dependencies plus(Dependencies more) {
    if (more.newestUnsettled() == null) {
      return this;
    }
    Batch[] merged = new Batch[batches.length + more.batches.length];
    int size = 0;
    int theirs = more.firstUnsettled();
    for (Batch mine : batches) {
      for (; theirs < more.batches.length && more.batches[theirs].order <= mine.order; theirs++) {
        if (more.batches[theirs] != mine) {
          merged[size++] = more.batches[theirs];
        }
      }
      if (!mine.isSettled() || mine.failure() != null) {
        merged[size++] = mine;
      }
    }
    while (theirs < more.batches.length) {
      merged[size++] = more.batches[theirs++];
    }
    return new Dependencies(size == merged.length ? merged : Arrays.copyOf(merged, size));
  }

  public boolean contains(Batch batch) {
    return isAt(skipTo(batch, 0), batch);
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

  public @Nullable Batch newestUnsettled() {
    int last = batches.length - 1;
    return last >= 0 && !batches[last].isSettled() ? batches[last] : null;
  }

  /**
   * Returns the numbers of enough unsettled batches that one of them is refused if any is. The rest
   * are those that they depend on in turn.
   */
  public List<Long> frontier() {
    if (newestUnsettled() == null) {
      return List.of();
    }
    Batch newest = batches[batches.length - 1];
    List<Long> numbers = new ArrayList<>(1);
    int from = 0;
    for (int i = firstUnsettled(); i < batches.length; i++) {
      from = newest.dependencies.skipTo(batches[i], from);
      if (!newest.dependencies.isAt(from, batches[i])) {
        numbers.add(batches[i].number);
      }
    }
    return numbers;
  }

  /** Returns when the last result came, or 0 if none has. */
  public long settledAt() {
    int settled = firstUnsettled();
    return settled == 0 ? 0 : batches[settled - 1].settledAt;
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

  private int firstUnsettled() {
    int index = 0;
    while (index < batches.length && batches[index].isSettled()) {
      index++;
    }
    return index;
  }
}
