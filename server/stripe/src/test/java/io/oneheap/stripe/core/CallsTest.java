package io.oneheap.stripe.core;

import static io.oneheap.protocol.Mode.NONE;
import static io.oneheap.protocol.Mode.WRITE;
import static io.oneheap.stripe.core.Edits.edits;
import static io.oneheap.stripe.core.Edits.id;
import static io.oneheap.stripe.core.Edits.ref;
import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.protocol.Answers;
import io.oneheap.protocol.Ids;
import io.oneheap.protocol.Input;
import io.oneheap.protocol.Origin;
import io.oneheap.protocol.Output;
import io.oneheap.protocol.Shipment;
import io.oneheap.protocol.Values;
import io.oneheap.protocol.Want;
import io.oneheap.protocol.message.ToStripe;
import io.oneheap.replication.base.ReplicaSettings;
import io.oneheap.stripe.settings.GarbageSettings;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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
    caller.say(s -> s.call(id(LOCK), number, Origin.NONE, parcel("argument")));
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
  void aCallIsOrphanedIfItTookEffectAndItsCallerExpiredWithoutConfirmingIt() {
    for (long number = 1; number <= 4; number++) {
      call(number);
    }
    run(1, "printed", 0, edits().set(id(LOCK), 1));
    run(2, "not printed", 0, edits().set(id(LOCK), 2));
    holder.say(s -> s.decline(CALLER, 3));
    caller.say(s -> s.confirmCalls(4, new long[] {2, 3, 4}));
    requireFates("done [1] orphaned []");

    caller.say(ToStripe::leave);
    requireFates("done [1, 3, 4] orphaned [2]");

    stripe.failOver();
    holder.checkIn(s -> {});
    requireFates("done [1, 3, 4] orphaned [2]");

    holder.say(s -> s.confirmFormerCalls(CALLER, 4, new long[0]));
    requireFates("done [1, 2, 3, 4] orphaned []");
  }

  private void requireFates(String fates) {
    holder.heard();
    holder.say(s -> s.askCallFates(CALLER, new long[] {1, 2, 3, 4}));
    stripe.pass(100);
    assertThat(holder.heard()).contains(fates);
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
    caller.say(s -> s.call(id(2), 1, Origin.NONE, parcel(0)));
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

  private void offer(long number, long afterBatch, Want... needs) {
    offerFrom(caller, number, afterBatch, needs);
  }

  private static void offerFrom(TestNode node, long number, long afterBatch, Want... needs) {
    Shipment shipment =
        new Shipment(
            Origin.NONE, afterBatch, List.of(), List.of(needs), List.of(), new Input(new byte[0]));
    node.say(s -> s.offer(id(LOCK), number, List.of(), shipment, parcel("input")));
  }

  /** Has the caller's first offer move the lock, and the holder take it back. */
  private void warmTheLock() {
    offer(1, 0);
    holder.hears("recall #1 NONE");
    holder.giveBack(LOCK, NONE);
    caller.hears("queued 1", "grant #1 WRITE");
    caller.giveBack(LOCK, NONE);
    holder.take(LOCK, WRITE);
  }

  @Test
  void anOfferIsARequestForTheLockUnlessItIsTheSecondWithinASecond() {
    warmTheLock();
    offer(2, 0);
    holder.hears("ship #1 " + CALLER + "/2");
    holder.say(s -> s.reply(CALLER, 2, 0, parcel("read")));
    caller.hears("answered 2 read");

    stripe.pass(2200);
    offer(3, 0);
    holder.hears("recall #1 NONE");
  }

  @Test
  void takingAFreeLockDoesNotWarmIt() {
    holder.giveBack(LOCK, NONE);
    Shipment nothing =
        new Shipment(Origin.NONE, 0, List.of(), List.of(), List.of(), new Input(new byte[0]));
    holder.say(s -> s.offer(id(LOCK), 1, List.of(), nothing, parcel("input")));
    holder.hears("queued 1", "grant #1 WRITE");

    offer(1, 0);
    holder.hears("recall #1 NONE");
  }

  @Test
  void aReplyAfterADeclineIsDropped() {
    warmTheLock();
    offer(2, 0);
    caller.say(s -> s.decline(CALLER, 2));
    holder.say(s -> s.reply(CALLER, 2, 0, parcel("read")));
    caller.hears("declined 2");
  }

  @Test
  void anOfferWaitsForItsNewObjectsWhichGoToTheHolderAndComeBackChanged() {
    warmTheLock();
    stripe.holdDisks();
    caller.publish(edits().create(2, 0));
    offer(2, 1, new Want(id(2), 0));
    holder.hearsNothing();
    stripe.releaseDisks();
    assertThat(holder.heard())
        .satisfiesExactly(
            first -> assertThat(first).isEqualTo("ship #1 " + CALLER + "/2"),
            second -> assertThat(second).startsWith("copy #2"));

    caller.heard();
    run(2, "sold", 0, edits().set(id(2), 1));
    assertThat(caller.heard())
        .satisfiesExactly(
            first -> assertThat(first).isEqualTo("invalidate #2"),
            second -> assertThat(second).startsWith("copy #2"),
            third -> assertThat(third).isEqualTo("answered 2 sold"));
  }

  @Test
  void aHolderThatIsOnlyBusyKeepsItsHotLock() {
    warmTheLock();
    int backlog = 10;
    for (long call = 2; call < 60; call++) {
      offer(call, 0);
      assertThat(holder.heard()).last().isEqualTo("ship #1 " + CALLER + "/" + call);
      stripe.pass(20);
      if (call >= 2 + backlog) {
        run(call - backlog, 0, 0, edits().set(id(LOCK), 1));
      } else {
        offer(100 + call, 0);
        run(100 + call, 0, 0, edits().set(id(LOCK), 1));
      }
    }
  }

  @Test
  void aHolderThatKeepsStallingLosesItsHotLock() {
    stallThreeTimes();
    offer(14, 0);
    holder.hears("recall #1 NONE");

    // While the slow node awaits the lock again, no further offer becomes a request.
    holder.giveBack(LOCK, NONE);
    holder.say(s -> s.acquire(id(LOCK), WRITE, List.of()));
    offer(15, 0);
    caller.giveBack(LOCK, NONE);
    holder.hears("grant #1 WRITE", "ship #1 " + CALLER + "/15");
  }

  @Test
  void aStallingHoldersLockDoesNotGoToANodeThatHasJustJoined() {
    stripe.pass(11_000);
    TestNode newcomer = stripe.node();
    stallThreeTimes();

    offerFrom(newcomer, 1, 0);

    holder.hears("ship #1 " + (CALLER + 1) + "/1");
  }

  private void stallThreeTimes() {
    warmTheLock();
    for (long first = 2; first < 14; first += 4) {
      LongStream.range(first, first + 4).forEach(call -> offer(call, 0));
      assertThat(holder.heard()).hasSize(4).allMatch(line -> line.startsWith("ship"));
      stripe.pass(50);
      LongStream.range(first, first + 4).forEach(call -> run(call, 0, 0, edits().set(id(LOCK), 1)));
      holder.heard();
    }
  }

  @Test
  void aHolderHasAWindowOfTheCalls_andEachAnswerWidensIt() {
    warmTheLock();
    LongStream.range(2, 202).forEach(call -> offer(call, 0));
    assertThat(holder.heard()).hasSize(128);

    holder.say(s -> s.reply(CALLER, 2, 0, parcel("read")));

    holder.hears("ship #1 " + CALLER + "/130", "ship #1 " + CALLER + "/131");
  }

  @Test
  void whileAWriterWaitsCallsGoToNobody_andThenToEachHolderAheadOfItsRecall() {
    warmTheLock();
    TestNode next = stripe.node();
    next.say(s -> s.acquire(id(LOCK), WRITE, List.of()));
    stripe.node().say(s -> s.acquire(id(LOCK), WRITE, List.of()));
    offer(2, 0);
    holder.hears("recall #1 NONE");
    next.hearsNothing();

    holder.giveBack(LOCK, NONE);

    next.hears("grant #1 WRITE", "ship #1 " + CALLER + "/2", "recall #1 NONE");
  }

  @Test
  void aBusyLinesCallsStayWithItsHomeWhileAnotherNodeHasTheLock() {
    crowdTheLock();
    TestNode visitor = stripe.node();
    visitor.say(s -> s.acquire(id(LOCK), WRITE, List.of()));
    offer(300, 0);
    holder.hears("recall #1 NONE");

    holder.giveBack(LOCK, NONE);
    offer(301, 0);

    visitor.hears("grant #1 WRITE");
    holder.hears("ship #1 " + CALLER + "/300", "ship #1 " + CALLER + "/301");
  }

  @ParameterizedTest
  @ValueSource(longs = {Answers.HOLDERS_FAULT, Answers.SECTIONS_FAULT})
  void aCallerWhoseSectionWasSentBackBecomesTheHomeOnlyIfTheHolderWasAtFault(long stamp) {
    crowdTheLock();
    holder.say(s -> s.reply(CALLER, 2, stamp, Answers.sentBack("cause")));
    caller.say(s -> s.acquire(id(LOCK), WRITE, List.of()));
    holder.giveBack(LOCK, NONE);
    holder.heard();
    caller.heard();

    offer(300, 0);

    (stamp == Answers.HOLDERS_FAULT ? caller : holder).hears("ship #1 " + CALLER + "/300");
  }

  @Test
  void shortPausesDoNotCostTheHolderOfACrowdItsLock() {
    warmTheLock();
    for (long first = 2; first < 400; first += 100) {
      LongStream.range(first, first + 100).forEach(call -> offer(call, 0));
      assertThat(holder.heard()).hasSize(100).allMatch(line -> line.startsWith("ship"));
      stripe.pass(50);
      LongStream.range(first, first + 100).forEach(call -> run(call, 0, 0, edits()));
      holder.heard();
    }
  }

  @Test
  void theHomePassesTheOtherWaitersAfterThreeVisits() {
    crowdTheLock();
    List<TestNode> visitors = Stream.generate(stripe::node).limit(5).toList();
    visitors.forEach(visitor -> visitor.say(s -> s.acquire(id(LOCK), WRITE, List.of())));
    holder.giveBack(LOCK, NONE);
    holder.say(s -> s.acquire(id(LOCK), WRITE, List.of()));
    visitors.get(0).giveBack(LOCK, NONE);
    visitors.get(1).giveBack(LOCK, NONE);
    offer(300, 0);
    holder.heard();

    visitors.get(2).giveBack(LOCK, NONE);
    holder.hears("grant #1 WRITE", "recall #1 NONE");

    holder.giveBack(LOCK, NONE);
    visitors.get(3).hears("grant #1 WRITE", "recall #1 NONE");
  }

  @Test
  void ofTheCallsWhoseClassTheHolderLacks_onlyTheFirstIsSentToTakeTheLock() {
    crowdTheLock();
    offer(300, 0);
    offer(301, 0);
    caller.heard();

    for (long call : new long[] {2, 300, 301}) {
      holder.say(s -> s.reply(CALLER, call, Answers.HOLDERS_FAULT, Answers.sentBack("lacks")));
    }
    caller.hears("answered 2 lacks", "declined 300", "declined 301");

    offer(302, 0);
    holder.say(s -> s.reply(CALLER, 302, Answers.HOLDERS_FAULT, Answers.sentBack("lacks")));
    caller.hears("answered 302 lacks");
  }

  private void crowdTheLock() {
    warmTheLock();
    offer(2, 0);
    for (long call = 3; call < 300; call++) {
      long number = call;
      offer(number, 0);
      holder.say(s -> s.reply(CALLER, number, 1, parcel("read")));
    }
    holder.heard();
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
