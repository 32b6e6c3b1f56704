package io.oneheap.replication.role;

import io.oneheap.protocol.MalformedException;
import io.oneheap.replication.base.ReplicaContext;
import io.oneheap.replication.base.StampDates;
import io.oneheap.replication.base.Timing;
import io.oneheap.replication.block.Block;
import io.oneheap.replication.block.BlockReader;
import io.oneheap.replication.block.Point;
import io.oneheap.replication.link.Link;
import io.oneheap.replication.link.Message.AskHeld;
import io.oneheap.replication.link.Message.Dates;
import io.oneheap.replication.link.Message.Follow;
import io.oneheap.replication.link.Message.Progress;
import io.oneheap.replication.link.Message.Start;
import io.oneheap.replication.link.MessageCodec;
import io.oneheap.replication.log.Log;
import io.oneheap.replication.snapshot.Snapshots;
import io.oneheap.replication.storage.ReplicaStorage;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * The active's stream to one mirror: the log from where the two agree, after a snapshot if the log
 * no longer reaches back that far. It sends at most a window ahead of the mirror's disk.
 */
final class MirrorStream {
  /** A mirror that forces nothing for this many timeouts is disconnected. */
  private static final int STALL_TIMEOUTS = 10;

  /** A mirror that falls this many times the kept log behind is disconnected. */
  private static final int MAX_LAGS = 3;

  /** A mirror that owes an answer for this long may be holding up saves. */
  private static final long LATE_NANOS = 1_000_000;

  /** How long blocks gather for a mirror that no record is waiting for. */
  private static final long GATHER_NANOS = 5_000_000;

  /** Applying more at once would keep that mirror from stepping in for the other. */
  private static final int GATHER_BYTES = 32 << 10;

  private final ReplicaContext context;
  private final ReplicaStorage storage;
  private final Link link;
  private final long view;
  private Snapshots.@Nullable Reading snapshot;
  private @Nullable BlockReader reader;

  /** How far the mirror has forced whichever of the two it is being sent. */
  private long forced;

  private boolean good;

  /** How much it had been sent when it was last asked what it holds. */
  private long askedHeld;

  private long startNanos;
  private long progressNanos;

  /** How long its last force was awaited. */
  private long lastForceNanos;

  /** When it last had nothing to send, or sent. */
  private long sentNanos;

  /** When the mirror's open question for dates arrived. */
  private OptionalLong datesAskedNanos = OptionalLong.empty();

  /** How many samples there had been at the last answer. The first answer waits for none. */
  private long datesSent = -1;

  MirrorStream(ReplicaContext context, ReplicaStorage storage, Link link, long view) {
    this.context = context;
    this.storage = storage;
    this.link = link;
    this.view = view;
  }

  Link link() {
    return link;
  }

  boolean isFollowed() {
    return snapshot != null || reader != null;
  }

  /** Returns how much of the log the mirror counts as a copy of. */
  long copied() {
    return good ? forced : 0;
  }

  /** Returns where a mirror that follows needs the log from. */
  long needsFrom() {
    return snapshot != null ? snapshot.file().point().position() : forced;
  }

  /** Returns whether the active's own files failed this feed. */
  boolean hitDamage() {
    return (snapshot != null && snapshot.isDamaged()) || (reader != null && reader.isDamaged());
  }

  /** Returns whether that damage lies in what the state machine has yet to apply. */
  boolean hitUnappliedDamage() {
    return reader != null
        && reader.isDamaged()
        && reader.position() >= storage.applier().applied().position();
  }

  void start(Follow follow) {
    if (reader != null) {
      throw new MalformedException("it accepted one offer twice");
    }
    close();
    Log log = storage.log();
    Optional<Point> shared =
        log.history().lastShared(follow.ends()).filter(point -> point.position() >= log.start());
    progressNanos = context.timing().nowNanos();
    startNanos = progressNanos;
    if (shared.isPresent()) {
      forced = shared.get().position();
      reader = log.reader(forced);
      link.send(new Start(view, shared.get(), 0));
    } else if (storage.snapshots().position() > 0) {
      forced = 0;
      snapshot = storage.snapshots().read();
      link.send(new Start(view, snapshot.file().point(), snapshot.file().bytes()));
    } else {
      throw new MalformedException("its log has nothing in common with the active's");
    }
  }

