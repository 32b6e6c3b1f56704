package io.oneheap.simulator;

import io.oneheap.node.engine.cache.Trail;
import io.oneheap.node.object.Handle;
import io.oneheap.protocol.Mode;
import io.oneheap.simulator.cluster.Caller;
import io.oneheap.simulator.cluster.Cues;
import io.oneheap.simulator.cluster.SimulatedNode;
import io.oneheap.simulator.cluster.SimulatedServer;
import io.oneheap.simulator.cluster.SimulatedStripe;
import io.oneheap.simulator.cluster.SimulatedThread;
import io.oneheap.simulator.model.HeapLayout;
import io.oneheap.simulator.model.LockedCell;
import io.oneheap.simulator.workload.Bystander;
import io.oneheap.simulator.world.World;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Gives every thread random programs. Threads mostly doze, and work flat out during a <i>rush</i>.
 * Faults start rushes, so most of the work that a run pays for is in flight when something breaks.
 */
final class RandomWorkload {
  private static final int MAX_NEW_OBJECTS = 40;
  private static final int MAX_PROGRAMS = 1500;

  /** Cells change too often to become calm by themselves, so one program in this many asks. */
  private static final int CALMING_PROGRAMS = 16;

  private static final List<Integer> LAGS_MILLIS = List.of(0, 0, 0, 0, 4, 15);

  private final Simulation simulation;
  private final World world;
  private final HeapLayout layout;
  private final Set<SimulatedThread> dozing = new LinkedHashSet<>();

  // The mix, which differs from seed to seed.
  private final long hotPercent;
  private final long readPercent;
  private final long unlockedPercent;
  private final long nestPercent;
  private final long newObjectPercent;
  private final long pausePercent;
  private final long maxPauseNanos;
  private final long tinyCachePercent;
  private final long callPercent;
  private final long lookUpPercent;
  private final boolean lags;

  /** Snapshots, atomic stretches, saves in place, and waits that may give up. */
  private final long extrasPercent;

  private long rushEndNanos;
  private int programs;
  private boolean stopped;

  RandomWorkload(Simulation simulation) {
    this.simulation = simulation;
    this.world = simulation.world;
    this.layout = simulation.layout;
    hotPercent = world.pick(List.of(0, 30, 90));
    readPercent = world.pick(List.of(0, 20, 60));
    unlockedPercent = world.pick(List.of(10, 30, 60));
    nestPercent = world.pick(List.of(0, 20, 50));
    newObjectPercent = world.pick(List.of(0, 10, 40));
    pausePercent = world.pick(List.of(5, 15, 40));
    maxPauseNanos = world.pick(List.of(20, 300, 1500)) * World.MICROSECOND;
    tinyCachePercent = world.pick(List.of(0, 50, 100));
    extrasPercent = world.pick(List.of(0, 10, 30));
    callPercent = world.pick(List.of(0, 50, 100));
    lookUpPercent = world.pick(List.of(0, 0, 20, 60));
    lags = simulation.stripes.size() > 1 && !world.oneIn(3);
  }

  void startNode(String host) {
    long cacheBytes =
        chance(tinyCachePercent)
            ? world.between(0, world.oneIn(2) ? 1500 : 6000)
            : SimulatedNode.ROOMY_CACHE_BYTES;
    SimulatedNode node = simulation.startNode(host, cacheBytes);
    if (lags) {
      simulation.stripes.forEach(stripe -> lag(host, stripe));
    }
    node.whenUsable(() -> staff(node));
  }

  /** A node must stay right while it hears from one stripe later than from another. */
  private void lag(String host, SimulatedStripe stripe) {
    long toNanos = world.pick(LAGS_MILLIS) * World.MILLISECOND;
    long fromNanos = world.pick(LAGS_MILLIS) * World.MILLISECOND;
    for (SimulatedServer server : stripe.servers) {
      simulation.network.slowRoute(host, server.host(), toNanos);
      simulation.network.slowRoute(server.host(), host, fromNanos);
    }
  }

