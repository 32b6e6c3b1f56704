package io.oneheap.stripe.commit;

import io.oneheap.protocol.Changes;
import io.oneheap.protocol.Ids;
import io.oneheap.protocol.Input;
import io.oneheap.protocol.Limits;
import io.oneheap.protocol.Premises;
import io.oneheap.store.ObjectStore;
import io.oneheap.stripe.log.Records;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.List;

/**
 * Proves ahead of their save that some batches will be accepted, so that no node is shown one that
 * is then refused. It rules out each of {@link SavedState}'s refusals, and errs only towards doubt.
 * It runs at the back.
 */
public final class SureBatches implements Changes.Visitor {
  /** An object that starts below this, and gains less than that twice, stays within the limit. */
  private static final int SAFE_BYTES = Limits.OBJECT_BYTES / 4;

  private static final int MAX_INSERTED = SAFE_BYTES / Long.BYTES / UnsavedBatches.MAX_BATCHES;

  private final SavedState saved;
  private final ObjectStore store;

  /** The stamp of each object's last unsaved change by another node, or 0 if only by this one. */
  private final Long2LongMap changedElsewhere = new Long2LongOpenHashMap();

  private final LongSet created = new LongOpenHashSet();
  private boolean isSure = true;

  // Of the batch that is being read.
  private long object;
  private long highestSlot;
  private long paddedSlots;
  private long insertedSlots;

  private SureBatches(SavedState saved) {
    this.saved = saved;
    this.store = saved.store();
  }

  /**
   * Judges a node's batches in a {@linkplain UnsavedBatches#chainOf chain}, none of which is
   * applied yet. The others there have passed this test before.
   */
  public static boolean are(List<UnsavedBatches.Entry> chain, long incarnation, SavedState saved) {
    SureBatches proof = new SureBatches(saved);
    Incarnation sender = saved.roster().live(incarnation);
    for (int i = 0; proof.isSure && i < chain.size(); i++) {
      proof.add(chain.get(i), sender);
    }
    return proof.isSure;
  }

  private void add(UnsavedBatches.Entry entry, Incarnation sender) {
    Records.Batch batch = entry.batch();
    paddedSlots = 0;
    insertedSlots = 0;
    Changes.reread(batch.changes(), this);
    if (batch.incarnation() != sender.id) {
      entry.ids.forEach((long id) -> changedElsewhere.put(id, batch.stamp()));
      return;
    }
    entry.ids.forEach((long id) -> changedElsewhere.putIfAbsent(id, 0L));
    ObjectStore.forEachMention(batch.changes(), id -> isSure &= willBeThere(id));
    isSure &=
        paddedSlots <= SAFE_BYTES / Long.BYTES
            && insertedSlots <= MAX_INSERTED
            && !sender.hasRefusedAny(batch.premises().dependencies());
    for (Premises.Base base : batch.premises().bases()) {
      isSure &= isLatest(base, batch, sender);
    }
  }

  private boolean isLatest(Premises.Base base, Records.Batch batch, Incarnation sender) {
    return changedElsewhere.get(base.id()) <= base.stamp()
        && sender.trail.willKnowOf(
            base, store.savedStamp(base.id(), false), sender.lastBatch() - batch.confirmed());
  }

  private boolean willBeThere(long id) {
    return !store.verdict().condemns(id)
        && (!Ids.isMortal(id)
            || store.stamp(id) != 0
            || created.contains(id)
            || !saved.partitions().owns(id));
  }

  @Override
  public void begin(long id) {
    object = id;
    highestSlot = 0;
    isSure &= store.bodyBytes(id) < SAFE_BYTES;
  }

  /** A creation that is carried twice is not the object's first image for sure. */
  @Override
  public void create(int type, int hash, Input body) {
    isSure &= store.savedStamp(object, false) == 0 && !changedElsewhere.containsKey(object);
    created.add(object);
  }

  @Override
  public void set(int slot, Input value) {
    highestSlot = Math.max(highestSlot, slot);
  }

  @Override
  public void splice(int index, int removed, int inserted) {
    insertedSlots += inserted;
  }

  /** The stripe would pass over the steps of an object that does not exist. */
  @Override
  public void end() {
    paddedSlots += highestSlot;
    isSure &= Ids.isBucket(object) || store.stamp(object) != 0 || created.contains(object);
  }
}
