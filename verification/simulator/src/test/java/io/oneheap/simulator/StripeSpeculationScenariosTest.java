package io.oneheap.simulator;

import static io.oneheap.simulator.world.World.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.protocol.Limits;
import io.oneheap.protocol.Mode;
import io.oneheap.simulator.cluster.Setup;
import io.oneheap.simulator.cluster.SimulatedNode;
import io.oneheap.simulator.faults.Faults;
import io.oneheap.simulator.workload.Train;
import io.oneheap.simulator.workload.Traveller;
import org.junit.jupiter.api.Test;

/** Speculations whose train lies on stripe 0, and whose carts lie on stripes 1 and 2. */
class StripeSpeculationScenariosTest extends StripesStory {
  private static final long CART = Train.CARTS.get(0);
  private static final long OTHER_CART = Train.CARTS.get(1);

  @Override
  Setup plainSetup() {
    return TWO_STRIPES.withStripes(3);
  }

  @Test
  void twoSeatsAreSavedSideBySideWithNoGrantAndNoRefusal() {
    openTrain();
    long trouble = sim.trace.count("grant") + sim.trace.count("refused");
    long parts = sim.trace.count("part");
    Runnable save = holdSaves(0);

    Traveller first = startBooking(a, CART, 1);
    Traveller second = startBooking(b, OTHER_CART, 2);
    aWhile();
    save.run();
    finish(first, second);

    assertThat(sim.trace.count("part")).isEqualTo(parts + 4);
    assertThat(sim.trace.count("grant") + sim.trace.count("refused")).isEqualTo(trouble);
  }

  @Test
  void aSeatThatHasChangedAbortsTheCartsPartAndIsTakenAgain() {
    openTrain();
    finish(startBooking(b, OTHER_CART, 1));
    long refused = sim.trace.count("refused");

    finish(startBooking(a, CART, 1));

    assertThat(sim.trace.count("refused")).isEqualTo(refused + 1);
  }

  @Test
  void aDecidingPartDoesNotLeaveWhileItsWindowIsFull() {
    openTrain();
    var bulky = ran(a.thread().lock(one.lock()).pad(one.detail(), Limits.WINDOW_BYTES));
    Faults.Fault late = holdMessagesTo(a, 1);
    Traveller traveller = startBooking(a, CART, 1);
    until("part", a, 1);
    Runnable save = holdSaves(0);
    bulky.unlock(one.lock());
    until("batch", a, 0);
    long checkIns = sim.trace.count("checkIn");

    late.heal();
    sim.world.runFor(200 * MILLISECOND);
    save.run();

    assertThat(sim.trace.count("checkIn")).isEqualTo(checkIns);
    finish(traveller);
    succeeds(bulky);
  }

  @Test
  void aDecidingPartThatComesAfterTheQuestionIsRefused() {
    openTrain();
    Faults.Fault late = holdMessagesFrom(a, 0);
    Traveller traveller = startBooking(a, CART, 1);
    sim.world.runFor(300 * MILLISECOND);
    assertThat(sim.trace.count("settled")).isPositive();

    late.heal();

    finish(traveller);
  }

  @Test
  void theCartsStripeLearnsOfTheCommitFromANewActiveThoughTheNodeHasDied() {
    openTrain();
    Faults.Fault apart = cutStripesApart();
    holdMessagesTo(a, 0);
    Train.Booking booking = sim.train.newBooking(CART, 1);
    sim.train.traveller(a).book(booking);
    aWhile();
    die(a);
    failOver(0);
    apart.heal();

    finish(startBooking(b, CART, 2));

    assertThat(booking.tookEffect()).as("the cart has the first booking").isTrue();
  }

  @Test
  void whatASectionOnlyReadsCanChangeWhileItsLocksStripeIsSilent() {
    openTrain();
    Traveller reader = readerOfTheOtherCart();
    holdMessagesFrom(a, 0);
    sim.faults.cutStripes(0, 2, true, true);
    reader.book(sim.train.newBooking(0, 1));
    aWhile();

    Traveller writer = sim.train.traveller(b);
    writer.rewrite(OTHER_CART);
    sim.world.runFor(500 * MILLISECOND);
    boolean isDone = writer.isIdle();
    sim.faults.healAll();

    finish(reader, writer);
    assertThat(isDone).as("the writer is done").isTrue();
  }

  /**
   * Only a node of an earlier release sends such a part. {@link SpeculationSabotageTest} plays one.
   */
  void whatItHasOnlyReadOnAnotherStripeStaysUntilTheOutcome() {
    openTrain();
    Traveller reader = readerOfTheOtherCart();
    Faults.Fault late = holdMessagesFrom(a, 0);
    reader.book(sim.train.newBooking(CART, 1));
    aWhile();

    Traveller writer = startBooking(b, OTHER_CART, 2);
    aWhile();

    assertThat(writer.isIdle()).as("the writer is done").isFalse();
    late.heal();
    finish(reader, writer);
  }

  @Test
  void oneThatMeetsASavedBatchsUnansweredPartGoesOn() {
    openTrain();
    finish(startBooking(a, OTHER_CART, 1));
    aWhile();
    Traveller writer = sim.train.traveller(a);
    writer.lingers = true;
    writer.writesFirst = true;
    writer.book(sim.train.newBooking(CART, 3));
    aWhile();
    holdMessagesTo(a, 1); // The node hears of the commit from stripe 0 alone.
    writer.lingers = false;
    sim.world.runFor(500 * MILLISECOND);
    Traveller counter = sim.train.traveller(b);
    counter.count(Mode.WRITE);
    finish(counter);
    Traveller reader = sim.train.traveller(a);
    reader.alsoReads = CART;
    reader.book(sim.train.newBooking(OTHER_CART, 2));
    aWhile();

    sim.faults.healAll();
    sim.world.runFor(5000 * MILLISECOND);

    boolean isDone = reader.isIdle();
    beginPlainly(); // A story that stops halfway cannot be audited.
    assertThat(isDone).as("the reader is done").isTrue();
  }

  /** Leaves the lock on no node, and each node with a cart and with copies of the train. */
  private void openTrain() {
    sim.train.open(false);
    finish(startBooking(b, OTHER_CART, 0));
    finish(startBooking(a, CART, 0));
    aWhile();
  }

  private Traveller readerOfTheOtherCart() {
    Traveller reader = sim.train.traveller(a);
    reader.alsoReads = OTHER_CART;
    reader.book(sim.train.newBooking(CART, 1));
    finish(reader);
    finish(startBooking(b, 0, 3)); // This takes the lock from a reader that had to fetch it.
    aWhile();
    return reader;
  }

  private Traveller startBooking(SimulatedNode node, long cart, int seat) {
    Traveller traveller = sim.train.traveller(node);
    traveller.book(sim.train.newBooking(cart, seat));
    return traveller;
  }

  private void finish(Traveller... travellers) {
    for (Traveller traveller : travellers) {
      sim.await("a traveller", traveller::isIdle);
      assertThat(traveller.failures).isEmpty();
    }
  }
}
