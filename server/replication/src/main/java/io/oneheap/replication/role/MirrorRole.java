package io.oneheap.replication.role;

import io.oneheap.protocol.MalformedException;
import io.oneheap.replication.base.ReplicaContext;
import io.oneheap.replication.base.StampDates;
import io.oneheap.replication.base.Timing;
import io.oneheap.replication.block.Block;
import io.oneheap.replication.block.Point;
import io.oneheap.replication.election.VotingRight;
import io.oneheap.replication.link.Link;
import io.oneheap.replication.link.Message;
import io.oneheap.replication.link.Message.AskDates;
import io.oneheap.replication.link.Message.AskHeld;
import io.oneheap.replication.link.Message.Dates;
import io.oneheap.replication.link.Message.Follow;
import io.oneheap.replication.link.Message.Held;
import io.oneheap.replication.link.Message.Offer;
import io.oneheap.replication.link.Message.Progress;
import io.oneheap.replication.link.Message.Start;
import io.oneheap.replication.link.Message.State;
import io.oneheap.replication.log.Log;
import io.oneheap.replication.snapshot.SnapshotDraft;
import io.oneheap.replication.storage.DiskTrust;
import io.oneheap.replication.storage.ReplicaStorage;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Follows one offer on one link. It drops only the part of its log that the active's contradicts,
 * which cannot have been saved, and keeps the rest until a whole snapshot replaces it.
 */
final class MirrorRole {
  /** A burst of load that a mirror works off sooner is not worth a warning. */
  private static final long WARNED_SPELL_NANOS = 5_000_000_000L;

  private enum Stage {
    OFFERED,
    ACCEPTED,
    SNAPSHOT,
    LOG
  }

  private final ReplicaStorage storage;
  private final VotingRight votingRight;
  private final StampDates dates;
  private final Timing timing;
  private final Log log;
  private final Link link;
  private final Offer offer;
  private Stage stage = Stage.OFFERED;
  private @Nullable SnapshotDraft draft;
  private long snapshotBytes;
  private long startPosition;
  private @Nullable Confirmations confirmations;
  private @Nullable Progress told;
  private long askedDatesNanos;
  private boolean hasDates;

  MirrorRole(
      ReplicaContext context,
      ReplicaStorage storage,
      VotingRight votingRight,
      Link link,
      Offer offer) {
    this.storage = storage;
    this.votingRight = votingRight;
    this.dates = context.dates();
    this.timing = context.timing();
    this.log = storage.log();
    this.link = link;
    this.offer = offer;
    askDates();
  }

  Link link() {
    return link;
  }

  long catchUpDoneBytes() {
    return draft != null ? draft.forcedBytes() : log.forced() - startPosition;
  }

  long catchUpTotalBytes() {
    if (draft != null) {
      return snapshotBytes;
    }
    return stage == Stage.LOG && log.forced() < offer.end() ? offer.end() - startPosition : 0;
  }

  /** Says for an operator that this mirror applies the log too slowly, if that has lasted. */
  Optional<String> lagWarning() {
    if (!votingRight.isGood() || storage.backlog().spellNanos() < WARNED_SPELL_NANOS) {
      return Optional.empty();
    }
    String harm;
    if (!storage.couldApplyAllSoon()) {
      long seconds = Math.round(storage.backlog().nanosUntil(log.end()) / 1e9);
      harm = "it would need about " + seconds + " s to take over";
    } else if (confirmations != null && confirmations.hasSlowedSaves()) {
      harm = "saves may wait for it";
    } else {
      return Optional.empty();
    }
    return Optional.of(
        "This mirror applies the log too slowly, so " + harm + ". Give it more processor time.");
  }

  void received(Message message) {
    if (message instanceof Start start && start.view() == offer.view()) {
      start(start);
    } else if (message instanceof State state && stage == Stage.LOG) {
      storage.noteSaved(state.saved());
      storage.setKeepFrom(state.keepFrom());
    } else if (message instanceof Dates answer && answer.view() == offer.view()) {
      copyDates(answer);
    } else if (message instanceof AskHeld ask && ask.view() == offer.view()) {
      tellHeld();
    }
  }

  /** A vote ranks this log by the same end, and counts only in good standing. */
  private void tellHeld() {
    if (stage == Stage.LOG && votingRight.isGood()) {
      link.send(new Held(offer.view(), log.end()));
    }
  }

  private void askDates() {
    askedDatesNanos = dates.nowNanos();
    link.send(new AskDates(offer.view()));
  }

  private void copyDates(Dates answer) {
    if (!hasDates) {
      hasDates = true;
      dates.clear(); // As an active, this server may have sampled on after it had been replaced.
    }
    dates.copy(answer.samples(), askedDatesNanos);
    askDates();
  }

  private void start(Start start) {
    Point point = start.point();
    if (stage != Stage.ACCEPTED || point.view() > offer.view()) {
      throw new MalformedException("it started a stream out of turn");
    }
    if (point.position() < storage.saved()) {
      throw new MalformedException(
          "it lacks saved records that this server holds, so two disks were rolled back."
              + " Restart from this server as the survivor, or empty its directory");
    }
    if (start.snapshotBytes() > 0) {
      stage = Stage.SNAPSHOT;
      snapshotBytes = start.snapshotBytes();
      draft = storage.fetch(point);
    } else if (log.history().contains(point)) {
      stage = Stage.LOG;
      startPosition = point.position();
      log.truncate(point);
      confirmations = new Confirmations(storage, timing, startPosition, offer.end());
    } else {
      throw new MalformedException("it started from a point that is not in this log");
    }
  }

  void receivedBlock(byte[] frame) {
    if (draft != null) {
      draft.add(Block.decode(frame, draft.addedBytes()));
      return;
    }
    Block block = Block.decode(frame, log.end());
    if (confirmations == null
        || !block.continues(log.history().end())
        || block.view() > offer.view()) {
      throw new MalformedException("a block does not continue the log");
    }
    log.append(block);
    confirmations.received(block.end());
    storage.noteSaved(block.saved());
  }

  void flush() {
    if (draft != null) {
      fetch(draft);
    }
    if (stage == Stage.OFFERED
        && votingRight.isVouchedFor()
        && storage.prepareToFollow(offer.heap())) {
      stage = Stage.ACCEPTED;
      link.send(new Follow(offer.view(), log.history().list()));
    }
    if (confirmations != null) {
      if (!votingRight.isGood() || storage.identity().trust() != DiskTrust.WHOLE) {
        earnStanding();
      }
      tell(confirmations.advance());
    }
  }

  void close() {
    if (draft != null) {
      draft.abandon();
    }
  }

  private void fetch(SnapshotDraft snapshot) {
    snapshot.flush();
    if (snapshot.isAbandoned()) {
      link.close();
    } else if (snapshot.isDone()) {
      stage = Stage.OFFERED;
      draft = null;
      told = null;
    } else {
      tell(snapshot.forcedBytes());
    }
  }

  // It waits for the state machine too, so that it is not made active while far from ready.
  private void earnStanding() {
    if (log.forced() >= offer.end()
        && storage.applier().hasRead(Math.min(offer.end(), storage.saved()))) {
      storage.identity().setTrust(DiskTrust.WHOLE);
      if (storage.identity().isForced()) {
        votingRight.caughtUp();
      }
    }
  }

  private void tell(long forced) {
    Progress progress = new Progress(offer.view(), forced, votingRight.isGood());
    if (!progress.equals(told)) {
      told = progress;
      link.send(progress);
    }
  }
}
