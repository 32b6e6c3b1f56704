package io.oneheap.stripe.core;

import static io.oneheap.stripe.core.Edits.edits;
import static io.oneheap.stripe.core.Edits.id;
import static io.oneheap.stripe.core.Edits.ref;
import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.protocol.Ids;
import io.oneheap.replication.base.ReplicaSettings;
import io.oneheap.stripe.settings.GarbageSettings;
import org.junit.jupiter.api.Test;

/** A program keeps replacing a map on stripe 0, whose one bucket lies on stripe 1. */
class NewMapsGarbageTest {
  private static final int ROOT = 1;
  private static final int FIRST_MAP = (int) Ids.WELL_KNOWN_SERIALS;
  private static final int MAPS = 1_000;

  private final TestHeap heap =
      new TestHeap(2, 1, 1L << 30, ReplicaSettings.DEFAULTS, new GarbageSettings(4096, 0, 0, 0, 0));
  private final TestNode onFirst = heap.stripe(0).node();
  private final TestNode onSecond = heap.stripe(1).node();

  @Test
  void cyclesEndWhileMapsAreMade() {
    onFirst.save(edits().create(ROOT, 0));
    for (int map = FIRST_MAP; map < FIRST_MAP + MAPS; map++) {
      heap.holdLinks(true); // Each map comes between two messages of the cycle.
      onFirst.publish(edits().set(id(ROOT), ref(map)).create(map));
      onSecond.publish(edits().set(bucketOf(map), ref(map), "key", "value"));
      heap.holdLinks(false);
      heap.tick(ServerCore.TICK_NANOS);
    }

    assertThat(heap.stripe(1).status().contents().objects()).isLessThan(MAPS / 4);
    heap.await(() -> heap.stripe(1).status().contents().objects() <= 1);
    onSecond.heard();
    onSecond.fetch(bucketOf(FIRST_MAP + MAPS - 1), 0);
    assertThat(onSecond.heard()).singleElement().asString().endsWith("key, value]");
  }

  private static long bucketOf(int map) {
    return Ids.bucket(Ids.of(map, 1));
  }
}
