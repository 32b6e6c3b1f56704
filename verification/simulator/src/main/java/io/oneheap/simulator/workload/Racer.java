package io.oneheap.simulator.workload;

import static io.oneheap.simulator.workload.RacedSection.HOT_LOCK;
import static java.util.Objects.requireNonNull;

import io.oneheap.BatchRefusedException;
import io.oneheap.HeapException;
import io.oneheap.node.object.Dependencies;
import io.oneheap.node.section.Parent;
import io.oneheap.node.section.Parents;
import io.oneheap.node.section.Strand;
import io.oneheap.node.section.UnsharedLocks;
import io.oneheap.protocol.Ids;
import io.oneheap.protocol.Mode;
import io.oneheap.simulator.cluster.SimulatedCluster;
import io.oneheap.simulator.cluster.SimulatedNode;
import io.oneheap.simulator.model.HeapLayout;
import io.oneheap.simulator.workload.RaceCheck.Common;
import io.oneheap.simulator.workload.RaceCheck.Write;
import io.oneheap.simulator.world.World;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A thread that updates a field or a list under whichever lock it likes. No other kind of thread
 * takes those locks, so none depends on it, though their cells share the field's object.
 */
final class Racer extends Worker {
  private static final List<Long> LOCKS = List.of(lock(1), lock(2), lock(3), lock(4));
  private static final long INNER_LOCK = lock(5);

  private final RaceCheck races;
  private final Strand task;
  private final UnsharedLocks unshared;

  /** Whether it is its node's only user of a service, whose unshared lock guards the list. */
  private final boolean usesService;

  private @Nullable Write open;
  private boolean dozing = true;

  // The place that it is updating.
  private long object;
  private int slot;

  Racer(SimulatedCluster cluster, SimulatedNode node, RaceCheck races, boolean usesService) {
    super(cluster, node);
    this.races = races;
    this.usesService = usesService;
    task = core.newStrand(steps::wake);
    unshared = strand.reads.early.locks;
    node.collector.addRoot(task);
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
    if (dozing) {
      return;
    }
    sleep(World.MILLISECOND);
    HeapLayout layout = cluster.layout;
    boolean ofList = world.oneIn(3) && (usesService || !races.hasServices());
    object = ofList ? layout.racedList : layout.groups.get(0).lock();
    slot = ofList ? 0 : layout.racedSlot;
    if (ofList && usesService) {
      updateInService();
    } else {
      update(world.pick(LOCKS), ofList);
    }
  }

  private void update(long lock, boolean ofList) {
    acquire(lock);
    readSomehow(
        value -> {
          if (world.oneIn(3)) {
            dawdle();
          }
          writeSomehow(lock, (String) requireNonNull(value), ofList);
        });
  }

  /** No shared lock spans the read and the write, and the setter's excuses nothing. */
  private void updateInService() {
    run(unshared::entered);
    await(
        () -> calls.read(strand, node.handle(object), slot),
        version -> {
          Write write = begin(version.get(slot), Common.NONE);
          sleep(5 * World.MILLISECOND);
          acquire(INNER_LOCK);
          steps.add(() -> calls.set(strand, node.handle(object), slot, write.value));
          release(INNER_LOCK);
          run(unshared::exited);
          run(() -> returned(write, "racer saves under an unshared lock"));
        });
  }

  private void readSomehow(Consumer<@Nullable Object> then) {
    RacedSection getter = new RacedSection(this, strand, INNER_LOCK, object, slot);
    switch ((int) world.between(0, 7)) {
      case 0 -> getter.get(then);
      case 1 -> readInMoment(world.oneIn(2), then);
      case 2 -> readInTask(then);
      case 3, 4 -> call(new Object[] {RacedSection.GET, object, slot}, then);
      default -> read(strand, object, version -> then.accept(version.get(slot)));
    }
  }

  /** Another object opens the moment, so it may be old by the time of the read. */
  private void readInMoment(boolean renders, Consumer<@Nullable Object> then) {
    run(renders ? strand.readView()::enterRendering : strand.readView()::enterCall);
    read(strand, world.pick(cluster.layout.groups).lock(), ignored -> {});
    sleep(5 * World.MILLISECOND);
    Consumer<@Nullable Object> leaving =
        value -> {
          strand.readView().leave(false);
          then.accept(value);
        };
    if (world.oneIn(3)) {
      new RacedSection(this, strand, INNER_LOCK, object, slot).get(leaving);
    } else {
      read(strand, object, version -> leaving.accept(version.get(slot)));
    }
  }

