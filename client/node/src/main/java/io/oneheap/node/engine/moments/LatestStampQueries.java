package io.oneheap.node.engine.moments;

import static java.util.Objects.requireNonNull;

import io.oneheap.node.engine.link.Membership;
import io.oneheap.node.engine.link.Memberships;
import io.oneheap.node.engine.link.StripeTime;
import io.oneheap.node.object.Handle;
import io.oneheap.node.section.LockingHabit;
import io.oneheap.node.section.Moment;
import io.oneheap.node.section.ReadView;
import io.oneheap.node.section.Seal;
import io.oneheap.node.section.Strand;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;

/**
 * Learns the stripes' latest stamps for a rendering's {@link Seal}, by opening a moment on each and
 * closing it again. It waits out a failover, but waits for a stripe that is away only if a lock or
 * a read needs that one.
 */
final class LatestStampQueries {
  private static final int HABITS = 1 << 10;

  private final Memberships memberships;
  private final LongSupplier numbers;
  private final Map<Long, Moment> unanswered = new LinkedHashMap<>();

  /** By type. Types that share a place only sound more often. */
  private final LockingHabit[] habits = new LockingHabit[HABITS];

  LatestStampQueries(Memberships memberships, LongSupplier numbers) {
    this.memberships = memberships;
    this.numbers = numbers;
    Arrays.setAll(habits, place -> new LockingHabit());
  }

  /** Returns whether a rendering may open its moment, and read its first object. */
  boolean mayOpen(Strand strand, Handle first) {
    ReadView view = strand.readView();
    if (view.seal.isWorthAsking(habits[first.type & (HABITS - 1)]) && sound(strand, 0)) {
      Moment answered = requireNonNull(view.sounding);
      // A stripe that was added meanwhile had nothing when the rendering began.
      int firstUnheard = Long.numberOfTrailingZeros(memberships.everyStripe() & ~answered.heard);
      view.seal.heard(answered, firstUnheard >= answered.answeredAt.length);
    }
    return !view.seal.isOpening();
  }

  /**
   * Returns whether the strand's floor covers all that was saved when it first asked: on the {@code
   * needed} set of stripes, and on the others that are not away. To ask anew, first clear {@link
   * ReadView#sounding}.
   */
  boolean sound(Strand strand, long needed) {
    ReadView view = strand.readView();
    Moment question = view.sounding;
    if (question == null || question.isVoid || (needed & ~question.needed) != 0) {
      question = new Moment(numbers.getAsLong(), strand, 0);
      question.needed = needed;
      question.askedAt = memberships.nowMicros();
      question.answeredAt = new StripeTime.Reading[memberships.count()];
      question.unheard = memberships.leasedOrFailingOver() | needed;
      view.sounding = question;
      unanswered.put(question.number, question);
      for (Membership member : memberships.all()) {
        ask(question, member);
      }
    }
    if (question.unheard == 0) {
      unanswered.remove(question.number);
      view.raiseFloor(memberships.stamps.highest());
    }
    return question.unheard == 0;
  }

  /** Repeats the questions that died with a connection. */
  void askAgain(Membership member) {
    unanswered.values().forEach(question -> ask(question, member));
  }

  void onOpened(Membership from, long number) {
    Moment question = unanswered.get(number);
    if (question != null) {
      question.heard |= question.unheard & from.bit();
      question.answeredAt[from.stripe] = from.time.last();
      stopAsking(question, from);
    }
  }

  void onRemoved() {
    for (Moment question : List.copyOf(unanswered.values())) {
      question.isVoid = true;
      memberships.all().forEach(member -> stopAsking(question, member));
      question.strand.wake();
    }
    unanswered.clear();
  }

  void tick() {
    if (!unanswered.isEmpty()) {
      long awaited = memberships.leasedOrFailingOver();
      for (Membership member : memberships.all()) {
        if ((awaited & member.bit()) == 0) {
          for (Moment question : List.copyOf(unanswered.values())) {
            if ((question.needed & member.bit()) == 0) {
              stopAsking(question, member);
            }
          }
        }
      }
    }
  }

  private static void ask(Moment question, Membership member) {
    if ((question.unheard & member.bit()) != 0) {
      member.link.send(stripe -> stripe.openMoment(question.number));
    }
  }

  private void stopAsking(Moment question, Membership member) {
    if ((question.unheard & member.bit()) != 0) {
      member.link.send(stripe -> stripe.closeMoment(question.number));
      question.unheard &= ~member.bit();
      if (question.unheard == 0) {
        unanswered.remove(question.number);
        question.strand.wake();
      }
    }
  }
}
