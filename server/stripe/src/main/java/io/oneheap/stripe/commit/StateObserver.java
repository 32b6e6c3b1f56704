package io.oneheap.stripe.commit;

import io.oneheap.protocol.Input;
import io.oneheap.protocol.Partitions;
import io.oneheap.protocol.ReadSet;
import io.oneheap.store.ObjectStore;
import io.oneheap.stripe.log.Records;
import it.unimi.dsi.fastutil.longs.LongList;

/** Hears what each record did to the {@link SavedState}, once it has done it. */
public interface StateObserver {
  /** A hint that these objects will change next. */
  void foresee(LongList ids);

  /** Unlike the others, this comes before the store changes. */
  void beforeChanges(Input changes, long stamp);

  /** A batch has its result, or a part is refused. */
  void resultSaved(Records.Batch batch, ObjectStore.Outcome outcome);

  /** {@code changes} are those of the batch, with its additions worked out if it took effect. */
  void speculationSaved(
      Records.Batch batch,
      ReadSet reads,
      Input changes,
      ObjectStore.Outcome outcome,
      boolean isPart);

  void prepared(PreparedPart part);

  void decided(PreparedPart part, long stamp, ObjectStore.Outcome outcome);

  /** Follows {@link #decided}, and the answers to any calls that the part had claimed. */
  void afterOutcome();

  void expired(Incarnation incarnation);

  void tokenEra(long name);

  void freed(LongList ids);

  /** The stripe has given partitions away, or has gained these. */
  void handedOver(Partitions gained);

  void answered(long caller, long number, Input parcel);
}
