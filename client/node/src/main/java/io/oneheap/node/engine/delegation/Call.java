package io.oneheap.node.engine.delegation;

import io.oneheap.node.engine.link.Membership;
import io.oneheap.node.object.Batch;
import io.oneheap.node.object.Handle;
import io.oneheap.node.object.Waiter;
import io.oneheap.node.section.Strand;
import io.oneheap.protocol.Answers;
import io.oneheap.protocol.Release;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A call that has left. It keeps its objects from being collected until it is answered. */
final class Call {
  final Handle lock;
  final Membership owner;
  final CallPlaces.Line place;
  final @Nullable Object[] arguments;

  /** When the answer came, by the node's count of changes. */
  long answeredAt;

  /** Whether the stripe has made an offer into a request for the lock. */
  boolean isQueued;

  boolean isOffer;

  /** Whether its holder would not hand it back, because its body has had the lock. */
  boolean hasBegun;

  private boolean isWantedBack;
  private boolean isCalledOff;

  /** The batch that creates the new objects of an offer. */
  @Nullable Batch creations;

  /** See {@link Waiter#printsLate}. Only an offer has one. */
  @Nullable Consumer<@Nullable Object[]> printsLate;

  @Nullable Runnable whenSettled;

  /** From when others could know of the caller's outer blocks, if the call saves anything. */
  long sentAtMicros;

  final Strand caller;

  /** Its stamp is the answer's. */
  final Batch fate = new Batch(0, Batch.SEVERAL, 0);

  @Nullable Object[] answer = Parcels.DECLINED;
  boolean outlivedConnection;
  long number;

  /** The incarnation that made it, if that expired while an undecided run had claimed it. */
  @Nullable Long formerCaller;

  Call(
      Strand caller,
      Handle lock,
      Membership owner,
      CallPlaces.Line place,
      @Nullable Object[] arguments) {
    this.place = place;
    this.owner = owner;
    this.caller = caller;
    this.lock = lock;
    this.arguments = arguments;
  }

  /** The stripe answers with what is saved, which may be that the call has run. */
  void callOff() {
    // A check-in does the same, and knows which incarnation has made the call.
    if (!fate.isSettled() && owner.isWelcomed() && !outlivedConnection) {
      isCalledOff = true;
      owner.link.send(stripe -> stripe.decline(owner.id(), number));
    }
  }

  /** Asks for it to be handed back, unless its body has begun. That disturbs no other call. */
  void takeBack() {
    if (!isWantedBack
        && !fate.isSettled()
        && owner.isWelcomed()
        && !outlivedConnection
        && owner.level() >= Release.FOURTH_LEVEL) {
      isWantedBack = true;
      owner.link.send(stripe -> stripe.takeBack(number));
    }
  }

  /** Returns whether it has come back unrun from a lock that others were using. */
  boolean hasFoundLockBusy() {
    return answer.length == 0
        && !isQueued
        && !outlivedConnection
        && (isCalledOff || fate.stamp == Answers.ONLY_WAITED);
  }

  /** An offer that is sent back has only its cause for an answer. */
  boolean hasRun() {
    return answer.length > 0 && !(isOffer && answer[0] instanceof String);
  }
}
