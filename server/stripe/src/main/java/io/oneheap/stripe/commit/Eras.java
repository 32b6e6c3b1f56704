package io.oneheap.stripe.commit;

import io.oneheap.protocol.Input;
import io.oneheap.protocol.Output;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Where each of the latest eras ended. Every view opens an era by the calendar, so a stripe that
 * runs on from an old copy of its data cuts one era short and skips the rest. That stays on record,
 * however far its stamps then rise.
 */
final class Eras {
  static final int KEPT = 4096;

  /** {@link SavedState#lastStamp} and {@link SavedState#stampBound}, as an era left them. */
  record End(long lastStamp, long stampBound) {
    boolean covers(long lastChange, long highestStamp) {
      return lastChange <= lastStamp && highestStamp <= stampBound;
    }
  }

  private final Long2ObjectLinkedOpenHashMap<End> ended = new Long2ObjectLinkedOpenHashMap<>();

  void add(long era, End end) {
    ended.put(era, end);
    if (ended.size() > KEPT) {
      ended.removeFirst();
    }
  }

  @Nullable End endOf(long era) {
    return ended.get(era);
  }

  /** Returns whether an era is older than all on record. */
  boolean isForgotten(long era) {
    return !ended.isEmpty() && era < ended.firstLongKey();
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
