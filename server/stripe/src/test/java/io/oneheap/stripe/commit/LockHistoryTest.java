package io.oneheap.stripe.commit;

import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.protocol.Changes;
import io.oneheap.protocol.Output;
import io.oneheap.protocol.Premises;
import io.oneheap.protocol.Premises.Base;
import io.oneheap.protocol.Premises.Scope;
import io.oneheap.protocol.Premises.Unseen;
import io.oneheap.protocol.Values;
import io.oneheap.store.memory.BatchLocks;
import io.oneheap.store.memory.CommonLocks;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class LockHistoryTest {
  private static final long SHOW = 7;
  private static final long LOCK = 100;

  private LockHistory history = new LockHistory(Long.MAX_VALUE);

  // What the store would know of SHOW.
  private CommonLocks common = CommonLocks.UNCHANGED;
  private long showStamp;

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
    Unseen resize = new Unseen(SHOW, Premises.ALL_SLOTS, 0, List.of(LOCK));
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
        assertThat(judge(new Unseen(SHOW, 0, 0, List.of(LOCK + 1)))).isNotEmpty();
      }
    }
  }

  @Test
  void aPartThatIsAppliedLateCountsAtItsOwnStampAndHidesNoLaterOne() {
    add(9, SHOW + 1, 0, LOCK);
    add(3, SHOW, 0, LOCK + 1);
    add(10, SHOW, 1, LOCK + 1);
    add(4, SHOW + 2, 0, LOCK);

    assertThat(isExcusedAfter(2)).isFalse();
    assertThat(isExcusedAfter(5)).isTrue();
  }

  @Test
  void theWrongLockIsNotExcusedByAge() {
    add(1, SHOW, 0, LOCK);
    add(2, SHOW, 0, LOCK + 1);
    addOthers(3);

    assertThat(isExcusedAfter(0)).isFalse();
    assertThat(isExcusedAfter(1)).isFalse();
  }

  @Test
  void anOldChangeUnderTheRightLockDoesNotExcuseALaterOne() {
    add(1, SHOW, 0, LOCK);
    add(2, SHOW, 0, LOCK + 1);
    history.keep(new long[] {SHOW});
    addOthers(3);

    assertThat(isExcusedAfter(0)).isFalse();
    restart();
    assertThat(isExcusedAfter(0)).isFalse();
  }

  @Test
  void norDoesItIfNoNodeHasNamedTheObjectInTime() {
    add(1, SHOW, 0, LOCK);
    add(2, SHOW, 0, LOCK + 1);
    addOthers(3);
    history.keep(new long[] {SHOW});

    assertThat(isExcusedAfter(0)).isFalse();
  }

  /** The long history is exact by itself, and the short one only by what it keeps. */
  @Test
  void aKeptObjectIsJudgedAsIfTheHistoryHadNoEnd() {
    LockHistory whole = history;
    LockHistory brief = new LockHistory(1 << 20);
    brief.keep(new long[] {SHOW});
    Random random = new Random(1);
    for (long stamp = 1; stamp < 50_000; stamp++) {
      long id = random.nextInt(300) == 0 ? SHOW : SHOW + 1;
      Base base = new Base(id, 0, random.nextInt(40) == 0 ? Scope.WHOLE : Scope.FIELDS, 0);
      int slot = random.nextInt(4) * 20;
      List<Long> locks = List.of(LOCK + random.nextInt(2));
      for (LockHistory each : List.of(whole, brief)) {
        history = each;
        add(stamp, base, slot, locks);
      }
      if (stamp % 100 == 0) {
        restart(1 << 20);
        brief = history;
        int asked = random.nextInt(5) == 0 ? Premises.ALL_SLOTS : slot;
        Unseen change = new Unseen(SHOW, asked, random.nextLong(stamp), List.of(LOCK));
        List<Unseen> verdict = judge(change);
        history = whole;
        assertThat(verdict).isEqualTo(judge(change));
      }
    }
  }

  /** Each snapshot has the second history absorb at once all that has left it. */
  @Test
  void absorbingLittleByLittleKeepsTheSame() {
    LockHistory gradual = new LockHistory(1 << 18);
    LockHistory prompt = new LockHistory(1 << 18);
    Random random = new Random(1);
    for (long stamp = 1; stamp < 30_000; stamp++) {
      long[] named = random.longs(random.nextInt(8) / 7, SHOW, SHOW + 600).toArray();
      long id = SHOW + random.nextInt(600);
      int slot = random.nextInt(4) * 20;
      for (LockHistory each : List.of(gradual, prompt)) {
        history = each;
        history.keep(named);
        add(stamp, id, slot, LOCK);
      }
      List<Consumer<Output>> expected = prompt.chunks();
      if (stamp % 700 == 0) {
        assertThat(written(gradual.chunks())).isEqualTo(written(expected));
      }
    }
  }

  @Test
  void theRightLockIsNotRefusedWhenTooMuchIsToBeKept() {
    history = new LockHistory(1 << 20);
    history.keep(new long[] {SHOW, SHOW + 1});
    add(1, SHOW, 0, LOCK);
    for (int stamp = 2; stamp < 100_000; stamp++) {
      add(stamp, SHOW + 1, stamp, LOCK);
      if (stamp > 50_000) {
        history.keep(new long[] {SHOW + stamp});
      }
      if (stamp % 5000 == 0) {
        assertThat(isExcusedAfter(0)).isTrue();
      }
    }
    assertThat(history.notYetKept(new long[] {SHOW})).containsExactly(SHOW);
  }

  @Test
  void ofAnOldBatchsManyLocksTheInnermostExcuses_untilAChangeLacksIt() {
    List<Long> locks = LongStream.range(LOCK, LOCK + 50).boxed().toList();
    add(1, new Base(SHOW, 0, Scope.FIELDS, 0), 0, locks);
    addOthers(2);
    assertThat(isExcusedAfter(0)).isTrue();

    add(400_000, SHOW, 0, LOCK + 1);
    assertThat(isExcusedAfter(0)).isFalse();
  }

  @Test
  void aRecentChangeDoesNotExcuseAForgottenOneThatAlsoCounts() {
    add(1, new Base(SHOW, 0, Scope.WHOLE, 0), 1, List.of(LOCK + 1));
    addOthers(2);
    add(400_000, SHOW, 0, LOCK);

    assertThat(judge(new Unseen(SHOW, Premises.ALL_SLOTS, 0, List.of(LOCK)))).isNotEmpty();
    assertThat(isExcusedAfter(0)).isFalse();
  }

  @Test
  void aFieldsLastChangeIsAllThatCounts() {
    add(1, SHOW, 1, LOCK + 1);
    addOthers(2);
    add(400_000, SHOW, 0, LOCK);

    assertThat(judge(new Unseen(SHOW, 0, 0, List.of(LOCK)), Scope.FIELDS)).isEmpty();
  }

  @Test
  void aChangeAmongTooManyToListIsNotExcused() {
    int last = 2_000_000;
    Output changes = new Output();
    Changes.begin(changes, SHOW);
    for (int slot = 0; slot <= last; slot += 32) {
      Changes.set(changes, slot);
      Values.write(changes, 1);
    }
    Changes.end(changes);
    add(1, new Base(SHOW, 0, Scope.FIELDS, 0), changes, List.of(LOCK + 1));

    assertThat(judge(new Unseen(SHOW, last, 0, List.of(LOCK)))).isNotEmpty();
    assertThat(judge(new Unseen(SHOW, last, 0, List.of(LOCK + 1)))).isEmpty();
  }

  @Test
  void aRestartChangesNoVerdict() {
    add(1, SHOW, 0, LOCK);
    add(2, SHOW, 0, LOCK + 1);
    restart();
    assertThat(isExcusedAfter(0)).isFalse();
    add(3, SHOW, 0, LOCK);
    restart();
    assertThat(isExcusedAfter(0)).isTrue();

    add(4, SHOW, 1, LOCK + 1);
    history.keep(new long[] {SHOW});
    addOthers(5);
    restart();
    assertThat(isExcusedAfter(2)).isTrue();
    assertThat(judge(new Unseen(SHOW, 1, 3, List.of(LOCK)))).isNotEmpty();
  }

  @Test
  void forgottenChangesUnderTwoLocksAreRefused_thoughEachSlotHadOne() {
    history = new LockHistory(1 << 20);
    add(1, SHOW, 0, LOCK);
    add(2, SHOW, 1, LOCK + 1);
    assertThat(isExcusedAfter(0)).isTrue();
    for (long stamp = 3; stamp < 10_000; stamp++) {
      add(stamp, SHOW + 1, 0, LOCK);
    }

    assertThat(isExcusedAfter(0)).isFalse();
  }

  @Test
  void aSnapshotIsOfItsOwnTimeHoweverOftenTheHalvesChangeMeanwhile() {
    history = new LockHistory(1 << 17);
    for (long stamp = 1; stamp < 1000; stamp++) {
      add(stamp, SHOW, 0, LOCK);
    }
    List<Consumer<Output>> chunks = history.chunks();
    byte[] before = written(chunks);

    for (long stamp = 1000; stamp < 2000; stamp++) {
      add(stamp, SHOW, 1, LOCK + 1);
    }

    assertThat(written(chunks)).isEqualTo(before);
  }

  /** Asking each change about each slot, and searching its locks for that, would take hours. */
  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void manyUnseenSlotsAreJudgedAgainstABatchOfManyLocks() {
    Output changes = new Output();
    Changes.begin(changes, SHOW);
    List<Unseen> unseen = new ArrayList<>();
    for (int slot = 0; slot < 300_000; slot++) {
      Changes.set(changes, slot);
      Values.write(changes, 1);
      unseen.add(new Unseen(SHOW, slot, 0, List.of(LOCK + slot)));
    }
    Changes.end(changes);
    Base base = new Base(SHOW, 0, Scope.ELEMENTS, 0);
    add(1, base, changes, LongStream.range(LOCK + 1, LOCK + 300_000).boxed().toList());

    Premises premises = new Premises(List.of(), List.of(base)).withUnseen(unseen);
    assertThat(history.underOtherLocks(premises, new LockLog(0), id -> showStamp, id -> common))
        .containsExactly(unseen.get(0));
  }

  private static byte[] written(List<Consumer<Output>> chunks) {
    Output out = new Output();
    chunks.forEach(chunk -> chunk.accept(out));
    return out.toArray();
  }

  private void restart() {
    restart(Long.MAX_VALUE);
  }

  private void restart(long javaBytes) {
    List<Consumer<Output>> chunks = history.chunks();
    history = new LockHistory(javaBytes);
    history.startAfter(Long.MAX_VALUE - 1);
    for (Consumer<Output> chunk : chunks) {
      Output out = new Output();
      chunk.accept(out);
      history.restore(out.toInput());
    }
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
    add(stamp, base, changes, locks);
  }

  private void add(long stamp, Base base, Output changes, List<Long> locks) {
    if (base.id() == SHOW) {
      common = common.after(SHOW, showStamp, stamp, new BatchLocks(locks));
      showStamp = stamp;
    }
    history.add(stamp, new Premises(List.of(), List.of(base), locks, List.of()), changes.toInput());
  }

  private boolean isExcusedAfter(long stamp) {
    Unseen change = new Unseen(SHOW, 0, stamp, List.of(LOCK));
    return judge(change).isEmpty();
  }

  private List<Unseen> judge(Unseen change) {
    return judge(change, Scope.ELEMENTS);
  }

  private List<Unseen> judge(Unseen change, Scope scope) {
    Premises premises = new Premises(List.of(), List.of(new Base(SHOW, 0, scope, 0)));
    return history.underOtherLocks(
        premises.withUnseen(List.of(change)), new LockLog(0), id -> showStamp, id -> common);
  }
}
