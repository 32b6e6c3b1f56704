package io.oneheap.stripe.commit;

import io.oneheap.protocol.Input;
import io.oneheap.protocol.Output;
import io.oneheap.protocol.message.Progress;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.time.Instant;

/**
 * Where each of the latest eras ended. Every view opens an era with a new <i>name</i>, so a stripe
 * that runs on from an old copy of its data cuts one era short and skips the rest. That stays on
 * record, however far its stamps then rise.
 */
public final class Eras {
  static final int KEPT = 4096;

  /** A wrong clock counts as one of these. The first is above all tokens with a 32-bit count. */
  public static final long EARLIEST = Instant.parse("2020-01-01T00:00:00Z").getEpochSecond();

  public static final long LATEST = Instant.parse("2100-01-01T00:00:00Z").getEpochSecond();

  /** A name is the era's number, below some bits of the time at which it was opened. */
  private static final int NUMBER_BITS = 33;

  /** {@link SavedState#lastStamp} and {@link SavedState#stampBound}, as an era left them. */
  record End(long lastStamp, long stampBound) {
    boolean covers(long lastChange, long highestStamp) {
      return lastChange <= lastStamp && highestStamp <= stampBound;
    }
  }

  private static final End NEVER_BEGUN = new End(Long.MIN_VALUE, Long.MIN_VALUE);

  private final Long2ObjectLinkedOpenHashMap<End> ended = new Long2ObjectLinkedOpenHashMap<>();

  /** The last change of the eras that have ended. */
  private Progress lastChange = Progress.NONE;

  /** Names an era. Its number is not enough, since an old copy of the data may count to it too. */
  public static long name(long number, Instant now) {
    long millis = now.getEpochSecond() * 1000 + now.getNano() / 1_000_000;
    return (millis << NUMBER_BITS | number) & Long.MAX_VALUE;
  }

  public static long numberOf(long name) {
    return name & ((1L << NUMBER_BITS) - 1);
  }

  void add(long era, End end) {
    lastChange = progress(era, end.lastStamp);
    ended.put(era, end);
    if (ended.size() > KEPT) {
      ended.removeFirst();
    }
  }

  /** Returns the progress of a stripe that is at this stamp, in an era after those on record. */
  Progress progress(long era, long lastStamp) {
    return lastStamp == lastChange.stamp() ? lastChange : new Progress(era, lastStamp);
  }

  /** The present era, and one that is not on record any longer, go by the present stamps. */
  End endOf(long era, SavedState now) {
    return era == 0 || era == now.eraName || isForgotten(era)
        ? new End(now.lastStamp, now.stampBound())
        : ended.getOrDefault(era, NEVER_BEGUN);
  }

  /** Returns whether an era is older than all on record. */
  private boolean isForgotten(long era) {
    return !ended.isEmpty() && numberOf(era) < numberOf(ended.firstLongKey());
  }

  void write(Output out) {
    ended.forEach((era, end) -> out.writeVar(era).writeVar(end.lastStamp).writeVar(end.stampBound));
  }

  void restore(Input in) {
    while (in.hasRemaining()) {
      add(in.readVar(), new End(in.readVar(), in.readVar()));
    }
  }
}
