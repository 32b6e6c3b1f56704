package io.oneheap.stripe.commit;

import io.oneheap.protocol.Input;
import io.oneheap.protocol.Output;
import io.oneheap.protocol.Premises.Base;
import io.oneheap.protocol.ReadSet;
import io.oneheap.protocol.message.ToNode;
import io.oneheap.store.ObjectStore;
import io.oneheap.stripe.log.Records;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * What is saved about an incarnation's unconfirmed batches, to tell its own changes from those of
 * others. A node builds on its own batches before it knows their stamps, and checks them against
 * one another itself.
 */
final class UnconfirmedBatches {
  /** Another node's change that one of these batches has since covered with its own stamp. */
  private record Covered(long stamp, long byBatch) {}

  /** The stamps of the unconfirmed batches, oldest first. */
  private final LongArrayList stamps = new LongArrayList();

  /** By object, in the order of {@link Covered#byBatch}. Empty unless nodes share an object. */
  private final Long2ObjectLinkedOpenHashMap<Covered> covered =
      new Long2ObjectLinkedOpenHashMap<>(0);

  private long lastConfirmed;

  /**
   * Adds the next batch, and returns whether it overwrites only what its writer saw.
   *
   * @param skipsDoubted whether the bases of doubted objects go unchecked
   */
  boolean add(Records.Batch batch, ObjectStore store, boolean skipsDoubted) {
    forgetThrough(batch.confirmed(), batch.number());
    List<Base> bases = batch.premises().bases();
    List<Base> behind = null;
    for (int i = 0; i < bases.size(); i++) {
      Base base = bases.get(i);
      long othersStamp = lastChangeByOthers(base.id(), store.savedStamp(base.id(), skipsDoubted));
      if (othersStamp > base.stamp()) {
        behind = behind == null ? new ArrayList<>() : behind;
        behind.add(base);
        covered.putAndMoveToLast(base.id(), new Covered(othersStamp, batch.number()));
      }
    }
    stamps.add(batch.stamp());
    return behind == null || store.stillHas(batch.changes(), behind);
  }

  /** Follows a speculation. Its node has checked nothing against the slots that it lists. */
  void disown(Records.Batch batch, ReadSet reads) {
    for (ReadSet.Entry entry : reads.entries()) {
      if (entry.isWritten()) {
        covered.putAndMoveToLast(entry.id(), new Covered(batch.stamp(), batch.number()));
      }
    }
  }

  /**
   * Returns whether a later batch will pass {@link #add} by its stamps, if no other node changes an
   * object before it.
   *
   * @param stamp the object's now
   * @param unconfirmed how many of the batches so far it leaves unconfirmed
   */
  boolean willKnowOf(Base base, long stamp, long unconfirmed) {
    int first = (int) Math.max(0, stamps.size() - unconfirmed);
    return stamp <= base.stamp()
        || (first < stamps.size()
            && stamp >= stamps.getLong(first)
            && lastChangeByOthers(base.id(), stamp) <= base.stamp());
  }

  private long lastChangeByOthers(long id, long stamp) {
    if (stamps.isEmpty()
        || stamp < stamps.getLong(0)
        || Arrays.binarySearch(stamps.elements(), 0, stamps.size(), stamp) < 0) {
      return stamp;
    }
    Covered beneath = covered.get(id);
    return beneath == null ? 0 : beneath.stamp();
  }

  /** A node that has a batch's result has also heard of every change before it. */
  private void forgetThrough(long confirmed, long next) {
    long unconfirmed = next - 1 - confirmed;
    if (stamps.size() > unconfirmed) {
      stamps.removeElements(0, (int) (stamps.size() - unconfirmed));
    }
    while (confirmed > lastConfirmed
        && !covered.isEmpty()
        && covered.get(covered.firstLongKey()).byBatch() <= confirmed) {
      covered.removeFirst();
    }
    lastConfirmed = confirmed;
  }

  /** An expired incarnation adds no more batches, but its node may yet ask about these. */
  void keepOnlyStamps() {
    stamps.trim();
    covered.clear();
    covered.trim();
  }

  void tellStamps(long lastBatch, ToNode node) {
    long number = lastBatch - stamps.size();
    for (long stamp : stamps) {
      node.counted(++number, stamp);
    }
  }

  void write(Output out) {
    out.writeVar(stamps.size());
    for (long stamp : stamps) {
      out.writeVar(stamp);
    }
    out.writeVar(covered.size());
    covered.forEach((id, by) -> out.writeVar(id).writeVar(by.stamp()).writeVar(by.byBatch()));
  }

  void restore(Input in) {
    for (int left = in.readCount(Integer.MAX_VALUE); left > 0; left--) {
      stamps.add(in.readVar());
    }
    for (int left = in.readCount(Integer.MAX_VALUE); left > 0; left--) {
      covered.put(in.readVar(), new Covered(in.readVar(), in.readVar()));
    }
  }
}
