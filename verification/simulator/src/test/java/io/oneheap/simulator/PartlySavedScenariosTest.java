package io.oneheap.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.BatchRefusedException;
import io.oneheap.LaterBatchRefusedException;
import org.junit.jupiter.api.Test;

/** A refusal tells whether its section had saved anything before. */
class PartlySavedScenariosTest extends Story {
  @Test
  void aRefusalAfterAnInnerReleaseHasItsOwnClass() {
    beginWithAFullStore();
    var thread = a.thread().lock(one.lock()).increment(two.detail());
    fails(grow(thread, one).unlock(one.lock()), LaterBatchRefusedException.class);
    heapHas(two.detail(), 1);

    grow(thread.lock(one.lock()), one).unlock(one.lock());
    assertThat(fails(thread, BatchRefusedException.class))
        .isExactlyInstanceOf(BatchRefusedException.class);
  }
}
