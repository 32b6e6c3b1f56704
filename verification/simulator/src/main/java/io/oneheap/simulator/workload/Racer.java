package io.oneheap.simulator.workload;

import io.oneheap.BatchRefusedException;
import io.oneheap.HeapException;
import io.oneheap.node.state.Handle;
import io.oneheap.protocol.Ids;
import io.oneheap.protocol.Mode;
import io.oneheap.simulator.cluster.SimulatedCluster;
import io.oneheap.simulator.cluster.SimulatedNode;
import io.oneheap.simulator.model.HeapLayout;
import io.oneheap.simulator.world.World;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A thread that updates a field or a list under whichever lock it likes. No other kind of thread
 * takes those locks, so none depends on it, though their cells share the field's object.
 */
final class Racer extends Worker {
  private static final List<Long> LOCKS = List.of(lock(1), lock(2), lock(3), lock(4));
  private static final long INNER_LOCK = lock(5);

  private static final long HOT_LOCK = Ids.bucket(300L << 40);

  private final RaceCheck races;
  private RaceCheck.@Nullable Write open;
  private boolean dozing = true;

  Racer(SimulatedCluster cluster, SimulatedNode node, RaceCheck races) {
    super(cluster, node);
    this.races = races;
    steps.drive(() -> world.oneIn(5) ? world.between(0, World.MILLISECOND) : 0, this::rest);
  }

  private static long lock(long index) {
    return Ids.named(index << 40 | index);
  }

  void rouse() {
    if (dozing) {
      rest();
    }
  }

  private void rest() {
    dozing = !races.isRush() || node.isLeaving();
    if (!dozing) {
      sleep(World.MILLISECOND);
      update(world.pick(LOCKS), world.oneIn(3));
    }
  }

  private void update(long lock, boolean ofList) {
    HeapLayout layout = cluster.layout;
    long object = ofList ? layout.racedList : layout.groups.get(0).lock();
    int slot = ofList ? 0 : layout.racedSlot;
    steps.add(() -> core.acquire(strand, node.handle(lock), Mode.WRITE));
    read(
        strand,
        object,
        version -> {
          RaceCheck.Write write = races.newWrite(object, version.get(slot));
          open = write;
          if (world.oneIn(3)) {
            dawdle(object);
          }
          if (ofList) {
            steps.add(() -> core.splice(strand, node.handle(object), slot, 1, 1));
          }
          steps.add(() -> core.set(strand, node.handle(object), slot, write.value));
          if (races.ships() && world.oneIn(2)) {
            shipWith(write);
          }
          steps.add(() -> core.release(strand, node.handle(lock)));
          run(() -> returned(write));
        });
  }

  /** Has a section on a hot lock carry the write. */
  private void shipWith(RaceCheck.Write write) {
    offer(
        HOT_LOCK,
        new Object[] {"race"},
        answer -> {
          cluster.trace.note(node, "racer's write is shipped");
          returned(write);
        },
        () -> {
          steps.add(() -> core.acquire(strand, node.handle(HOT_LOCK), Mode.WRITE));
          steps.add(() -> core.release(strand, node.handle(HOT_LOCK)));
        });
  }

  /** Between its read and its write, the copy may be refreshed and another lock taken. */
  private void dawdle(long object) {
    sleep(world.oneIn(20) ? World.SECOND : 5 * World.MILLISECOND);
    if (world.oneIn(2)) {
      steps.add(() -> core.acquire(strand, node.handle(INNER_LOCK), Mode.WRITE));
      steps.add(() -> core.release(strand, node.handle(INNER_LOCK)));
    }
    read(strand, object, ignored -> {});
  }

  private void returned(RaceCheck.Write write) {
    open = null;
    cluster.trace.note(node, "racer saves", write);
    races.saved(write);
  }

  @Override
  public void failed(HeapException failure, long sinceNanos) {
    if (open != null && failure instanceof BatchRefusedException) {
      cluster.trace.note(node, "racer is refused", open);
      races.refused(open);
    }
    open = null;
    releaseIfHeld(INNER_LOCK);
    releaseIfHeld(HOT_LOCK);
    LOCKS.forEach(this::releaseIfHeld);
  }

  private void releaseIfHeld(long id) {
    Handle lock = node.handle(id);
    if (strand.holds(lock)) {
      steps.add(() -> core.release(strand, node.handle(id)));
    }
  }
}
