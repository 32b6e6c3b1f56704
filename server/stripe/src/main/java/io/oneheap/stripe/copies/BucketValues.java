package io.oneheap.stripe.copies;

import io.oneheap.protocol.Ids;
import io.oneheap.store.index.IdTable;
import io.oneheap.stripe.pipeline.Pipeline;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;

/**
 * The object that each bucket leads to, for the front's guesses. The back reports each change, and
 * looks up a bucket that the front does not know. This decides only speed.
 */
public final class BucketValues {
  /** An entry of the table at its emptiest. */
  private static final int ENTRY_BYTES = 48;

  private final Pipeline pipeline;
  private final Neighbours neighbours;
  private final LongSupplier budgetBytes;

  /** The front's. */
  private final IdTable values = new IdTable(1, 0);

  /** Keeps the compiler from dropping the loads that {@link #take} begins with. */
  @SuppressWarnings("unused")
  private long warmed;

  BucketValues(Pipeline pipeline, Neighbours neighbours, LongSupplier budgetBytes) {
    this.pipeline = pipeline;
    this.neighbours = neighbours;
    this.budgetBytes = budgetBytes;
  }

  /** Returns a bucket's value, or 0 if none is known. The front calls this. */
  public long get(long bucket) {
    return values.get(bucket);
  }

  /** Has the back look in a bucket. If it has a value, the front then hears of that. */
  public void lookUp(long bucket, LongConsumer found) {
    pipeline.ask(
        () -> {
          long value = neighbours.valueIn(bucket);
          if (value != 0) {
            report(LongList.of(bucket, value));
            pipeline.toFront(() -> found.accept(value));
          }
        });
  }

  /** Forgets all, since partitions have changed hands. */
  public void clear() {
    values.clear();
  }

  /** Hears at the back that these objects have changed or are freed. */
  void changed(LongList ids) {
    LongList pairs = null;
    for (int i = 0; i < ids.size(); i++) {
      if (Ids.isBucket(ids.getLong(i))) {
        pairs = pairs == null ? new LongArrayList(2) : pairs;
        pairs.add(ids.getLong(i));
        pairs.add(neighbours.valueIn(ids.getLong(i)));
      }
    }
    if (pairs != null) {
      report(pairs);
    }
  }

  private void report(LongList pairs) {
    long most = budgetBytes.getAsLong() / ENTRY_BYTES;
    pipeline.toFrontQuietly(() -> take(pairs, most));
  }

  private void take(LongList pairs, long most) {
    for (int at = 2; at < pairs.size(); at += 2) {
      warmed += values.warm(pairs.getLong(at));
    }
    for (int at = 0; at < pairs.size(); at += 2) {
      values.remove(pairs.getLong(at));
      if (pairs.getLong(at + 1) != 0 && values.size() < most) {
        values.put(pairs.getLong(at), pairs.getLong(at + 1));
      }
    }
  }
}
