package io.oneheap.stripe.commit;

import io.oneheap.protocol.Input;
import io.oneheap.protocol.SlotSets;
import io.oneheap.store.ObjectStore;
import io.oneheap.stripe.log.Records;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayDeque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Decodes the batches that are applied next, so that their objects can be fetched all at once. */
final class Lookahead {
  /** A longer batch mostly names more objects than the processor's cache would keep. */
  private static final int FORESEEN_BYTES = 32 << 10;

  private final ArrayDeque<Input> records = new ArrayDeque<>();
  private final ArrayDeque<Records.Batch> batches = new ArrayDeque<>();
  private final SlotSets sets = new SlotSets();

  /** Adds the objects that these records will change to {@code ids}. */
  void read(List<Input> coming, LongList ids) {
    records.clear();
    batches.clear();
    for (int i = 0; i < coming.size(); i++) {
      Records.Batch batch = Records.batchIn(coming.get(i));
      if (batch != null) {
        records.add(coming.get(i));
        batches.add(batch);
        addChanged(batch.changes(), ids);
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

  /** Returns the batch in a record, if it is the next that has been decoded. */
  Records.@Nullable Batch take(Input record) {
    if (records.peek() != record) {
      return null;
    }
    records.remove();
    return batches.remove();
  }
}