  /** Does what the node does when a section submits a task, and then waits for it. */
  private void readInTask(Consumer<@Nullable Object> then) {
    run(
        () -> {
          Parent parent = new Parent(strand, () -> {});
          strand.asParent = parent;
          task.parents.links(List.of(new Parents.Link(parent)));
          core.taskMoments().begin(task, null);
        });
    read(
        task,
        object,
        version -> {
          endTask();
          cluster.trace.note(node, "racer's task reads");
          then.accept(version.get(slot));
        });
  }

  private void endTask() {
    task.parents.links(List.of());
    task.dependencies = Dependencies.NONE;
  }

  /** Runs a getter or a setter on the hot lock, wherever that is. */
  private void call(@Nullable Object[] parcel, Consumer<@Nullable Object> then) {
    Runnable inPlace = () -> RacedSection.serve(this, strand, parcel, then);
    if (!races.ships()) {
      inPlace.run();
      return;
    }
    offer(
        HOT_LOCK,
        parcel,
        answer -> {
          cluster.trace.note(node, "racer's " + parcel[0] + " is shipped");
          then.accept(answer[0]);
        },
        inPlace);
  }

  private void writeSomehow(long lock, String read, boolean ofList) {
    switch ((int) world.between(0, 4)) {
      case 0 -> {
        Write write = begin(read, Common.INNER);
        new RacedSection(this, strand, INNER_LOCK, object, slot)
            .set(read, write.value, wrote -> afterSetter(write, wrote));
      }
      case 1 -> {
        Write write = begin(read, Common.HOT);
        call(
            new Object[] {RacedSection.SET, object, slot, read, write.value},
            wrote -> afterSetter(write, Boolean.TRUE.equals(wrote)));
      }
      default -> {
        writeInPlace(lock, read, ofList);
        return;
      }
    }
    release(lock);
  }

  private void afterSetter(Write write, boolean wrote) {
    open = null;
    if (wrote) {
      returned(write, "racer saves under an inner lock");
    }
  }

  private void writeInPlace(long lock, String read, boolean ofList) {
    boolean ships = races.ships() && world.oneIn(2);
    Write write = begin(read, ships ? Common.HOT : Common.NONE);
    if (ofList) {
      steps.add(() -> calls.splice(strand, node.handle(object), slot, 1, 1));
    }
    steps.add(() -> calls.set(strand, node.handle(object), slot, write.value));
    if (ships) {
      shipWith(write);
    }
    release(lock);
    run(() -> returned(write, "racer saves"));
  }

  /** Has a section on a hot lock carry the write. */
  private void shipWith(Write write) {
    offer(
        HOT_LOCK,
        new Object[] {"race"},
        answer -> returned(write, "racer's write is shipped"),
        () -> {
          acquire(HOT_LOCK);
          release(HOT_LOCK);
        });
  }

  /** Between its read and its write, the copy may be refreshed and another lock taken. */
  private void dawdle() {
    sleep(world.oneIn(20) ? World.SECOND : 5 * World.MILLISECOND);
    if (world.oneIn(2)) {
      acquire(INNER_LOCK);
      release(INNER_LOCK);
    }
    read(strand, object, ignored -> {});
  }

  private void acquire(long lock) {
    steps.add(() -> calls.acquire(strand, node.handle(lock), Mode.WRITE));
  }

  private void release(long lock) {
    steps.add(() -> calls.release(strand, node.handle(lock)));
  }

  private Write begin(@Nullable Object read, Common lock) {
    Write write = races.newWrite(object, read, lock);
    cluster.trace.note(node, "racer replaces", read, write);
    open = write;
    return write;
  }

  private void returned(Write write, String how) {
    open = null;
    cluster.trace.note(node, how, write);
    races.saved(write);
  }

  @Override
  public void failed(HeapException failure, long sinceNanos) {
    if (open != null && failure instanceof BatchRefusedException) {
      cluster.trace.note(node, "racer is refused", open);
      races.refused(open);
    }
    open = null;
    strand.readView().leave(false);
    endTask();
    if (unshared.any()) {
      unshared.exited();
    }
    releaseIfHeld(INNER_LOCK);
    releaseIfHeld(HOT_LOCK);
    LOCKS.forEach(this::releaseIfHeld);
  }

  private void releaseIfHeld(long id) {
    if (strand.holds(node.handle(id))) {
      release(id);
    }
  }
}
