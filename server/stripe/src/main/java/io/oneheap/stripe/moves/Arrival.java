package io.oneheap.stripe.moves;

import io.oneheap.protocol.Input;
import io.oneheap.protocol.Output;
import io.oneheap.protocol.Partitions;
import io.oneheap.protocol.Tenures;
import io.oneheap.protocol.message.MoveMessages;
import io.oneheap.protocol.operator.Holdings;
import io.oneheap.stripe.commit.SavedPartitions;
import io.oneheap.stripe.commit.SavedPartitions.Incoming;
import io.oneheap.stripe.locks.MovedGrants;
import io.oneheap.stripe.settings.Capacity;
import io.oneheap.stripe.settings.ServerSettings;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One move, as its target follows it. The target may drop its copy at will until it has said that
 * it is ready. From then on only the source knows whether that copy is the heap's only one.
 */
final class Arrival {
  private enum Stage {
    AWAITING_COLLECTOR,
    EXPECTING,
    RECEIVING,
    /** It cannot go on, and must hear how the move has ended. */
    IN_DOUBT,
    /** Its last record is logged. */
    ENDING,
    OVER
  }

  private final Features active;

  /** The part of a piece that has come so far. */
  private final Output partial = new Output();

  /** As it is logged. */
  private Incoming move;

  private MovedGrants grants;
  private Stage stage = Stage.AWAITING_COLLECTOR;
  private @Nullable OldMoments oldMoments;
  private long receivedBytes;
  private long savedBytes;
  private long silentNanos;
  private boolean isFull;
  private String reason = "has lost its copy";

  Arrival(Features active, Incoming move) {
    this.active = active;
    this.move = move;
    this.grants = new MovedGrants(move.partitions());
  }

  boolean is(int source, long number) {
    return move.source() == source && move.move() == number;
  }

  boolean isOver() {
    return stage == Stage.OVER;
  }

  String describe() {
    return "is taking " + move.partitions() + " from stripe " + move.source();
  }

  /** Returns the partitions that a table shows to be given here by this move, and then ends it. */
  Partitions takeIfGiven(Tenures table) {
    boolean isGiven =
        !isEnding()
            && move.tenure() != 0
            && move.partitions().stream()
                .allMatch(
                    each ->
                        table.of(each) == move.tenure()
                            && table.movedTo(each) == active.settings().stripe());
    if (isGiven) {
      active.locks().missing.expect(grants);
      end();
    }
    return isGiven ? move.partitions() : Partitions.NONE;
  }

  void tick(long elapsedNanos) {
    silentNanos += elapsedNanos;
    if (isEnding()) {
      return;
    } else if (stage == Stage.IN_DOUBT) {
      if (silentNanos >= Moves.REPEAT_NANOS) {
        tellRefusal();
      }
    } else if (silentNanos > Moves.SILENCE_NANOS) {
      refuse("did not hear from the source");
    } else if (stage == Stage.AWAITING_COLLECTOR && active.cycles().isPaused()) {
      stage = Stage.EXPECTING;
      active.save(out -> SavedPartitions.expect(out, move), this::accept);
    } else if (oldMoments != null && !oldMoments.haveEnded()) {
      oldMoments.tick(elapsedNanos);
    }
  }

  private void accept() {
    stage = stage == Stage.EXPECTING ? Stage.RECEIVING : stage;
    tellProgress();
  }

  void proposed(long storeBytes, long sentBytes, long pastFrom) {
    if (isInStep(sentBytes) && hasRoomFor(stage == Stage.AWAITING_COLLECTOR ? storeBytes : 0)) {
      if (oldMoments == null && pastFrom != 0) {
        oldMoments = new OldMoments(active, pastFrom);
      }
      tellProgress();
    }
  }

  void carry(long offset, Input bytes) {
    if (!isInStep(offset) || stage != Stage.RECEIVING || !hasRoomFor(partial.size())) {
      return;
    }
    receivedBytes += bytes.remaining();
    Input piece = partial.writeBytes(bytes).toInput();
    if (piece.readFixed() == piece.remaining()) { // A fragment never spans two pieces.
      long end = receivedBytes;
      active.save(out -> SavedPartitions.piece(out, piece), () -> saved(end));
      partial.clear();
    }
  }

  private void saved(long bytes) {
    savedBytes = bytes;
    tellProgress();
  }

  void finish(long sentBytes, long tenure) {
    if (isInStep(sentBytes) && stage == Stage.RECEIVING && oldMoments != null) {
      move =
          new Incoming(move.source(), move.move(), move.partitions(), tenure, oldMoments.stamp());
      active.save(
          out -> SavedPartitions.ready(out, move),
          () -> tell(source -> source.ready(move.move(), tenure, active.saved().lastStamp())));
    }
  }

  void movedGrants(long tenure, long node, Input held) {
    if (tenure == move.tenure() && !isEnding()) {
      grants.add(node, held);
    }
  }

  /** Hears the source. Returns false, and says so, if any of the stream was lost or refused. */
  private boolean isInStep(long sentBytes) {
    if (stage == Stage.IN_DOUBT || isEnding()) {
      tellRefusal();
      return false;
    } else if (sentBytes != receivedBytes) {
      refuse("has missed part of the copy");
      return false;
    }
    silentNanos = 0;
    return true;
  }

  private boolean hasRoomFor(long bytes) {
    ServerSettings settings = active.settings();
    long needed = bytes + settings.capacityBytes() / Holdings.SPARE_SHARE;
    isFull =
        Capacity.isFull(
            settings, active.saved().store(), needed, settings.maxObjects() / Holdings.SPARE_SHARE);
    if (isFull) {
      refuse("has no room for them");
    }
    return !isFull;
  }

  private void tellProgress() {
    if (stage == Stage.RECEIVING) {
      // An absent or expired node may still be listed with grants from an earlier tenure here.
      boolean isSet =
          oldMoments != null
              && oldMoments.haveEnded()
              && active.absentMember().isEmpty()
              && !active.locks().isReclaiming();
      tell(
          source ->
              source.copied(move.move(), savedBytes, isSet, isSet ? active.digestOfNodes() : 0));
    }
  }

  /** Gives the move up. The words follow the stripe's name. */
  void refuse(String why) {
    reason = why;
    if (move.tenure() == 0) {
      drop();
    } else {
      stage = Stage.IN_DOUBT;
    }
    tellRefusal();
  }

  private void tellRefusal() {
    silentNanos = 0;
    tell(source -> source.refuse(move.move(), isFull, reason));
  }

  void drop() {
    if (!isEnding()) {
      end();
      active.log().append(SavedPartitions::drop);
    }
  }

  /** Comes just before the last record. */
  private void end() {
    stage = Stage.ENDING;
    grants = new MovedGrants(Partitions.NONE);
    partial.clear();
    active.log().afterConfirmation(() -> stage = Stage.OVER);
  }

  private boolean isEnding() {
    return stage == Stage.ENDING || stage == Stage.OVER;
  }

  private void tell(Consumer<MoveMessages.ToPeer> message) {
    active.send(move.source(), message);
  }
}
