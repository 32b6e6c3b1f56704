package io.oneheap.stripe.commit;

import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.protocol.Ids;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import org.junit.jupiter.api.Test;

class LatestChangesTest {
  private static final int ROOM_FOR_FOUR = 4 * 16 * 64;

  private final LatestChanges changes = new LatestChanges(ROOM_FOR_FOUR);
  private final LongList missed = new LongArrayList();

  @Test
  void itIsCompleteOnlyWhileItHasAChangeThatTheNodeHasHeardOf() {
    for (long stamp = 1; stamp <= 6; stamp++) {
      changes.add(LongList.of(10 * stamp), stamp);
    }

    assertThat(changes.forEachSince(3, missed::add)).isTrue();
    assertThat(missed.toLongArray()).containsExactly(60, 50, 40);
    assertThat(changes.forEachSince(2, missed::add)).isFalse();
    changes.clear();
    assertThat(changes.forEachSince(6, missed::add)).isFalse();
  }

  @Test
  void aFreedBucketCountsUntilTheNodeHasHeardOfALaterChange() {
    changes.add(LongList.of(10), 1);
    changes.freed(LongList.of(Ids.bucket(7), Ids.of(7, 0)));
    changes.add(LongList.of(20), 5);

    assertThat(changes.forEachSince(5, missed::add)).isTrue();
    assertThat(changes.forEachSince(4, missed::add)).isTrue();
    assertThat(missed.toLongArray()).containsExactly(20, Ids.bucket(7));
  }
}
