package io.oneheap.simulator;

import static io.oneheap.simulator.world.World.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.HeapException;
import io.oneheap.node.object.Handle;
import io.oneheap.node.object.Slots;
import io.oneheap.protocol.Ids;
import io.oneheap.protocol.Mode;
import io.oneheap.simulator.cluster.SimulatedNode;
import io.oneheap.simulator.workload.TillWorker;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/**
 * An object that no batch has carried is used as a lock. Its next holder must see what the last one
 * wrote, also if the cache has evicted the lock while that write was being saved.
 */
class EvictedLockScenariosTest extends Story {
  private final List<HeapException> failures = new ArrayList<>();

  @Test
  void theNextHolderSeesTheWriteInARoomyCache() {
    nextHolderSeesTheWrite(SimulatedNode.ROOMY_CACHE_BYTES);
  }

  @Test
  void theNextHolderSeesTheWriteInAFullCache() {
    nextHolderSeesTheWrite(1);
  }

  @Test
  void theEvictedPartsOfALockedObjectComeBackInOneFetch() {
    SimulatedNode c = sim.node("c", 10_000);
    sim.await("the lease", c::hasLease);
    List<Handle> parts =
        LongStream.rangeClosed(1, 8).mapToObj(n -> create(c, n, Slots.of("part"))).toList();
    Handle whole = create(c, 0, Slots.of(Stream.concat(Stream.of(""), parts.stream()).toArray()));
    Clerk clerk = new Clerk(c);
    clerk.write(whole, whole, "saved");
    clerk.steps.add(() -> c.core.acquire(clerk.strand, whole, Mode.WRITE));
    clerk.finish();
    var crowding = new Random(1);
    sim.poll(
        "the evictions",
        () -> {
          c.execute(() -> c.core.prefetch(List.of(c.handle(Ids.named(crowding.nextLong())))));
          return parts.stream().noneMatch(Handle::hasCopy);
        });
    long faults = c.core.statistics().faults();

    parts.forEach(part -> clerk.read(whole, part, new ArrayList<>()));
    clerk.steps.add(() -> c.core.release(clerk.strand, whole));
    clerk.finish();

    assertThat(c.core.statistics().faults() - faults).isOne();
  }

  private static Handle create(SimulatedNode node, long number, Slots image) {
    return node.core.create(Ids.of(Ids.WELL_KNOWN_SERIALS + number, 0), 1, image);
  }

  private void nextHolderSeesTheWrite(long cacheBytes) {
    SimulatedNode c = sim.node("c", cacheBytes);
    sim.await("the lease", c::hasLease);
    Handle data = c.core.create(Ids.of(Ids.WELL_KNOWN_SERIALS, 0), 1, Slots.of("new"));
    Handle lock = c.core.create(Ids.of(Ids.WELL_KNOWN_SERIALS + 1, 0), 1, Slots.of("lock"));
    Clerk writer = new Clerk(c);
    writer.write(data, data, "first");
    writer.finish();

    Runnable resume = holdSaves();
    writer.write(lock, data, "second");
    sim.world.runFor(200 * MILLISECOND);
    List<@Nullable Object> seen = new ArrayList<>();
    Clerk reader = new Clerk(c);
    reader.read(lock, data, seen);
    aWhile();
    resume.run();
    writer.finish();
    reader.finish();

    assertThat(failures).isEmpty();
    assertThat(seen).containsExactly("second");
  }

  private final class Clerk extends TillWorker {
    Clerk(SimulatedNode node) {
      super(sim, node, sim.tills);
    }

    void write(Handle lock, Handle data, String value) {
      steps.add(() -> core.acquire(strand, lock, Mode.WRITE));
      steps.add(() -> core.set(strand, data, 0, value));
      steps.add(() -> core.release(strand, lock));
    }

    void read(Handle lock, Handle data, List<@Nullable Object> seen) {
      steps.add(() -> core.acquire(strand, lock, Mode.WRITE));
      await(() -> core.read(strand, data), version -> seen.add(version.get(0)));
      steps.add(() -> core.release(strand, lock));
    }

    void finish() {
      sim.await("a section", steps::isEmpty);
    }

    @Override
    public void failed(HeapException failure, long sinceNanos) {
      failures.add(failure);
    }
  }
}
