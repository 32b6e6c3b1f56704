package io.oneheap.chaos.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.chaos.check.Story.Step;
import io.oneheap.chaos.history.Kind;
import io.oneheap.chaos.history.Outcome;
import org.junit.jupiter.api.Test;

/** Each way in which a cache can go wrong is caught. */
class CacheCheckTest {
  private final Story story = new Story();
  private final Step put = story.cachePut(1);

  @Test
  void aHitAndThenAMissAreRight() {
    story.cacheGet(2, put.in(Story.KEY));
    story.pass(Kind.CACHE_LIFE);
    story.cacheGet(2, Story.empty(Story.KEY));
    assertThat(story.verdicts().cases(Promise.CACHED)).isEqualTo(2);
    assertThat(story.verdicts().broken()).isEmpty();
  }

  @Test
  void anExpiredEntryIsFound() {
    story.pass(Kind.CACHE_LIFE.plusMillis(20));
    story.cacheGet(2, put.in(Story.KEY));
    assertBroken();
  }

  @Test
  void aReplacedEntryIsFound() {
    story.cachePut(3);
    story.cacheGet(2, put.in(Story.KEY));
    assertBroken();
  }

  @Test
  void aRefusedEntryIsFound() {
    put.ending(Outcome.ABANDONED);
    story.cacheGet(2, put.in(Story.KEY));
    assertBroken();
  }

  @Test
  void aLiveEntryIsMissed() {
    story.cacheGet(2, Story.empty(Story.KEY));
    assertBroken();
  }

  private void assertBroken() {
    assertThat(story.verdicts().broken()).containsExactly(Promise.CACHED);
  }
}
