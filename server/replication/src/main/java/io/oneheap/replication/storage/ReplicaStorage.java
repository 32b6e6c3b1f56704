package io.oneheap.replication.storage;

import io.oneheap.replication.base.DiskQueue;
import io.oneheap.replication.base.RecentWarnings;
import io.oneheap.replication.base.ReplicaContext;
import io.oneheap.replication.base.ReplicaSettings;
import io.oneheap.replication.base.Timing;
import io.oneheap.replication.block.FileNames;
import io.oneheap.replication.block.Point;
import io.oneheap.replication.disk.Directory;
import io.oneheap.replication.disk.Disk;
import io.oneheap.replication.log.Log;
import io.oneheap.replication.snapshot.Checkpoint;
import io.oneheap.replication.snapshot.SnapshotDraft;
import io.oneheap.replication.snapshot.Snapshots;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * One server's durable state, and the upkeep that every role shares: applying the saved log, taking
 * snapshots and cutting the log. Invariant: {@code log.start <= snapshot <= saved <= log.end}, and
 * only what is both saved and forced here is applied.
 */
public final class ReplicaStorage {
  /** A server that needs longer to apply its log is not ready to take over. */
  public static final long READY_NANOS = 1_000_000_000;

  private static final long UPKEEP_NANOS = 1_000_000_000;

  /** On a slow disk, notes of the log's extent come less often, and so take a tenth of its time. */
  private static final int WRITES_PER_NOTE = 10;

  private static final long LONGEST_NOTE_GAP_NANOS = 10 * UPKEEP_NANOS;

  private final IdentityWriter identity;
  private final Log log;
  private final Snapshots snapshots;
  private final ReplayCost replayCost;
  private final Applier applier;
  private final Backlog backlog = new Backlog();
  private final Holds holds;
  private final LogClaims claims;
  private final ReplicaContext context;
  private final ReplicaSettings settings;
  private final DiskQueue disk;

  /** Why the files on disk are unusable. They stay until an active can replace them. */
  private @Nullable String leftovers;

  private final long savedBeyond;
  private boolean lostLog;
  private long nextNoteNanos;
  private boolean clearing;
  private long saved;
  private long keepFrom;
  private @Nullable Checkpoint checkpoint;
  private @Nullable Checkpoint forBackup;
  private @Nullable SnapshotDraft fetched;
  private long nextCheckpointNanos;
  private double checkpointSlack;
  private boolean mending;
  private long freeBytes;
  private boolean measureFailed;
  private long nextMeasureNanos;

  public ReplicaStorage(ReplicaContext context, DirectoryContents contents, long freeBytes) {
    this.context = context;
    this.settings = context.settings();
    this.disk = new DiskQueue(context.disk(), context.timing(), context.warnings());
    this.identity = new IdentityWriter(disk, contents.identity(), context.servers().size());
    this.log =
        new Log(
            disk,
            context.timing(),
            settings,
            contents.segments(),
            contents.history(),
            contents.snapshot().point().position());
    this.snapshots = new Snapshots(disk, settings, contents.snapshot());
    this.replayCost = new ReplayCost(settings);
    this.applier = new Applier(context.machine(), log, snapshots, replayCost, settings);
    this.holds = new Holds(context.timing());
    this.claims = new LogClaims(context.timing());
    this.leftovers = contents.damage();
    this.saved = contents.saved();
    this.freeBytes = freeBytes;
    this.checkpointSlack = drawSlack();
    identity.setView(Math.max(identity.view(), log.history().end().view()));
    this.savedBeyond = contents.savedBeyond();
    this.lostLog = leftovers == null && contents.hasLostLog();
    if (leftovers != null || lostLog) {
      identity.setTrust(DiskTrust.PARTIAL);
      identity.setLog(LogExtent.NONE);
    }
  }

  public IdentityWriter identity() {
    return identity;
  }

  public Log log() {
    return log;
  }

  public Snapshots snapshots() {
    return snapshots;
  }

  public Applier applier() {
    return applier;
  }

  public Backlog backlog() {
    return backlog;
  }

  /** Returns whether all of its log would be applied within {@link #READY_NANOS}. */
  public boolean couldApplyAllSoon() {
    return backlog.nanosUntil(log.end()) <= READY_NANOS;
  }

  public LogClaims claims() {
    return claims;
  }

  /** Returns how much of this server's log it knows to be saved. */
  public long saved() {
    return saved;
  }

  public void noteSaved(long position) {
    saved = Math.max(saved, Math.min(position, log.end()));
  }

  /**
   * Returns whether a log that ends here may lead. It may not if blocks beyond the end of this
   * server's log show that more was saved. After a torn write another server has that much, and
   * after damage perhaps none has.
   */
  public boolean mayLead(Point end) {
    if (end.position() < savedBeyond) {
      context
          .warnings()
          .report(
              "short",
              ("This server's log is damaged at position %d, and shows that more was saved than any"
                      + " candidate holds. If that lasts, restore a disk, or restart from the best"
                      + " survivor.")
                  .formatted(log.end()));
    }
    return end.position() >= savedBeyond;
  }

