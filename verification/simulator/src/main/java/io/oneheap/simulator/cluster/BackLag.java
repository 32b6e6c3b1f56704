package io.oneheap.simulator.cluster;

import io.oneheap.simulator.world.FakeProcess;
import io.oneheap.simulator.world.World;
import io.oneheap.stripe.pipeline.Pipeline;
import java.util.SplittableRandom;

/** Decides when each active's back takes its next step. At first that is always at once. */
public final class BackLag {
  private static final long[] LONGEST_NANOS = {
    0, 100 * World.MICROSECOND, 2 * World.MILLISECOND, 20 * World.MILLISECOND
  };

  // Apart from the world's, so that a run with no lag draws nothing.
  private SplittableRandom random = new SplittableRandom(0);
  private long longestNanos;

  /** Draws how far the backs may lag from now on. */
  public void draw(long seed) {
    random = new SplittableRandom(~seed);
    longestNanos = LONGEST_NANOS[random.nextInt(LONGEST_NANOS.length)];
  }

  /** Stands in for the back's thread. As in a real server, the front sometimes does the work. */
  void step(Pipeline pipeline, FakeProcess process) {
    pipeline.runWith(
        () -> {
          if (longestNanos == 0 || random.nextInt(16) == 0) {
            pipeline.catchUp();
          } else {
            process.after(random.nextLong(longestNanos), pipeline::step);
          }
        },
        () -> {}); // Each of its steps is within a pass, which reads the notes as it ends.
  }
}
