package io.oneheap.store.batch;

import io.oneheap.protocol.Changes;
import io.oneheap.protocol.Input;
import io.oneheap.protocol.Limits;
import io.oneheap.protocol.MalformedException;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.Arrays;

/** Checks what can be known of a batch without a store. */
public final class BatchCheck implements Changes.Visitor {
  private final LongList ids;

  private BatchCheck(LongList ids) {
    this.ids = ids;
  }

  public static void addChanged(Input changes, LongList to) {
    Changes.reread(changes, new BatchCheck(to));
  }

  public static LongArrayList check(Input changes) {
    if (changes.remaining() > Limits.BATCH_BYTES) {
      throw new MalformedException("a batch is longer than " + Limits.BATCH_BYTES + " bytes");
    }
    LongArrayList changed = new LongArrayList(4);
    Changes.read(changes.duplicate(), new BatchCheck(changed));
    long[] ids = changed.elements();
    Arrays.sort(ids, 0, changed.size());
    for (int i = 1; i < changed.size(); i++) {
      if (ids[i] == ids[i - 1]) {
        throw new MalformedException("a batch names object " + ids[i] + " twice");
      }
    }
    return changed;
  }

  @Override
  public void begin(long id) {
    ids.add(id);
  }

  @Override
  public void create(int type, int hash, Input body) {}

  @Override
  public void set(int slot, Input value) {}

  @Override
  public void splice(int index, int removed, int inserted) {}

  @Override
  public void end() {}
}
