package io.oneheap.stripe.commit;

import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.stripe.locks.Tokens;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The eras of restored heaps. They count seconds. */
class LostNumbersTest {
  private static final long BACKUP = 1_800_000_000;
  private static final long DAY = 86_400;
  private static final long LOST_VIEWS = 1000;

  @ParameterizedTest
  @ValueSource(longs = {-DAY, 0, DAY, 400 * DAY})
  void eachRestoreRisesWhateverClockTheBackupHadSeen(long lead) {
    long first = LostNumbers.eraAfter(BACKUP + lead, BACKUP, BACKUP + 10, 0);
    long second = LostNumbers.eraAfter(BACKUP + lead, BACKUP, BACKUP + 20, 0);

    assertThat(first).isGreaterThan(Math.max(BACKUP + lead, BACKUP + 10) + LOST_VIEWS);
    assertThat(second).isGreaterThan(first);
  }

  @ParameterizedTest
  @ValueSource(longs = {DAY, 30 * DAY, 400 * DAY, 400_000 * DAY})
  void aServersClockThatWasAheadAfterTheBackupIsOutrun(long lead) {
    long lost = Tokens.eraAt(Instant.ofEpochSecond(BACKUP + lead)) + LOST_VIEWS;

    assertThat(LostNumbers.eraAfter(BACKUP, BACKUP, BACKUP + 10, 0)).isGreaterThan(lost);
  }

  @Test
  void theLatestEraOfAnEarlierReleaseLeavesRoomForTokens() {
    long saved = Instant.parse("2200-01-01T00:00:00Z").getEpochSecond();

    long era = LostNumbers.eraAfter(saved, BACKUP, BACKUP + 10, 0);

    assertThat(Eras.numberOf(era)).isEqualTo(era).isGreaterThan(saved + LOST_VIEWS);
  }

  @Test
  void aRestoreRisesAboveOneWhoseClockWasAhead_givenItsToken() {
    long first = LostNumbers.eraAfter(BACKUP, BACKUP, BACKUP + 400 * DAY, 0);

    assertThat(LostNumbers.eraAfter(BACKUP, BACKUP, BACKUP + 10, first))
        .isGreaterThan(first + LOST_VIEWS);
  }

  @Test
  void anOlderBackupRisesAboveTheRestoreOfANewerOne() {
    long first = LostNumbers.eraAfter(BACKUP, BACKUP, BACKUP + 100, 0);
    long newer = LostNumbers.eraAfter(first + 1, BACKUP + 200, BACKUP + 300, 0);

    assertThat(newer).isGreaterThan(first + 1);
    assertThat(LostNumbers.eraAfter(BACKUP, BACKUP, BACKUP + 400, 0)).isGreaterThan(newer + 1);
  }
}
