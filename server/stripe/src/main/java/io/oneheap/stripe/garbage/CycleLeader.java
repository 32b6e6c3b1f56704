package io.oneheap.stripe.garbage;

import io.oneheap.protocol.message.CycleMessages;
import io.oneheap.protocol.message.CycleMessages.Step;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * Stripe 0's job of taking all stripes through a cycle in step, in rounds of polls. Marking is
 * complete once two rounds in a row find the same marks, since no stripe answers while it has work
 * left or a message under way.
 */
final class CycleLeader {
  private static final long UNCOUNTED = -1;

  private int stripes;
  private final BiConsumer<Integer, Consumer<CycleMessages>> send;
  private long cycle;
  private boolean running;
  private Step step = Step.READY;
  private int awaited;
  private long marks;
  private long marksBefore;
  private boolean anyDoubts;
  private boolean anyHeldUp;
  private boolean allStand;

  /** {@code send} also reaches this stripe, which may answer within the call. */
  CycleLeader(long view, int stripes, BiConsumer<Integer, Consumer<CycleMessages>> send) {
    this.cycle = view << Integer.SIZE;
    this.stripes = stripes;
    this.send = send;
  }

  /** No cycle may be running. */
  void setStripes(int count) {
    stripes = count;
  }

  boolean isRunning() {
    return running;
  }

  boolean isRunning(long number) {
    return running && number == cycle;
  }

  void start() {
    cycle++;
    running = true;
    poll(Step.READY);
  }

  /** The verdict is logged, so nothing can call the cycle off. */
  void condemned() {
    running = false;
  }

  /** Ends the last cycle everywhere, unless its verdict is logged. Repeating this is harmless. */
  void abandon() {
    running = false;
    tellAll(stripe -> stripe.abandon(cycle));
  }

  void polled(
      long number, long stripeMarks, boolean hasDoubts, boolean isHeldUp, boolean doubtsStand) {
    if (isRunning(number)) {
      marks += stripeMarks;
      anyDoubts |= hasDoubts;
      anyHeldUp |= isHeldUp;
      allStand &= doubtsStand;
      if (--awaited == 0) {
        endRound();
      }
    }
  }

  private void endRound() {
    boolean same = marks == marksBefore;
    boolean complete = same || stripes == 1;
    marksBefore = marks;
    if (step == Step.READY) {
      poll(anyDoubts && allStand ? Step.RESUME : Step.BEGIN);
    } else if (step == Step.BEGIN || step == Step.RESUME) {
      marksBefore = UNCOUNTED;
      poll(Step.ROOTED);
    } else if (step == Step.ROOTED) {
      marksBefore = complete ? UNCOUNTED : marks;
      poll(complete ? Step.HELD : Step.ROOTED);
    } else if (step == Step.HELD) {
      poll(complete ? Step.DOUBT : Step.HELD);
    } else if (same && step != Step.CONDEMN) {
      goTowardsVerdict();
    } else if (stripes > 1 && (step == Step.PROMISE || step == Step.CONDEMN)) {
      abandon(); // Stripes that have promised mark no more.
    } else {
      poll(Step.HELD);
    }
  }

  private void goTowardsVerdict() {
    if (!anyDoubts) {
      running = false;
      tellAll(stripe -> stripe.verdict(cycle, false));
    } else if (anyHeldUp && (step == Step.WAIT || step == Step.GRACE)) {
      poll(Step.GRACE);
    } else if (step == Step.DOUBT || step == Step.GRACE) {
      poll(Step.WAIT);
    } else {
      poll(step == Step.WAIT && stripes > 1 ? Step.PROMISE : Step.CONDEMN);
    }
  }

  private void poll(Step next) {
    step = next;
    marks = 0;
    anyDoubts = false;
    anyHeldUp = false;
    allStand = true;
    awaited = next == Step.CONDEMN ? 1 : stripes;
    for (int stripe = awaited - 1; stripe >= 0; stripe--) {
      send.accept(stripe, to -> to.poll(cycle, next));
    }
  }

  private void tellAll(Consumer<CycleMessages> message) {
    for (int stripe = stripes - 1; stripe >= 0; stripe--) {
      send.accept(stripe, message);
    }
  }
}
