package io.oneheap.stripe.commit;

import io.oneheap.protocol.Input;
import io.oneheap.protocol.SlotSets;
import io.oneheap.store.ObjectStore;
import io.oneheap.stripe.log.Records;
import io.oneheap.stripe.log.Records.Decoded;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.List;

/** Decodes the batches that are applied next, so that their objects can be fetched all at once. */
final class Lookahead {
  /** A longer batch mostly names more objects than the processor's cache would keep. */
  private static final int FORESEEN_BYTES = 32 << 10;

  private static final Decoded[] NONE = {};

  private final SlotSets sets = new SlotSets();

  /** Each group has a new array, since the JVM's collector makes stores into an old one slow. */
  private Decoded[] decoded = NONE;

  private int next;
  private int count;

  /** Adds the objects that these records will change to {@code ids}. */
  void read(List<Input> coming, LongList ids) {
    decoded = new Decoded[coming.size()];
    next = 0;
    count = 0;
    for (int i = 0; i < coming.size(); i++) {
      Decoded record = Records.batchIn(coming.get(i));
      if (record != null) {
        decoded[count++] = record;
        addChanged(record.batch().changes(), ids);
      }
    }
  }

  private void addChanged(Input changes, LongList ids) {
    if (sets.read(changes)) {
      for (int object = 0; object < sets.objects(); object++) {
        ids.add(sets.id(object));
      }
    } else if (changes.remaining() < FORESEEN_BYTES) {
      ObjectStore.addChanged(changes, ids);
    }
  }

  /** Shows a record to a visitor. One that is the next to have been decoded is not read again. */
  void show(Input record, Records.Visitor visitor) {
    if (next == count || decoded[next].record() != record) {
      Records.read(record, visitor);
      return;
    }
    Decoded batch = decoded[next++];
    if (next == count) {
      decoded = NONE;
    }
    batch.showTo(visitor);
  }
}
