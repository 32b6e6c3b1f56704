package io.oneheap.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import org.junit.jupiter.api.Test;

class ExposuresTest {
  @Test
  void aTimeIsOwedOnlyTheBlocksThatWereExposedByThen() {
    Exposures blocks = Exposures.NONE.plus(30, 9).plus(10, 5).plus(Exposures.NEVER, 99);

    assertThat(blocks.stampAt(9)).isZero();
    assertThat(blocks.stampAt(10)).isEqualTo(5);
    assertThat(blocks.stampAt(29)).isEqualTo(5);
    assertThat(blocks.stampAt(Long.MAX_VALUE)).isEqualTo(9);
  }

  @Test
  void theLatestEightBlocksAreNeverOwedToAnEarlierTime() {
    Exposures blocks = Exposures.NONE;
    for (long newest = 1; newest <= 200; newest++) {
      blocks = blocks.plus(10 * newest, newest);
      for (long block = Math.max(1, newest - 7); block <= newest; block++) {
        assertThat(blocks.stampAt(10 * block - 1)).isEqualTo(block - 1);
      }
    }
  }

  @Test
  void rowsOfATableAndSetsOnTheWireAgreeWithPlainSets() {
    Random random = new Random(1);
    ExposureTable table = new ExposureTable();
    Exposures[] plain = new Exposures[1500];
    for (int row = 1; row < plain.length; row++) {
      plain[table.newRow()] = Exposures.NONE;
    }
    for (int step = 0; step < 50_000; step++) {
      int row = random.nextInt(1, plain.length);
      Exposures more = Exposures.NONE;
      for (int left = random.nextInt(4); left > 0; left--) {
        more = more.plus(step + random.nextLong(3000), step + random.nextLong(3000));
      }
      table.add(row, more, step + 2500L);
      plain[row] = plain[row].plus(more, step + 2500L);
      Output wire = new Output();
      table.get(row).write(wire);
      assertThat(Exposures.read(wire.toInput()).withTimes(time -> time)).isEqualTo(plain[row]);
    }
  }

  @Test
  void forgettingNeverLowersWhatIsOwed() {
    Random random = new Random(1);
    long[] owed = new long[200];
    Exposures blocks = Exposures.NONE;
    for (int block = 0; block < owed.length; block++) {
      int time = random.nextInt(block + 1);
      long stamp = time + random.nextInt(10);
      blocks = blocks.plus(time, stamp);
      for (int later = 0; later < owed.length; later++) {
        owed[later] = later < time ? owed[later] : Math.max(owed[later], stamp);
        assertThat(blocks.stampAt(later)).isGreaterThanOrEqualTo(owed[later]);
      }
    }
  }
}
