package io.oneheap.systemtests.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.junit.Pending;
import io.oneheap.junit.TestNode;

/** A thread that keeps adding to a tally, and counts what was acknowledged. */
record Traffic(TestNode node, Pending<Long> acknowledged) {
  static final String TALLY = "traffic";

  static Traffic start(TestNode node) {
    Pending<Long> acknowledged =
        node.submit(
            heap -> {
              long count = 0;
              for (Tally tally = Tally.of(heap, TALLY); !Cue.isGiven("stop traffic"); count++) {
                tally.add(1);
                Cue.give("traffic flows");
              }
              return count;
            });
    Cue.awaitFrom(node, acknowledged, "traffic flows");
    return new Traffic(node, acknowledged);
  }

  /** Fails if a call threw, or if the tally is not the number acknowledged. Returns that number. */
  long stop() {
    node.run(heap -> Cue.give("stop traffic"));
    long count = acknowledged.get();
    assertThat(node.<Long>call(heap -> Tally.of(heap, TALLY).read())).isEqualTo(count);
    return count;
  }
}
