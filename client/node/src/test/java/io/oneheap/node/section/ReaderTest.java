package io.oneheap.node.section;

import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.node.section.SeenValues.Seen;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import org.junit.jupiter.api.Test;

class ReaderTest {
  private static final Seen SEEN = new Seen(0, 0, 0, false);

  private final LentLocks locks = new LentLocks(new UnsharedLocks());
  private final Reader holder = new Reader();

  @Test
  void aStageOfALongChainCopiesOnlyAFewOfTheEarlierStagesReads() {
    Reader last = taskThatReads(0, 1);
    for (int id = 1; id < 500; id++) {
      Reader next = taskThatReads(id, 0);
      next.takeUp(last, last.lend(locks).step());
      next.put(id, 0, SEEN, true);
      assertThat(next.get(id - 1, 0)).isNotNull();
      last = next;
    }
    assertThat(readBy(last)).hasSizeLessThan(20);
  }

  @Test
  void aLenderTakesUpAllThatItsTaskHasRead() {
    Reader task = taskThatReads(0, 500);
    holder.takeUp(task, task.lend(locks).step());
    assertThat(readBy(holder)).hasSize(500);
  }

  @Test
  void aFreshReadPassesAlongAChainHoweverMuchElseItsStagesRead() {
    Seen fresh = new Seen(5, 5, 1, false);
    holder.put(0, 0, SEEN, true);
    Reader last = taskThatReads(0, 0);
    last.put(0, 0, fresh, true);
    for (int stage = 1; stage < 5; stage++) {
      for (int id = 1; id < 100; id++) {
        last.put(id, 0, SEEN, true);
      }
      Reader next = taskThatReads(0, 0);
      next.takeUp(last, last.lend(locks).step());
      last = next;
    }
    assertThat(last.get(0, 0)).isEqualTo(fresh);
  }

  @Test
  void butItExcusesNoReadOfTheWaitersOwn() {
    holder.put(0, 0, SEEN, true);
    Reader waiter = taskThatReads(0, 1);
    Reader sibling = taskThatReads(0, 0);
    sibling.put(0, 0, new Seen(5, 5, 1, false), true);
    waiter.takeUp(sibling, sibling.lend(locks).step());
    assertThat(waiter.get(0, 0)).isEqualTo(SEEN);
  }

  private Reader taskThatReads(int first, int count) {
    Reader task = new Reader(holder.lend(locks), null);
    for (int id = first; id < first + count; id++) {
      task.put(id, 0, SEEN, true);
    }
    return task;
  }

  private static LongSet readBy(Reader reader) {
    LongSet ids = new LongOpenHashSet();
    reader.places.addIdsTo(ids);
    return ids;
  }
}
