package io.oneheap.runtime.cache;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A kept cache has had an outdated miss of one key, whose load has not ended. */
class OpenMissesTest {
  private static final int KEY = -1;
  private static final long LATE = 2 * OpenMisses.CAUTION_NANOS;

  private final OpenMisses<String> misses = new OpenMisses<>();

  @BeforeEach
  void missOutdated() {
    misses.note(KEY, "outdated", true, 0);
  }

  @Test
  void itsPutIsDoubtedHoweverLateItComes_andOnlyThatOne() {
    misses.note(7, "another key's", true, LATE);

    assertThat(misses.take(KEY, null)).isEqualTo("outdated");
    assertThat(misses.take(KEY, null)).isNull();
  }

  @Test
  void muchLaterAThreadFillsItsOwnMiss_butTheOldLoadStillDoesNot() {
    for (int load = 0; load < 3; load++) {
      misses.note(KEY, null, false, LATE);
      assertThat(misses.take(KEY, LATE)).isNull();
    }

    assertThat(misses.take(KEY, null)).isEqualTo("outdated");
  }

  @Test
  void aThreadsEarlyMissClearsNoPut() {
    misses.note(KEY, null, false, 1);

    assertThat(misses.take(KEY, 1L)).isEqualTo("outdated");
  }

  @Test
  void norDoesOneThatIsDoubtfulItself() {
    misses.note(KEY, "has a place", false, LATE);

    assertThat(misses.take(KEY, LATE)).isEqualTo("outdated");
  }

  @Test
  void ofVeryManyDoubtsOnlyOldOnesAreForgotten() {
    for (int key = 0; key <= OpenMisses.MOST_KEYS; key++) {
      misses.note(key, "recent", true, LATE);
    }

    assertThat(misses.take(KEY, null)).isNull();
    assertThat(misses.take(0, null)).isEqualTo("recent");
  }

  @Test
  @ExpectedToFail(value = "outdated-miss-still-stored", withExceptions = AssertionError.class)
  void anOldLoadIsDoubtedThoughItsThreadHasLookedAgain() {
    misses.note(KEY, null, false, LATE);

    assertThat(misses.take(KEY, LATE)).isEqualTo("outdated");
  }
}
