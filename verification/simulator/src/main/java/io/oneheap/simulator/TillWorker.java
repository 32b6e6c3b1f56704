package io.oneheap.simulator;

import io.oneheap.HeapException;
import io.oneheap.node.core.NodeCore;
import io.oneheap.node.state.Slots;
import io.oneheap.node.strand.Strand;
import io.oneheap.simulator.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A thread with no cells, which can run the body of a call on one of the {@link Tills}. */
abstract class TillWorker {
  final SimulatedNode node;
  final Simulation simulation;
  final World world;
  final Tills tills;
  final NodeCore core;
  final Steps steps;
  final Strand strand;

  /** What the node's collector must see this thread holding. */
  final List<Object> inHand = new ArrayList<>();

  TillWorker(Simulation simulation, SimulatedNode node) {
    this.simulation = simulation;
    this.world = simulation.world;
    this.tills = simulation.tills;
    this.node = node;
    this.core = node.core;
    this.steps = new Steps(world, node, this::failed);
    this.strand = core.newStrand(steps::wake);
    node.collector.addRoot(List.of(inHand, strand));
  }

  abstract void failed(HeapException failure, long sinceNanos);

  /** Runs a body as a strand that holds the till's lock. */
  final void runBody(Strand holder, Tills.Call call, Consumer<Tills.Body> then) {
    read(
        holder,
        call.till,
        till -> {
          Tills.Body body = tills.newBody(call, till);
          simulation.trace.note(node, "body runs", body);
          if (call.purse != 0) {
            read(holder, call.purse, purse -> body.purseHeld = purse.get(0));
          }
          steps.add(() -> core.set(holder, node.handle(call.till), 0, body.batch.marker));
          if (world.oneIn(10)) {
            run(() -> simulation.cues.reach(Cues.INSIDE_A_LOCK, node.host()));
            sleep(world.oneIn(200) ? 4 * World.SECOND : World.MILLISECOND);
          }
          run(() -> then.accept(body));
        });
  }

  /** Reads as woven code does: by the lock-free path if it is open. */
  final void read(Strand reader, long id, Consumer<Slots> then) {
    boolean[] first = {true};
    await(
        () -> {
          Slots clean = first[0] ? reader.viewpoint().clean(node.handle(id)) : null;
          first[0] = false;
          return clean != null ? clean : core.read(reader, node.handle(id));
        },
        then);
  }

  /** Repeats a call on the core until it has a result, and puts the steps that follow first. */
  final <T> void await(Supplier<@Nullable T> call, Consumer<T> then) {
    steps.add(
        () -> {
          T result = call.get();
          if (result != null) {
            steps.insert(() -> then.accept(result));
          }
          return result != null;
        });
  }

  final void run(Runnable action) {
    await(() -> action, Runnable::run);
  }

  final void sleep(long maxNanos) {
    run(
        () -> {
          long nanos = world.between(1, maxNanos);
          long untilNanos = world.nowNanos() + nanos;
          world.after(nanos, steps::wake);
          steps.add(() -> world.nowNanos() >= untilNanos);
        });
  }
}
