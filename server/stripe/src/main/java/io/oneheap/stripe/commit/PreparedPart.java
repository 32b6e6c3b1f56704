package io.oneheap.stripe.commit;

import io.oneheap.protocol.Answers;
import io.oneheap.protocol.Ids;
import io.oneheap.protocol.Input;
import io.oneheap.protocol.Output;
import io.oneheap.protocol.Part;
import io.oneheap.store.ObjectStore;
import io.oneheap.store.garbage.Marking;
import io.oneheap.store.index.MapIndex;
import io.oneheap.stripe.log.PartId;
import io.oneheap.stripe.log.Records;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import org.jspecify.annotations.Nullable;

/** A part that has passed every check and is saved, and that awaits its outcome. */
public final class PreparedPart {
  public final PartId id;
  public final Part part;

  /** Its changes. The stamp is the stripe's vote. */
  public final Records.Batch batch;

  /** The objects that it changes. */
  public final LongList ids = new LongArrayList(4);

  final long growthBytes;

  /** The stamp of its commit, if this server has logged one, or 0. See {@link ComingCommits}. */
  long loggedCommit;

  private @Nullable LongSet maps;

  PreparedPart(Records.Batch batch, Part part, long growthBytes) {
    this.id = PartId.of(batch);
    this.part = part;
    this.batch = batch.copy();
    this.growthBytes = growthBytes;
    ObjectStore.addChanged(batch.changes(), ids);
  }

  public long vote() {
    return batch.stamp();
  }

  /** Returns whether an incarnation is its writer, or one of the callers that it was made for. */
  public boolean involves(long incarnation) {
    return id.incarnation() == incarnation || part.callers().contains(incarnation);
  }

  /** Marks what will be live if it commits, though nothing in the store may refer to that yet. */
  public void keepIn(Marking marking) {
    marking.keepMentioned(batch.changes());
    keepAnswersIn(marking);
    // Later batches may have put entries in a map that it creates.
    ids.longStream().filter(Ids::isMortal).forEach(marking::keepBucketsOf);
  }

  /** A run's answer may hold the only reference to an object that another stripe has decided. */
  void keepAnswersIn(Marking marking) {
    if (Answers.isRun(batch.changes())) {
      Answers.read(
          batch.changes(), (caller, number, parcel) -> Answers.checkParcel(parcel, marking::keep));
    }
  }

  /** Returns whether it may add, change or remove an entry of a map. */
  public boolean mayChange(long map, ObjectStore store) {
    if (maps == null) {
      maps = mapsIn(store);
    }
    return maps.contains(map);
  }

  /** An entry names its map. So that is in the bucket already, or the changes put it there. */
  private LongSet mapsIn(ObjectStore store) {
    LongSet found = new LongOpenHashSet(0);
    long[] buckets = ids.longStream().filter(Ids::isBucket).toArray();
    for (long bucket : buckets) {
      found.addAll(MapIndex.mapsOf(store.read(bucket).body()));
    }
    if (buckets.length > 0) {
      ObjectStore.forEachMention(batch.changes(), found::add);
    }
    return found;
  }

  void write(Output out) {
    Output head = batch.writeHead(new Output());
    part.write(out)
        .writeVar(growthBytes)
        .writeVar((long) head.size() + batch.changes().remaining());
    out.writeBytes(head.toInput()).writeBytes(batch.changes());
  }

  static PreparedPart read(Input in) {
    Part part = Part.read(in);
    long growthBytes = in.readVar();
    return new PreparedPart(Records.Batch.read(in.readSized()), part, growthBytes);
  }
}
