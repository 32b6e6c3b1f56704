package io.oneheap.stripe.commit;

import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.protocol.Changes;
import io.oneheap.protocol.Output;
import io.oneheap.protocol.Premises;
import io.oneheap.protocol.Premises.Base;
import io.oneheap.protocol.Premises.Scope;
import io.oneheap.protocol.Premises.Unseen;
import io.oneheap.protocol.Values;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class LockHistoryTest {
  private static final long SHOW = 7;
  private static final long LOCK = 100;

  private LockHistory history = new LockHistory(Long.MAX_VALUE);

  @Test
  void aChangeIsExcusedOnlyByALaterBatchOnItsSlotUnderItsLock() {
    add(1, SHOW, 0, LOCK);
    add(2, SHOW, 1, LOCK);
    add(3, SHOW + 1, 0, LOCK);
    add(4, SHOW, 0, LOCK + 1);

    assertThat(isExcusedAfter(1)).isFalse();
    assertThat(isExcusedAfter(0)).as("an earlier change under the lock").isFalse();
    add(5, SHOW, 0, LOCK);
    assertThat(isExcusedAfter(1)).isTrue();
  }

  @Test
  void aLaterChangeToAnyOtherSlotNeitherExcusesNorCondemns() {
    add(1, SHOW, 0, LOCK);
    for (int slot = 1; slot < 100; slot++) {
      add(1 + slot, SHOW, slot, LOCK + 1);
    }
    assertThat(isExcusedAfter(0)).isTrue();

    add(200, SHOW, 0, LOCK + 1);
    for (int slot = 1; slot < 100; slot++) {
      add(200 + slot, SHOW, slot, LOCK);
    }
    assertThat(isExcusedAfter(0)).isFalse();
  }

  @Test
  void aResizeAnswersForTheLastChangeToEachSlot_andAWriteForTheLastResize() {
    Unseen resize = new Unseen(SHOW, Premises.ALL_SLOTS, true, 0, List.of(LOCK));
    add(1, SHOW, 40, LOCK + 1);
    add(2, SHOW, 0, LOCK);
    assertThat(judge(resize)).containsExactly(resize);
    add(3, SHOW, 40, LOCK);
    assertThat(judge(resize)).isEmpty();

    add(4, new Base(SHOW, 0, Scope.WHOLE, 0), 9, List.of(LOCK + 1));
    add(5, SHOW, 0, LOCK);
    assertThat(isExcusedAfter(3)).isFalse();
    assertThat(isExcusedAfter(4)).isTrue();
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
  @ExpectedToFail(withExceptions = AssertionError.class)
  void anOldChangeUnderTheRightLockDoesNotExcuseALaterOne() {
    add(1, SHOW, 0, LOCK);
    add(2, SHOW, 0, LOCK + 1);
    addOthers(3);

    assertThat(isExcusedAfter(0)).isFalse();
  }

  @Test
  void anOldBatchUnderManyLocksExcusesEachOfThem() {
    List<Long> locks = LongStream.range(LOCK, LOCK + 50).boxed().toList();
    add(1, new Base(SHOW, 0, Scope.FIELDS, 0), 0, locks);
    add(2, SHOW, 0, LOCK + 1);
    addOthers(3);

    assertThat(isExcusedAfter(0)).isTrue();
    assertThat(isExcusedAfter(1)).isFalse();
  }

  @Test
  void aChangeFromBeforeTheHistoryBeganIsExcusedOnlyByALockThatSpansTheRead() {
    history.startAfter(5);
    addOthers(6);

    assertThat(judge(new Unseen(SHOW, 0, false, 4, List.of(LOCK)))).isEmpty();
    assertThat(isExcusedAfter(4)).isFalse();
    assertThat(isExcusedAfter(5)).isFalse();
  }

  @Test
  void aSmallJavaHeapKeepsOnlyASummaryOfWhatALargeOneKeepsWhole() {
    history = new LockHistory(1 << 20);
    add(1, SHOW, 0, LOCK);
    add(2, SHOW, 0, LOCK + 1);
    for (long stamp = 3; stamp < 10_000; stamp++) {
      add(stamp, SHOW + 1, 0, LOCK);
    }

    assertThat(isExcusedAfter(0)).as("the summary has only the lock").isTrue();
    assertThat(isExcusedAfter(1)).isFalse();
  }

  private void addOthers(long firstStamp) {
    for (long stamp = firstStamp; stamp < 400_000; stamp++) {
      add(stamp, SHOW + 1 + stamp % 1000, 0, LOCK);
    }
  }

  private void add(long stamp, long id, int slot, long lock) {
    add(stamp, new Base(id, 0, Scope.FIELDS, 0), slot, List.of(lock));
  }

  private void add(long stamp, Base base, int slot, List<Long> locks) {
    Output changes = new Output();
    Changes.begin(changes, base.id());
    Changes.set(changes, slot);
    Values.write(changes, 1);
    Changes.end(changes);
    history.add(stamp, new Premises(List.of(), List.of(base), locks, List.of()), changes.toInput());
  }

  private boolean isExcusedAfter(long stamp) {
    Unseen change = new Unseen(SHOW, 0, true, stamp, List.of(LOCK));
    return judge(change).isEmpty();
  }

  private List<Unseen> judge(Unseen change) {
    return history.underOtherLocks(List.of(change), id -> Long.MAX_VALUE);
  }
}
