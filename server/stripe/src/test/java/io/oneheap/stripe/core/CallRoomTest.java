package io.oneheap.stripe.core;

import static io.oneheap.protocol.Mode.WRITE;
import static io.oneheap.stripe.core.Edits.edits;
import static io.oneheap.stripe.core.Edits.id;
import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.protocol.Input;
import io.oneheap.protocol.Origin;
import io.oneheap.protocol.Output;
import io.oneheap.protocol.Values;
import io.oneheap.stripe.settings.ServerSettings;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** On the smallest Java heap, open calls have 1 MiB. Nine of these take one line's half. */
class CallRoomTest {
  private static final int SLOW = 1;
  private static final int OTHER = 2;
  private static final int FITTING = 9;
  private static final Input LARGE = parcel("x".repeat(60_000));

  private final TestStripe stripe = new TestStripe(1);
  private final TestNode holder;
  private final TestNode crowd;
  private final TestNode late;

  CallRoomTest() {
    stripe.failOver(10_000, ServerSettings.LEASE_NANOS);
    holder = stripe.node();
    crowd = stripe.node();
    late = stripe.node();
    holder.save(edits().create(SLOW, 0).create(OTHER, 0));
    holder.take(SLOW, WRITE);
    holder.take(OTHER, WRITE);
    LongStream.rangeClosed(1, FITTING + 1).forEach(number -> call(crowd, SLOW, number));
    call(late, SLOW, 1);
    LongStream.rangeClosed(FITTING + 2, 100).forEach(number -> call(crowd, SLOW, number));
  }

  private static Input parcel(Object value) {
    Output out = new Output();
    Values.write(out, value);
    return out.toInput();
  }

  private static void call(TestNode node, int lock, long number) {
    node.say(s -> s.call(id(lock), number, Origin.NONE, LARGE));
  }

  private void answer(long number) {
    holder.say(s -> s.reply(2, number, 1, parcel("done")));
    stripe.pass(20);
  }

  @Test
  void callsPastTheBoundWaitInOrder_andAreSentAgainOneByOneAsRoomComes() {
    stripe.pass(100);
    assertThat(holder.heard()).hasSize(FITTING);
    crowd.hearsNothing();

    answer(1);
    crowd.hears("answered 1 done", "declined " + (FITTING + 1));
    late.hearsNothing();
    call(crowd, SLOW, 101);
    holder.hears("serve #1 2/101");

    answer(2);
    crowd.hears("answered 2 done");
    late.hears("declined 1");
    call(late, SLOW, 2);
    holder.hears("serve #1 3/2");
  }

  @Test
  void anotherLocksCallsDoNotWaitForTheCrowd() {
    holder.heard();

    call(late, OTHER, 2);

    holder.hears("serve #2 3/2");
  }

  @Test
  void roomThatACallerDoesNotComeBackForGoesToTheNext() {
    answer(1);
    crowd.heard();

    stripe.pass(600);
    holder.say(s -> s.reply(2, 2, 1, parcel("done")));
    crowd.hangUp();
    stripe.pass(20);
    late.hears("declined 1");
    holder.heard();
    stripe.pass(1200);

    LongStream.rangeClosed(2, 20).forEach(number -> call(late, SLOW, number));
    assertThat(holder.heard()).filteredOn(line -> line.startsWith("serve")).hasSize(FITTING);
  }

  @Test
  void aCallThatWaitsForRoomCanBeTakenBack() {
    late.say(s -> s.takeBack(1));

    late.hears("declined 1");
  }
}