  private void staff(SimulatedNode node) {
    if (stopped) {
      return;
    }
    simulation.garden.tend(node);
    simulation.tills.staff(node, simulation.transfers);
    simulation.transfers.staff(node);
    simulation.train.staff(node);
    simulation.races.staff(node);
    simulation.counts.staff(node);
    if (simulation.stripes.size() > 1) {
      new Bystander(simulation, node, () -> stopped).rest();
    }
    for (long count = world.between(1, 4); count > 0; count--) {
      SimulatedThread thread = node.thread();
      thread.drive(this::drawPauseNanos, () -> next(thread));
      next(thread);
    }
  }

  void rush(long nanos) {
    rushEndNanos = Math.max(rushEndNanos, world.nowNanos() + nanos);
    List.copyOf(dozing).forEach(this::rouse);
    simulation.tills.rush(nanos);
    simulation.transfers.rush(nanos);
    simulation.train.rush(nanos);
    simulation.races.rush(nanos);
    simulation.counts.rush(nanos);
  }

  /** Lets each thread end the program that it is in. */
  void stop() {
    stopped = true;
    simulation.races.close();
    simulation.counts.close();
  }

  private void next(SimulatedThread thread) {
    if (stopped || thread.node.isLeaving()) {
      return;
    }
    if (world.nowNanos() < rushEndNanos && programs < MAX_PROGRAMS) {
      program(thread);
    } else {
      dozing.add(thread);
      world.after(world.between(0, World.SECOND), () -> rouse(thread));
    }
  }

  private void rouse(SimulatedThread thread) {
    if (dozing.remove(thread) && !stopped) {
      program(thread);
    }
  }

  private void program(SimulatedThread thread) {
    programs++;
    if (chance(callPercent)) {
      thread.call(() -> body(thread));
    } else {
      body(thread);
    }
    thread.sleep(world.between(1, 300 * World.MICROSECOND));
  }

  private void body(SimulatedThread thread) {
    if (chance(lookUpPercent)) {
      useMap(thread);
    } else if (chance(unlockedPercent)) {
      if (chance(extrasPercent)) {
        watch(thread);
      } else {
        browse(thread);
      }
    } else if (chance(extrasPercent)) {
      attempt(thread, drawLock(thread));
    } else if (world.oneIn(20)) {
      thread.failToChange(drawCell(drawLock(thread)));
    } else if (world.oneIn(10)) {
      long lock = drawLock(thread);
      section(thread, lock, Mode.READ, new ArrayList<>());
      section(thread, lock, Mode.WRITE, new ArrayList<>());
    } else {
      section(thread, drawLock(thread), drawMode(), new ArrayList<>());
    }
  }

  /** Looks up an entry and mostly locks its value. Writes to the entry make later look-ups miss. */
  private void useMap(SimulatedThread thread) {
    LockedCell bucket = world.pick(layout.buckets);
    if (world.oneIn(3)) {
      thread.increment(bucket);
    } else {
      if (world.oneIn(2)) {
        thread.lookUp(bucket);
      } else {
        thread.lookUpInOneCall(bucket);
      }
      if (!world.oneIn(10)) {
        section(thread, layout.valueIn(bucket).lock(), Mode.WRITE, new ArrayList<>());
      }
    }
  }

  /** Reads with no regard for locks, mostly cells that batches change together. */
  private void browse(SimulatedThread thread) {
    SimulatedNode node = thread.node;
    long lock = drawLock(thread);
    if (world.oneIn(12)) {
      long after = world.oneIn(2) ? 0 : world.pick(layout.buckets).object;
      thread.scan(after, (int) world.between(0, 4));
    } else if (world.oneIn(12)) {
      Mode mode = drawMode();
      thread.then(() -> node.core.request(node.handle(lock), mode));
    } else if (world.oneIn(12)) {
      thread.then(
          () -> {
            node.core.prefetch(List.of(node.handle(lock)));
            fetchAllAhead(node);
          });
    }
    if (simulation.stripes.size() > 1 && programs % CALMING_PROGRAMS == 0) {
      thread.then(() -> layout.cells.forEach(node::askForCalm));
    }
    for (long reads = world.between(1, 4); reads > 0; reads--) {
      thread.read(drawCell(world.oneIn(4) ? drawLock(thread) : lock), !world.oneIn(4));
    }
  }

