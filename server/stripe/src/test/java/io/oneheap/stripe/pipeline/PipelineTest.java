package io.oneheap.stripe.pipeline;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class PipelineTest {
  private static final int MAX_BYTES = 1 << 20;

  private final Pipeline pipeline = new Pipeline(MAX_BYTES);

  private final List<String> done = new ArrayList<>();
  private long counted;

  PipelineTest() {
    pipeline.runWith(() -> {}, () -> done.add("woken"));
    pipeline.reopen();
  }

  @Test
  void aDrainRunsWhatIsQueuedAndThenEachTaskRunsAtOnce() {
    pipeline.toBack(() -> done.add("handed over"));
    pipeline.handOver();
    pipeline.toBack(() -> done.add("gathered"));
    assertThat(done).isEmpty();

    pipeline.drain();
    pipeline.toBack(() -> done.add("later"));

    assertThat(done).containsExactly("handed over", "gathered", "later");
  }

  @Test
  void eachSideIsKeptFromTheOthersStateUnlessTheQueueIsDrained() {
    assertThatThrownBy(pipeline::checkBack).isInstanceOf(IllegalStateException.class);
    pipeline.drain();
    pipeline.checkBack();
    pipeline.checkFront();
    pipeline.reopen();

    pipeline.toBack(pipeline::checkFront);

    assertThatThrownBy(pipeline::drain).hasStackTraceContaining("checkFront");
  }

  @Test
  void aNoteWakesTheFrontAndRunsOnlyWhenItReadsItsNotes() {
    pipeline.toBack(() -> pipeline.toFront(() -> done.add("note")));
    pipeline.handOver();
    pipeline.step();
    pipeline.drain();
    assertThat(done).containsExactly("woken");

    pipeline.readNotes();

    assertThat(done).containsExactly("woken", "note");
  }

  @Test
  void aFailedTaskStopsBothSides() {
    pipeline.toBack(() -> pipeline.drain());
    pipeline.toBack(() -> done.add("next"));
    pipeline.handOver();
    pipeline.step();

    assertThatThrownBy(pipeline::readNotes).isInstanceOf(IllegalStateException.class);
    assertThatThrownBy(pipeline::drain).isInstanceOf(IllegalStateException.class);
    assertThat(done).containsExactly("woken");
  }

  @Test
  void theFrontCannotGetFarAheadInTasksOrInBytes() {
    for (int queued = 1; queued <= 100_000; queued++) {
      pipeline.toBack(() -> counted++);
      assertThat(queued - counted).isLessThan(20_000);
    }
    pipeline.toBack(() -> done.add("large"));
    pipeline.keeps(MAX_BYTES + 1);
    assertThat(done).containsExactly("large");
  }

  @Test
  @Timeout(60)
  void anotherThreadRunsEachTaskOnceInOrderAndADrainShowsAllItsWork() {
    ExecutorService back = Executors.newSingleThreadExecutor();
    pipeline.runWith(() -> back.execute(pipeline::catchUp), () -> {});
    SplittableRandom random = new SplittableRandom(1);
    try {
      for (long number = 0; number < 2_000_000; number++) {
        long expected = number;
        pipeline.toBack(() -> counted += counted == expected ? 1 : Integer.MIN_VALUE);
        if (random.nextInt(500) == 0) {
          pipeline.drain();
          assertThat(counted).isEqualTo(number + 1);
          pipeline.reopen();
        }
      }
    } finally {
      back.shutdownNow();
    }
  }
}
