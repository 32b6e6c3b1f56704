package io.oneheap.replication.storage;

import io.oneheap.protocol.Input;
import io.oneheap.replication.base.ReplicaSettings;
import io.oneheap.replication.base.StateMachine;
import io.oneheap.replication.block.Block;
import io.oneheap.replication.block.BlockReader;
import io.oneheap.replication.block.Point;
import io.oneheap.replication.block.RecordReader;
import io.oneheap.replication.log.Log;
import io.oneheap.replication.snapshot.Snapshots;
import org.jspecify.annotations.Nullable;

/**
 * Brings the state machine up to the saved log, first from the latest snapshot if that is ahead. It
 * does a bounded amount in each pass, so that heartbeats go on during a long replay.
 */
public final class Applier {
  private static final int BLOCKS_PER_PASS = 4;

  /** About a millisecond's worth of small records. */
  private static final int MAX_PASS_BYTES = 64 << 10;

  private final StateMachine machine;
  private final Log log;
  private final Snapshots snapshots;
  private final ReplayCost cost;
  private final long passBytes;
  private Snapshots.@Nullable Reading restoring;
  private RecordReader records;
  private BlockReader reader;
  private Point applied = Point.ORIGIN;
  private long extraWorkBytes;
  private boolean behind;
  private boolean hasCaughtUp;

  Applier(
      StateMachine machine,
      Log log,
      Snapshots snapshots,
      ReplayCost cost,
      ReplicaSettings settings) {
    this.machine = machine;
    this.log = log;
    this.snapshots = snapshots;
    this.cost = cost;
    this.passBytes = Math.min(BLOCKS_PER_PASS * settings.blockBytes(), MAX_PASS_BYTES);
    this.records = new RecordReader(machine::foresee, this::apply);
    this.reader = log.reader(0);
    this.extraWorkBytes = machine.extraWorkBytes();
  }

  /** Returns the point that the state is as of. It is never within a record. */
  public Point applied() {
    return applied;
  }

  /** Returns whether the state is unusable until a snapshot has been restored. */
  public boolean needsSnapshot() {
    return snapshots.position() > applied.position();
  }

  public boolean hasRead(long position) {
    return !needsSnapshot() && reader.position() >= position;
  }

  long readPosition() {
    return reader.position();
  }

  /** Returns whether the last pass ran out of time, rather than of blocks. */
  public boolean isBehind() {
    return behind;
  }

  /** Returns whether it has run out of saved log at some time since it last loaded a snapshot. */
  boolean hasCaughtUp() {
    return hasCaughtUp;
  }

  public long restoredBytes() {
    return restoring == null ? 0 : restoring.doneBytes();
  }

  /** Returns what could not be read, if anything. */
  public @Nullable String damage() {
    if (needsSnapshot()) {
      return restoring != null && restoring.isDamaged()
          ? "the file \"" + restoring.file().name() + "\" is damaged"
          : null;
    }
    return reader.isDamaged() ? "the log is damaged at position " + reader.position() : null;
  }

  /** Applies the log up to {@code limit}, but no further once it has reached {@code stop}. */
  void applyUpTo(long limit, long stop) {
    behind = false;
    if (needsSnapshot()) {
      restore();
    }
    countExtraWork(); // The state machine may have done some since the last pass.
    long passEnd = reader.position() + passBytes;
    while (!needsSnapshot() && reader.position() < passEnd) {
      Block block = applied.position() < stop ? log.poll(reader, limit) : null;
      if (block == null) {
        hasCaughtUp |= reader.position() >= limit;
        return;
      }
      records.read(block);
      passEnd -= countExtraWork();
      if (block.kind() != Block.PART) {
        applied = new Point(block.view(), block.end());
      }
    }
    behind = !needsSnapshot();
  }

  /** Returns the extra work since the last call. */
  private long countExtraWork() {
    long bytes = machine.extraWorkBytes() - extraWorkBytes;
    extraWorkBytes += bytes;
    cost.worked(bytes);
    return bytes;
  }

  private void apply(long position, Input record) {
    cost.applied(record.remaining());
    machine.apply(position, record);
  }

  private void restore() {
    Snapshots.Reading reading =
        restoring != null && restoring.file().equals(snapshots.latest()) ? restoring : begin();
    for (Block block = reading.poll(); block != null; block = reading.poll()) {
      records.read(block);
    }
    if (reading.doneBytes() == reading.file().bytes()) {
      applied = reading.file().point();
      records = new RecordReader(machine::foresee, this::apply);
      reader = log.reader(applied.position());
      reading.close();
      restoring = null;
      cost.snapshotLoaded();
      machine.restored();
    }
  }

  private Snapshots.Reading begin() {
    if (restoring != null) {
      restoring.close();
    }
    applied = Point.ORIGIN;
    hasCaughtUp = false;
    records = new RecordReader(chunks -> {}, (position, chunk) -> machine.restore(chunk));
    machine.reset();
    restoring = snapshots.read();
    return restoring;
  }
}
