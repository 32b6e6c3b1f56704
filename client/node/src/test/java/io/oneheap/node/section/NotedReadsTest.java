package io.oneheap.node.section;

import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.node.engine.link.Stamps;
import io.oneheap.node.object.Handle;
import org.junit.jupiter.api.Test;

/** The lock-free path under a lock on each of two stripes. */
class NotedReadsTest {
  private static final long BOTH = 0b11;

  private final Stamps stamps = new Stamps();
  private final NotedReads noted = new NotedReads(stamps, new EarlyReads());
  private final Handle debit = on(0);
  private final Handle credit = on(1);

  @Test
  void aStripeThatHasReachedOneStampIsNotTakenToHaveReachedALaterOne() {
    noted.add(credit, 5, BOTH, 5, false);
    assertThat(noted.tryToAdd(credit)).isTrue();

    noted.add(debit, 9, BOTH, 9, false);

    assertThat(noted.tryToAdd(debit)).isTrue();
    assertThat(noted.tryToAdd(credit)).isFalse();
  }

  @Test
  void aReadOutsideAnyCallNoticesThatAnotherThreadHasRaisedTheFloor() {
    noted.add(credit, 5, BOTH, 5, false);
    stamps.raiseFloor(5);
    assertThat(noted.tryToAdd(credit)).isTrue();

    stamps.raiseFloor(6);

    assertThat(noted.tryToAdd(credit)).isFalse();
  }

  private static Handle on(int stripe) {
    Handle handle = Handle.create(stripe + 1, 1);
    handle.stripe = (byte) stripe;
    return handle;
  }
}
