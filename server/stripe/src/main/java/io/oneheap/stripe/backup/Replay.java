package io.oneheap.stripe.backup;

import io.oneheap.protocol.Ids;
import io.oneheap.protocol.Input;
import io.oneheap.protocol.Invariants;
import io.oneheap.protocol.MalformedException;
import io.oneheap.protocol.message.Progress;
import io.oneheap.protocol.net.StripeId;
import io.oneheap.replication.archive.Archive;
import io.oneheap.replication.archive.Moment;
import io.oneheap.replication.backup.BackupFile;
import io.oneheap.replication.backup.BackupWriter;
import io.oneheap.replication.block.RecordReader;
import io.oneheap.store.ObjectStore;
import io.oneheap.stripe.commit.LostNumbers;
import io.oneheap.stripe.commit.SavedState;
import io.oneheap.stripe.log.Records;
import io.oneheap.stripe.metrics.Counters;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.util.function.IntFunction;
import java.util.function.LongConsumer;
import java.util.function.LongPredicate;

/**
 * Turns one moment of an archive into an ordinary backup. It applies each stripe's log to its
 * snapshot as a server would, so it needs the memory of one stripe.
 */
public final class Replay {
  private static final long WORKING_BYTES = 64 << 20;

  private final SavedState state;
  private final Moment.Stripe stripe;
  private final long stamp;
  private boolean isPastCut;

  private Replay(SavedState state, Moment.Stripe stripe, long stamp) {
    this.state = state;
    this.stripe = stripe;
    this.stamp = stamp;
  }

  /** Writes the backup to an empty file. The exception's message is fit to show. */
  public static void write(
      Archive archive,
      Moment moment,
      IntFunction<ByteBuffer> memory,
      FileChannel out,
      BackupFile.Gauge gauge)
      throws IOException {
    LongConsumer progress = archive.progress(moment.stripes(), gauge);
    BackupWriter backup = new BackupWriter(out, moment.stripes().size());
    ObjectStore store = new ObjectStore(memory);
    try {
      for (Moment.Stripe stripe : moment.stripes()) {
        SavedState state = emptyState(store, stripe.id());
        Replay replay = new Replay(state, stripe, moment.stamp());
        RecordReader log = new RecordReader(next -> state.foresee(next, null), replay::apply);
        archive.read(stripe, state::restore, log::read, progress);
        replay.finish(moment.stripes().size());
        backup.add(stripe.end(), state.snapshot());
      }
    } catch (MalformedException | IllegalStateException e) {
      throw new IOException(archive.directory() + " cannot be read: " + e.getMessage(), e);
    }
    backup.finish(moment.heap(), moment.begun());
  }

  static SavedState emptyState(ObjectStore store, long stripeId) {
    store.clear();
    LongPredicate owns = id -> StripeId.ownsAtFirst(stripeId, Ids.partition(id));
    return new SavedState(store, owns, new Counters(), WORKING_BYTES);
  }

  private void apply(long position, Input record) {
    isPastCut =
        isPastCut
            || position > stripe.latest()
            || (position > stripe.earliest() && Records.stampOf(record) > stamp);
    // Another stripe may have forgotten a commit whose outcome this one saved after the cut.
    if (!isPastCut || (Records.isOutcome(record) && Records.stampOf(record) <= stamp)) {
      state.apply(record, null);
    }
  }

  private void finish(int stripes) {
    Invariants.check(state.lastStamp() <= stamp, "Records.stampOf knows every stamp");
    // What it has heard of the others' progress may lie beyond their cuts, and is no sign of loss.
    state.inUse(0);
    for (int other = 0; other < stripes; other++) {
      state.seen(other, Progress.NONE);
    }
    LostNumbers.skipIds(state, stripes);
  }
}