  /** Returns where the mirror that is furthest behind needs the log from. */
  public long keepFrom() {
    return keepFrom;
  }

  public void setKeepFrom(long position) {
    keepFrom = position;
  }

  /** Returns 0 while the directory is unusable. */
  public long freeBytes() {
    return measureFailed ? 0 : freeBytes;
  }

  public boolean isLow() {
    return freeBytes < settings.lowDiskBytes();
  }

  /** Returns how much log before the latest snapshot is kept for a mirror that needs it. */
  public long lagBytes() {
    long roomy = Math.max(settings.lagBytes(), 2 * snapshots.latest().bytes());
    return Math.max(checkpointBytes(), isLow() ? 0 : roomy);
  }

  /**
   * Returns whether the log may be appended to: it is a heap's, and no snapshot is replacing it.
   */
  private boolean isUsable() {
    return identity.heap() != 0
        && leftovers == null
        && (fetched == null || !fetched.isCommitting());
  }

  /** Returns whether it is usable and its snapshot has been read, so is known to be intact. */
  public boolean isLoaded() {
    return isUsable() && !applier.needsSnapshot();
  }

  /** Works towards following an active of {@code heap}, and returns whether all is ready. */
  public boolean prepareToFollow(long heap) {
    if (leftovers == null) {
      identity.setHeap(heap);
    } else if (!clearing && identity.isForced()) {
      clearing = true;
      clearLeftovers();
    }
    // Waiting for the log bounds what a stuck disk holds in memory, however often it reconnects.
    return isUsable() && identity.isForced() && log.forced() == log.end();
  }

  // The tasks of the storage that found the damage may still be queued, in any lane.
  private void clearLeftovers() {
    DiskQueue.Change deleteAll =
        directory -> {
          for (String file : directory.list().keySet()) {
            if (DirectoryContents.isData(file) || FileNames.isDraft(file)) {
              directory.delete(file);
            }
          }
          directory.forceNames();
        };
    Runnable delete = () -> disk.insist(Disk.Lane.LOG, deleteAll, () -> leftovers = null);
    Runnable drain = () -> disk.insist(Disk.Lane.SNAPSHOTS, directory -> {}, delete);
    disk.insist(Disk.Lane.SEGMENTS, directory -> {}, drain);
  }

  /** Begins a snapshot from the active, which replaces the log once it is complete. */
  public SnapshotDraft fetch(Point point) {
    fetched =
        snapshots.draft(
            point,
            () -> {
              log.restartAt(point);
              saved = point.position();
            });
    return fetched;
  }

  /** Replaces damaged files, which hold only what is applied, with a new snapshot. */
  public void mend() {
    context.warnings().report("damage", "A damaged file is being replaced with a new snapshot.");
    mending = true;
  }

  /** Stops applying at a position between two blocks, or at once if that is past. */
  public Holds.Hold hold(long position) {
    return holds.add(Math.max(position, applier.applied().position()));
  }

  /** Returns whether a backup's snapshot must wait: for another's, or for room on the disk. */
  public boolean isBusyWithSnapshots() {
    return (checkpoint != null && checkpoint == forBackup) || snapshots.isCrowded() || !isLoaded();
  }

  /** Begins a snapshot of what is applied now, in place of any that is under way. */
  public Checkpoint checkpointForBackup(Runnable committed) {
    if (checkpoint != null) {
      checkpoint.abandon();
    }
    forBackup = beginCheckpoint(committed);
    return forBackup;
  }

  /** It is void once this storage is not in use, or its log is cut back or replaced. */
  public FileWipe wipe(BooleanSupplier isInUse) {
    long drops = log.drops();
    BooleanSupplier stands = () -> isInUse.getAsBoolean() && log.drops() == drops;
    return new FileWipe(this, stands, disk, context.timing());
  }

  public void tick(boolean leading) {
    holds.tick(leading);
    claims.tick();
    disk.tick();
    Timing timing = context.timing();
    if (timing.nowNanos() >= nextMeasureNanos) {
      nextMeasureNanos = Long.MAX_VALUE;
      Runnable again = () -> nextMeasureNanos = timing.nowNanos() + UPKEEP_NANOS;
      disk.submit(
          Disk.Lane.SEGMENTS,
          Directory::freeBytes,
          bytes -> {
            freeBytes = bytes;
            measureFailed = false;
            again.run();
          },
          () -> {
            measureFailed = true;
            again.run();
          });
    }
    RecentWarnings warnings = context.warnings();
    if (isLow()) {
      warnings.report("space", "The disk has only " + (freeBytes >> 20) + " MiB free.");
    }
    if (log.stalledNanos() > 2 * settings.silenceNanos()) {
      warnings.report("stall", "The log cannot be forced: the disk is full, stuck or broken.");
    }
    if (leftovers != null) {
      warnings.report("damage", "This server must fetch the heap again, since " + leftovers + ".");
    }
    lostLog &= identity.trust() == DiskTrust.PARTIAL;
    if (lostLog) {
      warnings.report(
          "damage", "This server's log files are missing or damaged, so it must catch up first.");
    }
  }

