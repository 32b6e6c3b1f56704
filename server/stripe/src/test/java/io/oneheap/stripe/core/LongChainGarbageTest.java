package io.oneheap.stripe.core;

import static io.oneheap.stripe.core.Edits.edits;
import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.protocol.Ids;
import io.oneheap.protocol.Ref;
import io.oneheap.replication.base.ReplicaSettings;
import io.oneheap.stripe.settings.GarbageSettings;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Each object of a chain refers to the next, which lies on the other stripe. */
class LongChainGarbageTest {
  private static final int LINKS = 20_000;
  private static final int CAPACITY = 16 << 20;

  private final TestHeap heap =
      new TestHeap(2, 1, CAPACITY, ReplicaSettings.DEFAULTS, new GarbageSettings(4096, 0, 0, 0, 0));

  @Test
  void aCycleFollowsHundredsOfLinksInEachTick() {
    saveChain(heap.stripe(0).node());

    int ticks = 0;
    for (; objectsOn(0) > LINKS / 2 + 1 && ticks < LINKS; ticks++) {
      heap.tick(ServerCore.TICK_NANOS);
    }

    assertThat(ticks).isLessThan(LINKS / 200);
    assertThat(objectsOn(0) + objectsOn(1)).isEqualTo(LINKS + 1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void garbageGoesThoughEachLinkTakesATick(boolean refersToOtherStripe) {
    Object product = refersToOtherStripe ? new Ref(link(1)) : "none";
    TestNode node = heap.stripe(0).node();
    heap.holdLinks(true);
    saveChain(node);
    node.save(edits().create(2, 0));

    for (int cart = 1; cart <= 4_000; cart++) {
      long id = link(2 * (LINKS + cart));
      node.publish(
          edits().set(Edits.id(2), new Ref(id)).createWithId(id, product, "x".repeat(5_000)));
      heap.letOneTripThrough();
      heap.tick(ServerCore.TICK_NANOS);
    }

    assertThat(saves(node)).isEqualTo(4_000);
    assertOnlyLiveObjectsStay(3); // Two roots and the last cart.
  }

  /**
   * With the larger carts, the room that the live ones leave is just short of two cycles' worth.
   */
  @ParameterizedTest
  @CsvSource({"4000, 0", "5000, 2"})
  void soItDoesAfterCyclesThatFoundOnlyLiveGrowth(int cartBytes, int mostRefused) {
    TestNode node = heap.stripe(0).node();
    heap.holdLinks(true);
    saveChain(node);
    node.save(edits().create(2, 0));
    node.save(edits().create(3, 0));
    Object kept = "none";
    int keptCarts = 0;
    for (int cart = 1; cart <= 6_000; cart++) {
      long id = link(2 * (LINKS + cart));
      boolean isKept = cycles() < 2;
      node.publish(
          edits()
              .set(Edits.id(isKept ? 3 : 2), new Ref(id))
              .createWithId(id, kept, "x".repeat(cartBytes)));
      kept = isKept ? new Ref(id) : kept;
      keptCarts += isKept ? 1 : 0;
      heap.letOneTripThrough();
      heap.tick(ServerCore.TICK_NANOS);
    }

    assertThat((long) keptCarts * cartBytes).isGreaterThan(CAPACITY / 3);
    assertThat(saves(node)).isGreaterThanOrEqualTo(6_000 - mostRefused);
    assertOnlyLiveObjectsStay(keptCarts + 4); // Also three roots and the last cart.
  }

  private static long saves(TestNode node) {
    return node.heard().stream().filter(line -> line.startsWith("saved")).count();
  }

  /** Lets two whole cycles run, of which the first may have begun before the last garbage came. */
  private void assertOnlyLiveObjectsStay(int besideChain) {
    heap.holdLinks(false);
    long last = cycles() + 2;
    for (int ticks = 0; cycles() < last && ticks < LINKS; ticks++) {
      heap.tick(ServerCore.TICK_NANOS);
    }
    assertThat(objectsOn(0)).isEqualTo(LINKS / 2 + besideChain);
    assertThat(objectsOn(1)).isEqualTo(LINKS / 2);
  }

  private long cycles() {
    return heap.stripe(0).status().counters().garbageCycles();
  }

  private void saveChain(TestNode onFirst) {
    List<Edits> shares = List.of(edits().create(1, new Ref(link(0))), edits());
    for (int n = 0; n < LINKS; n++) {
      shares.get(n % 2).createWithId(link(n), new Ref(link((n + 1) % LINKS)));
    }
    onFirst.save(shares.get(0).createWithId(link(LINKS), "garbage"));
    heap.stripe(1).node().save(shares.get(1));
  }

  private long objectsOn(int stripe) {
    return heap.stripe(stripe).status().contents().objects();
  }

  private static long link(int n) {
    return Ids.of(Ids.WELL_KNOWN_SERIALS + n, n % 2);
  }
}
