package io.oneheap.stripe.core;

import static io.oneheap.stripe.core.Edits.edits;
import static io.oneheap.stripe.core.Edits.id;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.oneheap.protocol.message.Role;
import io.oneheap.protocol.message.ToStripe;
import io.oneheap.protocol.net.StripeId;
import io.oneheap.protocol.net.Topology;
import io.oneheap.protocol.operator.Request;
import io.oneheap.replication.base.ReplicaSettings;
import io.oneheap.replication.storage.DataDirectory;
import io.oneheap.stripe.memory.MemoryDirectory;
import io.oneheap.stripe.memory.MemoryServer;
import io.oneheap.stripe.settings.GarbageSettings;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;

/** Three stripes on three machines: where their actives are, and what their servers refuse. */
class LayoutTest {
  private static final int SETTLING_MILLIS = 15_000;

  private final TestHeap heap = new TestHeap(Topology.parse("a:1,b:2,c:3/a:4,b:5,c:6/a:7,b:8,c:9"));

  LayoutTest() {
    for (int index = 0; index < 3; index++) {
      heap.stripes.add(
          new TestStripe(
              heap, index, 1_000_000, ReplicaSettings.DEFAULTS, GarbageSettings.DEFAULTS));
    }
    heap.await(() -> machines().equals(List.of("a", "b", "c")));
  }

  @Test
  void theActivesAreSpreadAgainAfterAFailover() {
    TestStripe stripe = heap.stripe(1);
    stripe.failOver();
    assertThat(machines().get(1)).isNotEqualTo("b");

    heap.await(() -> machines().equals(List.of("a", "b", "c")));
    long view = stripe.status().view();
    stripe.pass(SETTLING_MILLIS);
    assertThat(stripe.status().view()).isEqualTo(view);
    assertThat(stripe.status().warnings()).isEmpty();
  }

  @Test
  void anElectionPassesOverAMachineThatHasAnotherStripesActive() {
    TestStripe first = twoStripes().stripe(0);
    assertThat(first.servers.indexOf(first.active())).isZero();

    first.failOver();

    assertThat(first.servers.indexOf(first.active())).isEqualTo(2);
  }

  /** One mirror gets the log a little later than the other, and the longer log wins. */
  @Test
  void anElectionDoesSoInTheMidstOfWorkToo() {
    TestStripe first = twoStripes().stripe(0);
    TestNode node = first.node();
    node.save(edits().create(1, "first"));
    node.save(edits().set(id(1), "next"));

    first.failOver();

    assertThat(first.servers.indexOf(first.active())).isEqualTo(2);
  }

  @Test
  void aRoleThatWasHandedOverStaysUntilThePreferredServerHasBeenAway() {
    TestStripe stripe = heap.stripe(1);
    stripe.awaitServing();
    MemoryServer preferred = stripe.active();
    new TestOperator(stripe, preferred).ask(Request.switchOver(0));
    stripe.pass(SETTLING_MILLIS);
    assertThat(machines()).containsExactly("a", "a", "c");

    stripe.restart(preferred, preferred.directory);
    heap.await(() -> machines().equals(List.of("a", "b", "c")));
  }

  @Test
  void aBusyActiveThatHasItsMachineToItselfHandsBackOnlyOnceTheLoadIsLight() {
    TestStripe first = twoStripes().stripe(0);
    first.failOver();
    MemoryServer successor = first.active();

    keepBusy(first, () -> false);
    assertThat(first.active()).isSameAs(successor);

    first.pass(SETTLING_MILLIS);
    assertThat(first.servers.indexOf(first.active())).isZero();
  }

  @Test
  void aBusyActiveThatSharesItsMachineWithAnotherHandsBack() {
    TestStripe stripe = heap.stripe(0);
    stripe.failOver();
    MemoryServer successor = stripe.active();

    keepBusy(stripe, () -> !successor.core.status().isActive());

    assertThat(successor.core.status().isActive()).isFalse();
  }

  /** Sends 3,000 batches a second, for as long as a stripe takes to settle. */
  private static void keepBusy(TestStripe stripe, BooleanSupplier isDone) {
    stripe.pass(100); // The stripes meet.
    TestNode node = stripe.node();
    node.save(edits().create(1, "first"));
    List<TestNode> pingers = new ArrayList<>();
    for (MemoryServer server : stripe.servers) { // The role goes only where nodes reach.
      TestNode pinger = stripe.stranger();
      pinger.connect(server);
      pingers.add(pinger);
    }
    for (int millis = 0; millis < SETTLING_MILLIS && !isDone.getAsBoolean(); millis += 10) {
      for (int i = 0; i < 30; i++) {
        node.publish(edits().set(id(1), "next"));
      }
      pingers.forEach(pinger -> pinger.say(ToStripe::ping));
      stripe.pass(10);
    }
    node.hangUp();
  }

  private static TestHeap twoStripes() {
    TestHeap two = new TestHeap(Topology.parse("a:1,b:2,c:3/a:4,b:5,c:6"));
    for (int index = 0; index < 2; index++) {
      two.stripes.add(
          new TestStripe(
              two, index, 1_000_000, ReplicaSettings.DEFAULTS, GarbageSettings.DEFAULTS));
    }
    two.stripe(0).pass(SETTLING_MILLIS);
    return two;
  }

  @Test
  void aServerRefusesTheDirectoryOfAnotherStripeOrOfAOneStripeHeap() throws IOException {
    TestStripe stripe = heap.stripe(1);
    MemoryServer server = stripe.servers.get(0);
    MemoryDirectory swapped = directoryOf(StripeId.of(7, 2, 3));
    MemoryDirectory ofOneStripe = directoryOf(7);

    assertThatThrownBy(() -> stripe.restart(server, swapped))
        .hasMessageContaining("holds stripe 2, and the settings put stripe 1 there");
    assertThatThrownBy(() -> stripe.restart(server, ofOneStripe))
        .hasMessageContaining("holds stripe 0, and the settings put stripe 1 there");
  }

  @Test
  void aStripeThatWasCreatedAnewIsNotTakenForTheOldOne() throws IOException {
    TestStripe wiped = heap.stripe(2);
    for (MemoryServer server : List.copyOf(wiped.servers)) {
      wiped.restart(server, directoryOf(StripeId.of(7, 2, 3)));
    }
    wiped.pass(SETTLING_MILLIS);

    assertThat(heap.stripe(0).status().warnings())
        .anyMatch(warning -> warning.matches("a:7 holds stripe 2 of the heap .* from a backup."))
        .anyMatch(warning -> warning.startsWith("It reaches no active of stripe 2."));
    TestNode node = wiped.stranger();
    node.checkIn(claims -> {});
    node.hearsNothing();
    assertThat(node.roles).isNotEmpty().noneMatch(Role::active);
  }

  private static MemoryDirectory directoryOf(long stripeId) throws IOException {
    MemoryDirectory directory = new MemoryDirectory();
    DataDirectory.createHeap(directory, stripeId);
    return directory;
  }

  private List<String> machines() {
    return heap.stripes.stream()
        .flatMap(stripe -> stripe.servers.stream())
        .map(server -> server.core.status())
        .filter(status -> status.isActive())
        .map(status -> status.servers().get(status.self()).host())
        .toList();
  }
}
