package io.oneheap.simulator.world;

import io.oneheap.replication.disk.Directory;
import io.oneheap.replication.disk.Disk;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.EnumMap;
import java.util.Map;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * A host's disk, which outlives its processes. When one dies, each task under way stops at a random
 * step; if it died of a power loss, the files then lose or tear what was not forced.
 */
public final class FakeDisk {
  private static final int MAX_STEPS_BEFORE_DEATH = 5;

  private final World world;
  private final FakeDirectory files;
  private long minLatencyNanos = 100 * World.MICROSECOND;
  private long maxLatencyNanos = World.MILLISECOND;
  private long crowdedNanos;
  private boolean stuck;

  public FakeDisk(World world) {
    this.world = world;
    this.files = new FakeDirectory(world);
  }

  /** Returns the files, to prepare them or to damage them. */
  public FakeDirectory files() {
    return files;
  }

  /** Sets the range of the time that a task takes. */
  public void setLatency(long minNanos, long maxNanos) {
    minLatencyNanos = minNanos;
    maxLatencyNanos = maxNanos;
  }

  /** Has every task take this much longer while a snapshot is being read or written. */
  public void slowDuringSnapshots(long nanos) {
    crowdedNanos = nanos;
  }

  /** While stuck, no task ends. */
  public void setStuck(boolean stuck) {
    this.stuck = stuck;
  }

  /** Returns the disk as a process sees it. */
  public Disk mount(FakeProcess process) {
    Mount mount = new Mount(process);
    process.onDeath(mount::interrupt);
    return mount;
  }

  private final class Mount implements Disk {
    private final FakeProcess process;

    /** Each entry does its task, and returns the callback for the owner. */
    private final Map<Lane, Queue<Supplier<Runnable>>> lanes = new EnumMap<>(Lane.class);

    Mount(FakeProcess process) {
      this.process = process;
    }

    @Override
    public Directory directory() {
      return files;
    }

    @Override
    public <T> void submit(
        Lane lane, Task<T> task, Consumer<T> done, Consumer<IOException> failed) {
      Queue<Supplier<Runnable>> queue = lanes.computeIfAbsent(lane, unused -> new ArrayDeque<>());
      queue.add(
          () -> {
            try {
              T result = task.run(files);
              return () -> done.accept(result);
            } catch (IOException e) {
              return () -> failed.accept(e);
            }
          });
      if (queue.size() == 1) {
        begin(queue);
      }
    }

    private void begin(Queue<Supplier<Runnable>> queue) {
      Queue<Supplier<Runnable>> snapshots = lanes.get(Lane.SNAPSHOTS);
      long extraNanos = snapshots == null || snapshots.isEmpty() ? 0 : crowdedNanos;
      world.after(
          extraNanos + world.between(minLatencyNanos, maxLatencyNanos), () -> finish(queue));
    }

    private void finish(Queue<Supplier<Runnable>> queue) {
      if (!process.isAlive()) {
        return;
      }
      if (stuck) {
        world.after(20 * World.MILLISECOND, () -> finish(queue));
        return;
      }
      process.execute(queue.remove().get());
      if (!queue.isEmpty()) {
        begin(queue);
      }
    }

    @SuppressWarnings("ReturnValueIgnored") // A dead process runs no callback.
    void interrupt(FakeProcess.Death death) {
      for (Queue<Supplier<Runnable>> queue : lanes.values()) {
        if (!queue.isEmpty()) {
          files.failAfter(world.between(0, MAX_STEPS_BEFORE_DEATH));
          queue.remove().get();
        }
      }
      files.stopFailing();
      if (death == FakeProcess.Death.POWER_LOSS) {
        files.losePower();
      }
    }
  }
}
