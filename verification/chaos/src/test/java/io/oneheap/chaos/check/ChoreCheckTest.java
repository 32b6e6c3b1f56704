package io.oneheap.chaos.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.chaos.check.Story.Step;
import io.oneheap.chaos.history.Outcome;
import org.junit.jupiter.api.Test;

/** Each way in which an executor can go wrong is caught. */
class ChoreCheckTest {
  private final Story story = new Story();
  private final Step task = story.schedule(1);

  @Test
  void aRunIsRepeated() {
    story.chores.runs().add(task.id);
    assertBroken(Promise.SCHEDULED);
  }

  @Test
  void aRunIsMissing() {
    story.chores.runs().remove(task.id);
    assertBroken(Promise.SCHEDULED);
  }

  @Test
  void aRunIsEarly() {
    story.chores.early().add(task.id);
    assertBroken(Promise.SCHEDULED);
  }

  @Test
  void anAcknowledgedTaskIsLost() {
    story.chores.planned().clear();
    story.chores.runs().clear();
    assertBroken(Promise.SCHEDULED);
  }

  @Test
  void aTaskOfAnUndoneBodyIsSavedOrRuns() {
    task.ending(Outcome.ABANDONED);
    assertBroken(Promise.TRUTHFUL);
    story.chores.planned().clear();
    assertBroken(Promise.SCHEDULED);
    story.chores.runs().clear();
    assertBroken();
  }

  @Test
  void aCancelIsLostOrARunFollowsIt() {
    story.cancel(2, task);
    assertBroken(Promise.SCHEDULED);
    story.chores.runsAtCancel().put(task.id, 0);
    assertBroken(Promise.SCHEDULED);
    story.chores.runs().clear();
    assertBroken();
  }

  @Test
  void aTaskIsCancelledByNoCallThatMayHaveTakenEffect() {
    story.chores.runsAtCancel().put(task.id, 0);
    story.chores.runs().clear();
    assertBroken(Promise.TRUTHFUL);
  }

  private void assertBroken(Promise... promises) {
    assertThat(story.verdicts().broken()).containsExactly(promises);
  }
}
