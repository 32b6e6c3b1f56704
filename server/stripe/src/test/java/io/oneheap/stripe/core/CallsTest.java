package io.oneheap.stripe.core;

import static io.oneheap.protocol.Mode.WRITE;
import static io.oneheap.stripe.core.Edits.edits;
import static io.oneheap.stripe.core.Edits.id;
import static io.oneheap.stripe.core.Edits.ref;
import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.protocol.Answers;
import io.oneheap.protocol.Ids;
import io.oneheap.protocol.Input;
import io.oneheap.protocol.Output;
import io.oneheap.protocol.Values;
import io.oneheap.replication.base.ReplicaSettings;
import io.oneheap.stripe.settings.GarbageSettings;
import org.junit.jupiter.api.Test;

class CallsTest {
  private static final int LOCK = 1;
  private static final int RESULT = (int) Ids.WELL_KNOWN_SERIALS;
  private static final long CALLER = 2;
  private static final int GRACE_MILLIS = 5000;

  private final TestStripe stripe =
      new TestStripe(
          3,
          1 << 30,
          ReplicaSettings.DEFAULTS,
          new GarbageSettings(4096, 20_000_000, 0, GRACE_MILLIS * 1_000_000L, 0));
  private final TestNode holder = stripe.node();
  private final TestNode caller = stripe.node();

  CallsTest() {
    holder.save(edits().create(LOCK, 0));
    holder.take(LOCK, WRITE);
  }

  private static Input parcel(Object value) {
    Output out = new Output();
    Values.write(out, value);
    return out.toInput();
  }

  private void call(long number) {
    caller.say(s -> s.call(id(LOCK), number, parcel("argument")));
    holder.hears("serve #1 " + CALLER + "/" + number);
  }

  private void run(long call, Object result, long dependsFrom, Edits edits) {
    Output list = new Output();
    Answers.add(list, CALLER, call, parcel(result));
    Input changes = Answers.before(list.toInput(), edits.build()).toInput();
    holder.say(s -> s.batch(++holder.lastBatch, 0, TestNode.after(dependsFrom), changes));
  }

  @Test
  void anAnswerFollowsItsInvalidationsAndIsGivenAgainAfterAFailover() {
    caller.fetch(id(LOCK), -1);
    caller.heard();
    call(1);
    run(1, "sold", 0, edits().set(id(LOCK), 1));
    caller.hears("invalidate #1", "answered 1 sold");

    stripe.failOver();
    caller.checkIn(s -> {});
    caller.heard();
    caller.say(s -> s.decline(CALLER, 1));
    caller.hears("answered 1 sold");
  }

  @Test
  void aRunForADeclinedCallIsRefusedWithTheRunsBehindItButNoOtherBatch() {
    call(1);
    call(2);
    caller.say(s -> s.decline(CALLER, 1));
    caller.hears("declined 1");
    caller.say(s -> s.confirmCalls(2, new long[] {2}));

    run(1, "late", 0, edits().set(id(LOCK), 1));
    run(2, "behind", 2, edits().set(id(LOCK), 2));
    holder.say(
        s -> s.batch(++holder.lastBatch, 0, TestNode.after(1), edits().create(2, 0).build()));
    holder.hears("refused 2 DEPENDS_ON_REFUSED", "refused 3 DEPENDS_ON_REFUSED", "saved 4");
    caller.hears("declined 2");
  }

  @Test
  void aCallIsDeclinedIfNoNodeHasTheLockOrItsHolderGoesOrTakesALease() {
    caller.say(s -> s.call(id(2), 1, parcel(0)));
    caller.hears("declined 1");
    call(2);
    stripe.pass(2500);
    caller.hearsNothing();
    stripe.pass(700);
    caller.hears("declined 2");
    call(3);
    holder.hangUp();
    caller.hears("declined 3");
  }

  @Test
  void aResultIsARootUntilItsCallerConfirmsIt() {
    call(1);
    run(1, ref(RESULT), 0, edits().create(RESULT, 0));
    stripe.pass(1000);
    assertThat(stripe.status().contents().objects()).isEqualTo(2);

    caller.say(s -> s.confirmCalls(1, new long[0]));
    stripe.pass(1000);
    assertThat(stripe.status().contents().objects()).isEqualTo(1);
  }

  @Test
  void anExpiredCallerHearsItsAnswersUntilTheGraceEnds() {
    call(1);
    caller.hangUp();
    run(1, "sold", 0, edits().set(id(LOCK), 1));
    stripe.pass(3500);
    caller.checkIn(s -> {});
    caller.hears("answered 1 sold", "expired 0");

    stripe.pass(GRACE_MILLIS);
    caller.checkIn(s -> {});
    caller.hears("answers forgotten", "expired 0");
  }
}