  /** As a walk does that is too long to cache. */
  private void fetchAllAhead(SimulatedNode node) {
    Trail trail = new Trail();
    trail.expect(Integer.MAX_VALUE);
    Handle[] wanted =
        layout.cells.stream()
            .map(cell -> node.handle(cell.object))
            .distinct()
            .toArray(Handle[]::new);
    node.core.lots().ask(trail, wanted);
  }

  /** Waits for a change, or reads for long enough to see some go by. */
  private void watch(SimulatedThread thread) {
    switch ((int) world.between(0, 2)) {
      case 0 -> thread.awaitChange(drawWaitNanos(), drawCell(drawLock(thread)));
      case 1 -> thread.snapshot(() -> linger(thread));
      default -> linger(thread);
    }
  }

  private void linger(SimulatedThread thread) {
    for (long rounds = world.between(1, 3); rounds > 0; rounds--) {
      thread.sleep(world.between(1, 3 * World.MILLISECOND));
      browse(thread);
    }
    if (world.oneIn(3)) {
      thread.scan(0, (int) world.between(0, 3));
      layout.buckets.forEach(thread::read);
    }
  }

  /** Nests locks in the order of their ids, so programs cannot deadlock by themselves. */
  private void section(SimulatedThread thread, long lock, Mode mode, List<Long> writable) {
    thread.lock(lock, mode);
    if (mode == Mode.WRITE) {
      writable.add(lock);
    }
    work(thread, lock, writable);
    long inner = drawLock(thread);
    if (inner > lock && chance(nestPercent)) {
      if (writable.equals(List.of(lock)) && world.oneIn(6)) { // Hand over hand.
        thread.lock(inner).unlock(lock);
        work(thread, inner, List.of(inner));
        thread.unlock(inner);
        writable.remove(Long.valueOf(lock));
        return;
      }
      if (world.oneIn(4)) {
        thread.failToChange(drawCell(inner));
      } else {
        section(thread, inner, drawMode(), writable);
      }
      work(thread, lock, writable);
    } else if (mode == Mode.WRITE && chance(extrasPercent)) {
      List<Long> heldNow = List.copyOf(writable);
      thread.atomically(world.oneIn(2), () -> stretch(thread, lock, heldNow));
      work(thread, lock, writable);
    } else if (inner == lock && world.oneIn(8)) {
      thread.lock(lock, mode).read(drawCell(lock)).unlock(lock);
    } else if (world.oneIn(8)) {
      attempt(thread, inner);
    } else if (chance(extrasPercent)) {
      if (world.oneIn(2)) {
        thread.snapshot(() -> linger(thread));
      } else {
        linger(thread);
      }
    }
    if (chance(extrasPercent)) {
      if (world.oneIn(2)) {
        thread.snapshot(() -> printLongPage(thread, lock));
      } else {
        printLongPage(thread, lock);
      }
      work(thread, lock, writable);
    }
    if (world.oneIn(4)) {
      thread.then(() -> simulation.cues.reach(Cues.INSIDE_A_LOCK, thread.node.host()));
      thread.sleep(world.between(1, world.oneIn(100) ? 4 * World.SECOND : World.MICROSECOND));
      work(thread, lock, writable);
    }
    thread.unlock(lock);
    writable.remove(Long.valueOf(lock));
  }

  /** Saves in the midst of its reads, and then reads what it may have written. */
  private void printLongPage(SimulatedThread thread, long lock) {
    linger(thread);
    thread.saveInPlace();
    layout.guardedBy(lock).forEach(thread::read);
    linger(thread);
  }

