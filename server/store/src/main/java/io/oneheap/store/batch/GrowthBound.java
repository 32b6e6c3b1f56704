package io.oneheap.store.batch;

import io.oneheap.protocol.Body;
import io.oneheap.protocol.Changes;
import io.oneheap.protocol.Ids;
import io.oneheap.protocol.Input;
import io.oneheap.protocol.SlotSets;

/** Bounds what a short batch can add to any store, beyond its own bytes. It looks up no object. */
final class GrowthBound implements Changes.Visitor {
  /** More than an object's header. Its cell has up to an eighth more to spare. */
  static final int BYTES_PER_OBJECT = 1 << 10;

  private static final int MAX_BATCH_BYTES = 128 << 10;
  private static final long UNKNOWN = Long.MAX_VALUE;

  private final SlotSets sets = new SlotSets();
  private long bytes;
  private int highestSlot;
  private boolean splices;

  /** Whether the last batch makes an object whose length is worth noting. */
  boolean createsLong;

  long of(Input changes, boolean maySplice) {
    bytes = 0;
    createsLong = false;
    if (sets.read(changes)) {
      for (int object = 0; object < sets.objects(); object++) {
        highestSlot = sets.slot(sets.endOfSets(object) - 1);
        end();
      }
      return bytes;
    } else if (changes.remaining() > MAX_BATCH_BYTES) {
      return UNKNOWN;
    }
    splices = false;

    Changes.reread(changes, this);
    return splices && !maySplice ? UNKNOWN : bytes;
  }

  @Override
  public void begin(long id) {
    highestSlot = 0;
    bytes += Ids.isBucket(id) ? BYTES_PER_OBJECT : 0;
  }

  @Override
  public void create(int type, int hash, Input body) {
    bytes += BYTES_PER_OBJECT + body.remaining() / 8;
    Body.readWidth(body);
    createsLong |= Body.readLength(body) > Forecast.SHORT_SLOTS;
  }

  @Override
  public void set(int slot, Input value) {
    highestSlot = Math.max(highestSlot, slot);
  }

  @Override
  public void splice(int index, int removed, int inserted) {
    splices = true;
    bytes += (long) inserted * Long.BYTES;
  }

  @Override
  public void end() {
    bytes += (highestSlot + 1L) * Long.BYTES;
  }
}
