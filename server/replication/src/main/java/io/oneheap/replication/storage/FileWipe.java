package io.oneheap.replication.storage;

import io.oneheap.replication.base.DiskQueue;
import io.oneheap.replication.base.Timing;
import io.oneheap.replication.disk.Directory;
import io.oneheap.replication.disk.Disk;
import io.oneheap.replication.log.Log;
import io.oneheap.replication.log.SegmentMap;
import io.oneheap.replication.snapshot.Checkpoint;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Leaves nothing in a server's files but a new snapshot and the log that follows it. Log files are
 * used again, so old blocks also lie beyond the log's end. It goes on only while it is asked to,
 * and may be dropped at any stage.
 */
public final class FileWipe {
  /** The log's next write waits for one piece of zeros at most. */
  private static final int PIECE_BYTES = 256 << 10;

  /** What it does next, in this order. */
  public enum Stage {
    SNAPSHOT,
    /** Waits until no mirror needs an older snapshot, or the log before the new one. */
    MIRRORS,
    /** The same for the backups that follow the log. */
    FOLLOWERS,
    BEFORE_START,
    SPARE_FILES,
    BEYOND_END,
    /** The zeros passed over what the log was about to write. */
    LOG_WRITES,
    DELETIONS,
    DONE
  }

  private final ReplicaStorage storage;
  private final BooleanSupplier stands;
  private final Log log;
  private final DiskQueue disk;
  private final Timing timing;
  private final long startNanos;
  private final Queue<Stage> stagesLeft = new ArrayDeque<>(List.of(Stage.values()));
  private Stage stage = stagesLeft.remove();
  private @Nullable Checkpoint checkpoint;
  private boolean awaitsDisk;
  private long snapshotAt;
  private long zeroedTo;
  private long filesEnd;
  private long logEnd;

  FileWipe(ReplicaStorage storage, BooleanSupplier stands, DiskQueue disk, Timing timing) {
    this.storage = storage;
    this.stands = stands;
    this.log = storage.log();
    this.disk = disk;
    this.timing = timing;
    this.startNanos = timing.nowNanos();
  }

  /** Returns whether the server has dropped some of its log since, so that it must begin again. */
  public boolean isVoid() {
    return !stands.getAsBoolean();
  }

  public long ageNanos() {
    return timing.since(startNanos);
  }

  /** Takes a step if it can, and returns the stage that it is then in. */
  public Stage advance() {
    if (!awaitsDisk && step()) {
      stage = stagesLeft.remove();
    }
    return stage;
  }

  /** Returns whether the stage has ended. */
  private boolean step() {
    return switch (stage) {
      case SNAPSHOT -> takeSnapshot();
      case MIRRORS -> storage.keepFrom() >= snapshotAt && !storage.snapshots().isCrowded();
      case FOLLOWERS -> Math.min(storage.claims().first(), storage.keepFrom()) >= snapshotAt;
      case BEFORE_START -> zeroBeforeStart();
      case SPARE_FILES -> {
        filesEnd = log.filesEnd();
        yield log.dropSpareFiles();
      }
      case BEYOND_END -> {
        logEnd = log.end();
        yield zeroPiece(logEnd, filesEnd);
      }
      case LOG_WRITES -> log.forced() >= logEnd;
      case DELETIONS -> {
        change(Disk.Lane.SNAPSHOTS, Directory::forceNames, () -> stage = Stage.DONE);
        yield false;
      }
      case DONE -> false;
    };
  }

  private boolean takeSnapshot() {
    if ((checkpoint == null || checkpoint.isAbandoned()) && !storage.isBusyWithSnapshots()) {
      long position = storage.applier().applied().position();
      checkpoint = storage.checkpointForBackup(() -> snapshotAt = position);
    }
    return snapshotAt > 0;
  }

  private boolean zeroBeforeStart() {
    log.cut(snapshotAt);
    SegmentMap files = log.files();
    return files.list().isEmpty() || zeroPiece(files.list().get(0).start(), snapshotAt);
  }

  /**
   * Returns whether none is left. The log's own writes share the lane, so any that is made after
   * this call lands after the zeros. For that reason a piece that fails is worked out afresh.
   */
  private boolean zeroPiece(long start, long end) {
    long from = Math.max(zeroedTo, start);
    long to = Math.min(end, from + PIECE_BYTES);
    SegmentMap files = log.files();
    if (from < to) {
      change(
          Disk.Lane.LOG,
          directory -> files.writeAndForce(directory, from, ByteBuffer.allocate((int) (to - from))),
          () -> zeroedTo = to);
    }
    return from >= to;
  }

  private void change(Disk.Lane lane, DiskQueue.Change change, Runnable done) {
    awaitsDisk = true;
    disk.change(
        lane,
        change,
        () -> {
          awaitsDisk = false;
          done.run();
        },
        () -> awaitsDisk = false);
  }
}
