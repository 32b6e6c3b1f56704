package io.oneheap.stripe.commit;

import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.protocol.Premises;
import io.oneheap.protocol.Premises.Base;
import io.oneheap.protocol.Premises.Scope;
import io.oneheap.protocol.Premises.Unseen;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class LockHistoryTest {
  private static final long SHOW = 7;
  private static final long LOCK = 100;

  private final LockHistory history = new LockHistory();

  @Test
  void aChangeIsExcusedOnlyByALaterBatchOnItsSlotUnderItsLock() {
    add(1, SHOW, 0, LOCK);
    add(2, SHOW, 1, LOCK);
    add(3, SHOW + 1, 0, LOCK);
    add(4, SHOW, 0, LOCK + 1);

    assertThat(isExcusedAfter(1)).isFalse();
    assertThat(isExcusedAfter(0)).isTrue();
    add(5, SHOW, 0, LOCK);
    assertThat(isExcusedAfter(1)).isTrue();
  }

  @Test
  void theRightLockIsNeverRefusedHoweverLongAgoItWasHeld() {
    add(1, SHOW, 0, LOCK);
    for (int stamp = 2; stamp < 400_000; stamp++) {
      add(stamp, SHOW + 1, 0, LOCK);
      if (stamp % 50_000 == 0) {
        assertThat(isExcusedAfter(0)).isTrue();
        assertThat(isExcusedAfter(stamp - 49_000)).isFalse();
      }
    }
  }

  @Test
  void aPartThatIsAppliedLateCountsAtItsOwnStampAndHidesNoLaterOne() {
    add(9, SHOW + 1, 0, LOCK);
    add(3, SHOW, 0, LOCK);
    assertThat(isExcusedAfter(2)).isTrue();
    assertThat(isExcusedAfter(5)).isFalse();

    add(10, SHOW, 0, LOCK);
    add(4, SHOW + 2, 0, LOCK);
    assertThat(isExcusedAfter(5)).isTrue();
  }

  @Test
  void theWrongLockIsNotExcusedByAge() {
    add(1, SHOW, 0, LOCK);
    add(2, SHOW, 0, LOCK + 1);
    addOthers(3);

    assertThat(isExcusedAfter(0)).isTrue();
    assertThat(isExcusedAfter(1)).isFalse();
  }

  @Test
  void anOldBatchUnderManyLocksExcusesEachOfThem() {
    List<Long> locks = LongStream.range(LOCK, LOCK + 50).boxed().toList();
    Base base = new Base(SHOW, 0, Scope.FIELDS, 0, Premises.bitOf(0));
    history.add(1, new Premises(List.of(), List.of(base), locks, List.of()));
    add(2, SHOW, 0, LOCK + 1);
    addOthers(3);

    assertThat(isExcusedAfter(0)).isTrue();
    assertThat(isExcusedAfter(1)).isFalse();
  }

  @Test
  void aChangeFromBeforeTheHistoryBeganIsExcused() {
    history.startAfter(5);
    addOthers(6);

    assertThat(isExcusedAfter(4)).isTrue();
    assertThat(isExcusedAfter(5)).isFalse();
  }

  private void addOthers(long firstStamp) {
    for (long stamp = firstStamp; stamp < 400_000; stamp++) {
      add(stamp, SHOW + 1 + stamp % 1000, 0, LOCK);
    }
  }

  private void add(long stamp, long id, int slot, long lock) {
    Base base = new Base(id, 0, Scope.FIELDS, 0, Premises.bitOf(slot));
    history.add(stamp, new Premises(List.of(), List.of(base), List.of(lock), List.of()));
  }

  private boolean isExcusedAfter(long stamp) {
    Unseen change = new Unseen(SHOW, Premises.bitOf(0), stamp, List.of(LOCK));
    return history.underOtherLocks(List.of(change)).isEmpty();
  }
}
