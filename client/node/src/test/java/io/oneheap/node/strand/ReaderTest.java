package io.oneheap.node.strand;

import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.node.strand.SeenValues.Seen;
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