  public void apply() {
    if (checkpoint != null && applier.needsSnapshot()) {
      checkpoint.abandon();
      checkpoint = null;
    }
    long limit = Math.min(saved, log.forced());
    boolean isReplaying = !applier.needsSnapshot();
    long from = applier.readPosition();
    applier.applyUpTo(limit, holds.first());
    long to = applier.readPosition();
    boolean leftSome = isReplaying && to < limit && applier.applied().position() < holds.first();
    backlog.passed(context.timing().clockNanos(), from, to, leftSome);
  }

  /** Starts the disk's next writes. */
  public void flush() {
    noteExtent();
    identity.flush();
    if (identity.heap() != 0 && leftovers == null) {
      long snapshot = snapshots.position();
      long needed = Math.min(keepFrom, claims.first());
      log.cut(Math.min(snapshot, Math.max(needed, snapshot - lagBytes())));
      long spareBytes = isLow() ? settings.segmentBytes() : 2 * checkpointBytes();
      log.flush(Math.min(keepFrom, applier.applied().position()), spareBytes);
    }
  }

  /** Notes each new file at once, and what is saved every second. Each note delays a log write. */
  private void noteExtent() {
    long noted = identity.log().saved();
    if (context.timing().nowNanos() >= nextNoteNanos) {
      long gapNanos = Math.min(WRITES_PER_NOTE * log.lastWriteNanos(), LONGEST_NOTE_GAP_NANOS);
      nextNoteNanos = context.timing().nowNanos() + Math.max(UPKEEP_NANOS, gapNanos);
      noted = Math.max(noted, saved);
    }
    identity.setLog(new LogExtent(log.filesEnd(), Math.min(noted, log.forced())));
  }

  /**
   * Takes a snapshot's next chunks, or begins one if it is due.
   *
   * @param pauses whether it should stand still, unless something waits for it
   */
  public void advanceCheckpoint(boolean pauses) {
    Timing timing = context.timing();
    if (checkpoint != null) {
      boolean isAwaited = checkpoint == forBackup || mending || isLow();
      boolean isUrgent =
          isAwaited
              || replayCost.isSnapshotLate(checkpoint.writtenBytes(), snapshots.latest().bytes());
      if ((isAwaited || !pauses) && !checkpoint.advance(applier.applied().position(), isUrgent)) {
        checkpoint = null;
        checkpointSlack = drawSlack();
      }
      return;
    }
    if ((isCheckpointDue() || mending)
        && timing.nowNanos() >= nextCheckpointNanos
        && !applier.needsSnapshot()
        && !snapshots.isCrowded()) {
      beginCheckpoint(() -> {});
    }
  }

  // One that began during a replay would slow it, and have to keep most objects' old versions.
  // But a replay that is barely faster than the load may never end, and its log must be cut.
  private boolean isCheckpointDue() {
    long logBytes = applier.applied().position() - snapshots.position();
    if (!applier.hasCaughtUp()) {
      return logBytes > checkpointBytes() + lagBytes();
    }
    return logBytes > checkpointSlack * checkpointBytes()
        || replayCost.callsForSnapshot(checkpointSlack);
  }

  private Checkpoint beginCheckpoint(Runnable committed) {
    Runnable shortenReplay = replayCost.snapshotBegun();
    Timing timing = context.timing();
    Point point = applier.applied();
    nextCheckpointNanos = timing.nowNanos() + UPKEEP_NANOS; // Stands only if this one fails.
    SnapshotDraft draft =
        snapshots.draft(
            point,
            () -> {
              shortenReplay.run();
              checkpointed();
              committed.run();
            });
    checkpoint = new Checkpoint(timing, settings, point, context.machine().snapshot(), draft);
    return checkpoint;
  }

  public void close() {
    if (checkpoint != null) {
      checkpoint.abandon();
    }
    disk.close();
  }

  private void checkpointed() {
    nextCheckpointNanos = 0;
    if (mending) {
      mending = false;
      log.cut(snapshots.position());
    }
  }

  // Snapshots thus write no more than the log does, unless a replay would take too long.
  private long checkpointBytes() {
    return Math.max(settings.snapshotAfterBytes(), snapshots.latest().bytes());
  }

  // Keeps the three servers from all taking their snapshots at once.
  private double drawSlack() {
    return 1 + context.random().nextDouble() / 4;
  }
}
