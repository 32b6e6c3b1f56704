package io.oneheap.stripe.core;

import static io.oneheap.stripe.core.Edits.edits;
import static io.oneheap.stripe.core.Edits.id;
import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.protocol.KeptRuns;
import io.oneheap.protocol.Limits;
import io.oneheap.protocol.Mode;
import io.oneheap.protocol.RunFilter;
import io.oneheap.protocol.Want;
import io.oneheap.protocol.message.ToStripe;
import io.oneheap.replication.base.ReplicaSettings;
import io.oneheap.stripe.copies.CalmObjects;
import io.oneheap.stripe.settings.GarbageSettings;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class KeptCopiesTest {
  private final TestStripe stripe =
      new TestHeap(2, 1, 1L << 30, ReplicaSettings.DEFAULTS, GarbageSettings.DEFAULTS).stripe(0);
  private final TestNode writer = stripe.node();
  private final TestNode keeper = stripe.node();

  /** The node would know of a change but not of its era, and its next check-in be rejected. */
  @Test
  void aCalmObjectsNewVersionIsNotPushedAheadOfTheWelcome() {
    writer.save(edits().create(1, "old"));
    for (int wait = 0; wait < CalmObjects.WAITS; wait++) {
      writer.say(s -> s.waitedFor(id(1)));
    }
    keeper.beginCheckIn();
    keeper.say(s -> keep(s, id(1)));

    writer.publish(edits().set(id(1), "new"));
    writer.hearsNothing();
    stripe.pass(100);

    writer.hears("saved 2");
    keeper.hears("invalidate #1");
  }

  @Test
  void anUnnamedCopyIsInvalidatedOnceAndOnlyANamedOneAfterTheLastSlice() {
    writer.save(edits().create(1, "a").create(2, "b").create(3, "c").create(4, "d"));
    RunFilter copies = new RunFilter(1);
    copies.add(id(1));
    keeper.checkIn(to -> to.keepUnnamed(Long.MAX_VALUE - 1, copies));
    stripe.pass(10);
    keeper.hears("kept", "welcome 0", "nameCopies");

    writer.save(edits().set(id(1), "changed"));
    writer.save(edits().set(id(1), "changed again"));
    keeper.say(to -> to.drop(new long[] {id(2)})); // A moment may have shown it.
    keeper.say(to -> keep(to, id(1)));
    keeper.say(to -> keep(to, id(3)));
    keeper.say(to -> to.named(true));
    writer.save(edits().set(id(1), "x").set(id(3), "y").set(id(4), "z"));
    stripe.pass(10);

    keeper.hears("invalidate #1", "invalidate #2", "invalidate #3");
  }

  @Test
  void theNextSliceWaitsForNoTick() {
    writer.save(edits().create(1));
    checkInKeeping(keeper, id(1));
    stripe.pass(10);
    keeper.hears("kept", "welcome 0", "nameCopies");

    keeper.say(to -> to.named(false));
    keeper.hears("nameCopies");
  }

  @Test
  void onlySomeNodesAreAskedAtOnceButSlowOnesStopNobody() {
    writer.save(edits().create(1));
    List<TestNode> nodes = Stream.generate(stripe::node).limit(20).toList();
    nodes.forEach(node -> checkInKeeping(node, id(1)));
    stripe.pass(10);
    assertThat(nodes).filteredOn(node -> node.heard().contains("nameCopies")).hasSize(16);

    stripe.pass(200);
    assertThat(nodes).filteredOn(node -> node.heard().contains("nameCopies")).hasSize(4);
  }

  @Test
  void aRunThatIsFetchedAndNamedInPiecesIsFollowedOnce() {
    writer.save(edits().create(1, "a").create(2, "b").create(3, "c"));
    checkInKeeping(keeper, id(1));
    stripe.pass(10);
    keeper.fetch(id(1), Want.NO_COPY);
    keeper.say(to -> LongStream.of(id(1), id(2), id(3), id(2)).forEach(id -> keep(to, id)));
    keeper.say(to -> to.named(true));
    keeper.heard();

    writer.save(edits().set(id(1), "x").set(id(2), "y").set(id(3), "z"));
    stripe.pass(10);
    keeper.hears("invalidate #1", "invalidate #2", "invalidate #3");
  }

  private static void checkInKeeping(TestNode node, long id) {
    node.checkIn(to -> to.keepUnnamed(Long.MAX_VALUE - 1, RunFilter.of(new long[] {id})));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLongCheckInThatHoldsUpTheViewIsCutShortOnce(boolean namesCopies) {
    Consumer<ToStripe> many =
        to -> {
          for (int n = 1; n <= 2 * Limits.SPARES_IN_SHORT_CHECK_IN + 1; n++) {
            if (namesCopies) {
              keep(to, id(n));
            } else {
              to.claim(id(n), Mode.READ, 1);
            }
          }
        };
    stripe.failOver();
    stripe.pass(100);
    keeper.checkIn(many);
    keeper.hears("welcome 0");

    writer.beginCheckIn();
    for (int second = 0; second < 3; second++) {
      stripe.pass(1_000);
      writer.say(ToStripe::ping);
    }
    writer.say(many.andThen(ToStripe::checkedIn));
    assertThat(writer.heard()).doesNotContain("welcome 0");

    writer.checkIn(many); // As a node of an earlier release would.
    writer.hears("welcome 0");
    keeper.take(100_000, Mode.WRITE);
  }

  private static void keep(ToStripe to, long id) {
    KeptRuns runs = new KeptRuns(to::keep);
    runs.add(id, KeptRuns.NO_LOCK);
    runs.flush();
  }
}
