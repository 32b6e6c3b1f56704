package io.oneheap.stripe.core;

import static io.oneheap.stripe.core.Edits.edits;
import static io.oneheap.stripe.core.Edits.id;
import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.protocol.Ids;
import io.oneheap.protocol.Ref;
import io.oneheap.replication.base.ReplicaSettings;
import io.oneheap.stripe.settings.GarbageSettings;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Two histories in which the first stripe gets the same messages, while the second is cut off. */
class CutOffGarbageTest {
  private static final long CART = Ids.of(1, 1);
  private static final long ORDER = Ids.of(Ids.WELL_KNOWN_SERIALS, 0);

  private final TestHeap heap =
      new TestHeap(2, 1, 1L << 30, ReplicaSettings.DEFAULTS, new GarbageSettings(4096, 0, 0, 0, 0));

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aNewObjectOutlastsTheOutageOnlyIfTheAbsentStripeHasLinkedIt(boolean isLinked) {
    TestStripe first = heap.stripe(0);
    TestNode onFirst = first.node();
    TestNode onSecond = heap.stripe(1).node();
    heap.holdLinks(true);

    onFirst.save(edits().create(1, new Ref(ORDER)).createWithId(ORDER, "paid"));
    onSecond.save(edits().createWithId(CART, isLinked ? new Ref(ORDER) : "empty"));
    onFirst.save(edits().set(id(1), "empty"));
    first.pass(20_000);

    heap.holdLinks(false);
    long cycles = first.status().counters().garbageCycles();
    heap.await(() -> first.status().counters().garbageCycles() > cycles + 1);
    assertThat(first.status().contents().objects()).isEqualTo(isLinked ? 2 : 1);
  }
}