  private void stretch(SimulatedThread thread, long lock, List<Long> writable) {
    work(thread, lock, writable);
    long inner = drawLock(thread);
    if (inner > lock) {
      section(thread, inner, drawMode(), new ArrayList<>(writable));
    } else if (world.oneIn(3)) {
      thread.atomically(world.oneIn(2), () -> work(thread, lock, writable));
    }
  }

  /** Tries for a lock in a way that gives up, so it need not keep to the order. */
  private void attempt(SimulatedThread thread, long lock) {
    Mode mode = drawMode();
    Runnable body = () -> work(thread, lock, mode == Mode.WRITE ? List.of(lock) : List.of());
    thread.expand(
        () -> {
          if (thread.holds(lock)) {
            return;
          }
          switch ((int) world.between(0, 2)) {
            case 0 -> thread.tryLock(lock, mode, Caller.Patience.NONE, body);
            case 1 -> thread.tryLock(lock, mode, Caller.Patience.FOR_MESSAGES, body);
            default -> thread.lockWithin(drawWaitNanos(), lock, mode, body);
          }
        });
  }

  private void work(SimulatedThread thread, long lock, List<Long> writable) {
    boolean writes = !writable.isEmpty() && !world.oneIn(6);
    for (long steps = world.between(1, 3); steps > 0; steps--) {
      if (writes && !world.oneIn(4)) {
        write(thread, drawCell(world.pick(writable)));
      } else {
        thread.read(drawCell(world.oneIn(3) ? drawLock(thread) : lock), !world.oneIn(4));
      }
    }
  }

  private void write(SimulatedThread thread, LockedCell cell) {
    if (cell.kind == LockedCell.Kind.LINK) {
      thread.link(cell, world.oneIn(5) ? null : drawNewObject(thread.node));
    } else if (cell.kind == LockedCell.Kind.LIST) {
      thread.splice(
          cell, (int) world.between(0, 8), (int) world.between(0, 2), (int) world.between(0, 3));
    } else if (cell.kind == LockedCell.Kind.BUCKET && world.oneIn(2)) {
      thread.empty(cell);
    } else {
      thread.write(cell);
    }
  }

  private long drawLock(SimulatedThread thread) {
    if (chance(hotPercent)) {
      return layout.groups.get(0).lock();
    }
    LockedCell created = chance(newObjectPercent) ? drawNewObject(thread.node) : null;
    if (created != null) {
      return created.lock;
    }
    if (world.oneIn(6)) {
      return world.pick(layout.volatiles).lock;
    }
    return world.oneIn(4) ? world.pick(layout.buckets).lock : world.pick(layout.groups).lock();
  }

  /** Prefers the latest, so that several threads get at an object before it is saved. */
  private @Nullable LockedCell drawNewObject(SimulatedNode node) {
    List<LockedCell> known = node.newObjects;
    LockedCell latest = known.isEmpty() ? null : known.get(known.size() - 1);
    int allowed = Math.min(MAX_NEW_OBJECTS, 2 + programs / 20);
    if (layout.newObjectCount() < allowed && world.oneIn(2)) {
      return node.newObject(world.oneIn(2) ? latest : null, simulation.drawStripe().index);
    }
    return latest == null || !world.oneIn(4) ? latest : world.pick(known);
  }

  private LockedCell drawCell(long lock) {
    return world.pick(layout.guardedBy(lock));
  }

  private Mode drawMode() {
    return chance(readPercent) ? Mode.READ : Mode.WRITE;
  }

  private long drawWaitNanos() {
    return world.between(1, world.oneIn(20) ? World.SECOND : 5 * World.MILLISECOND);
  }

  private long drawPauseNanos() {
    return chance(pausePercent) ? world.between(0, maxPauseNanos) : 0;
  }

  private boolean chance(long percent) {
    return world.between(1, 100) <= percent;
  }
}
