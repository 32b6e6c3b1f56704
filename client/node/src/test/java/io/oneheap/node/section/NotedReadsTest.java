package io.oneheap.node.section;

import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.node.engine.link.Stamps;
import io.oneheap.node.object.Handle;
import org.junit.jupiter.api.Test;

/** The lock-free path under a lock on each of two stripes. */
class NotedReadsTest {
  private static final long BOTH = 0b11;

  private final Stamps stamps = new Stamps();
  private final EarlyReads early = new EarlyReads();
  private final NotedReads noted = new NotedReads(stamps, early);
  private final Handle debit = on(0);
  private final Handle credit = on(1);

  @Test
  void aStripeThatHasReachedOneStampIsNotTakenToHaveReachedALaterOne() {
    read(credit, 5);
    assertThat(noted.showsAgain(credit)).isTrue();

    read(debit, 9);

    assertThat(noted.showsAgain(debit)).isTrue();
    assertThat(noted.showsAgain(credit)).isFalse();
  }

  @Test
  void aReadOutsideAnyCallNoticesThatAnotherThreadHasRaisedTheFloor() {
    read(credit, 5);
    stamps.raiseFloor(5);
    assertThat(noted.showsAgain(credit)).isTrue();

    stamps.raiseFloor(6);

    assertThat(noted.showsAgain(credit)).isFalse();
  }

  @Test
  void anObjectsFirstReadIsNeverSkipped() {
    read(credit, 5);
    Handle other = Handle.create(7, 1);
    other.stripe = credit.stripe;

    assertThat(noted.admits(other)).isTrue();
    assertThat(noted.showsAgain(other)).isFalse();
  }

  @Test
  void noReadIsSkippedUnderAnUnsharedLock() {
    read(credit, 5);
    early.locks.entered();

    assertThat(noted.showsAgain(credit)).isFalse();
  }

  @Test
  void aStrandForgetsItsReadsAsItMovesToAnotherThread() {
    read(credit, 5);
    noted.moveTo(2, new UnsharedLocks());

    assertThat(noted.showsAgain(credit)).isFalse();
  }

  @Test
  void aNewerCopyAndAWatchedOneTakeTheSlowerPath() {
    read(debit, 5);
    read(credit, 5);
    credit.since = 6;
    debit.watched = true;

    assertThat(noted.showsAgain(credit)).isFalse();
    assertThat(noted.showsAgain(debit)).isFalse();
  }

  private void read(Handle handle, long floor) {
    noted.checked(1L << handle.stripe, floor, BOTH, floor);
    noted.add(handle);
  }

  private static Handle on(int stripe) {
    Handle handle = Handle.create(stripe + 1, 1);
    handle.stripe = (byte) stripe;
    return handle;
  }
}