  void advance(Progress progress) {
    if (!isFollowed() || progress.forced() < forced || progress.forced() > sent()) {
      throw new MalformedException("it confirmed what it was not sent");
    }
    if (progress.forced() > forced) {
      lastForceNanos = context.timing().since(progressNanos);
    }
    forced = progress.forced();
    good = progress.good() && reader != null;
    progressNanos = context.timing().nowNanos();
  }

  /** Returns how long the mirror takes over a force: the last one, or the one under way. */
  long forceNanos() {
    return Math.max(lastForceNanos, sent() > forced ? context.timing().since(progressNanos) : 0);
  }

  void askedForDates() {
    datesAskedNanos = OptionalLong.of(context.dates().nowNanos());
  }

  private void sendDates() {
    StampDates dates = context.dates();
    if (datesAskedNanos.isPresent() && dates.count() > datesSent) {
      link.send(new Dates(view, dates.answer(Math.max(0, datesSent), datesAskedNanos.getAsLong())));
      datesSent = dates.count();
      datesAskedNanos = OptionalLong.empty();
    }
  }

  private boolean isLate() {
    return hasOwedAnswerFor(LATE_NANOS);
  }

  boolean hasOwedAnswerFor(long nanos) {
    return sent() > forced && context.timing().since(progressNanos) >= nanos;
  }

  /** What gathers stays well within the window, beyond which a mirror is out of step. */
  private boolean mayGather(MirrorStream first) {
    long unsentBytes = storage.log().end() - sent();
    return first != this
        && good
        && unsentBytes > 0
        && unsentBytes < context.settings().windowBytes() / 4
        && context.timing().since(sentNanos)
            < (first.isLate() || unsentBytes > GATHER_BYTES ? LATE_NANOS : GATHER_NANOS);
  }

  /**
   * Only the {@code first} stream asks about an awaited position. It sends each block at once, as
   * does the heir's. It sends the log only up to {@code limit}.
   */
  void send(MirrorStream first, boolean isHeir, long awaitedHeld, long limit) {
    sendDates();
    if (isFollowed() && needsFrom() < storage.log().start()) {
      link.drop("the log that it needs is gone");
    }
    Timing timing = context.timing();
    if (!isHeir && mayGather(first)) {
      return;
    }
    sentNanos = timing.nowNanos();
    List<byte[]> blocks = new ArrayList<>();
    while (link.isUp() && sent() - forced < context.settings().windowBytes()) {
      Block block = next(limit);
      if (block == null) {
        break;
      }
      if (block.position() == forced) {
        progressNanos = timing.nowNanos();
      }
      blocks.add(block.bytes());
    }
    if (first == this && good && askedHeld < Math.min(awaitedHeld, sent())) {
      askedHeld = sent();
      blocks.add(MessageCodec.encode(new AskHeld(view)));
    }
    link.sendAll(blocks);
  }

  void tick() {
    Timing timing = context.timing();
    if (sent() > forced && timing.since(progressNanos) > STALL_TIMEOUTS * timing.patienceNanos()) {
      link.drop("its disk makes no progress");
    } else if (isFollowed() && storage.saved() - needsFrom() > MAX_LAGS * storage.lagBytes()) {
      link.drop("it is too far behind");
    }
  }

  void close() {
    if (snapshot != null) {
      snapshot.close();
      snapshot = null;
    }
  }

  long sent() {
    return snapshot != null ? snapshot.doneBytes() : reader != null ? reader.position() : 0;
  }

  private @Nullable Block next(long limit) {
    if (snapshot != null) {
      double seconds = context.timing().since(startNanos) / 1e9;
      boolean due = snapshot.doneBytes() <= seconds * context.settings().snapshotBytesPerSecond();
      return due ? snapshot.poll() : null;
    }
    return reader == null || reader.position() >= limit
        ? null
        : storage.log().poll(reader, storage.log().end());
  }
}
