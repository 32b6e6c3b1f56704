package io.oneheap.simulator.workload;

import io.oneheap.HeapException;
import io.oneheap.node.engine.core.NodeCore;
import io.oneheap.node.object.Handle;
import io.oneheap.node.object.Slots;
import io.oneheap.node.section.Strand;
import io.oneheap.simulator.cluster.SimulatedCluster;
import io.oneheap.simulator.cluster.SimulatedNode;
import io.oneheap.simulator.cluster.Steps;
import io.oneheap.simulator.cluster.ThreadCalls;
import io.oneheap.simulator.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A thread with no cells, whose program is a chain of steps. */
public abstract class Worker {
  final SimulatedNode node;
  final SimulatedCluster cluster;
  public final World world;
  public final NodeCore core;
  public final ThreadCalls calls;
  public final Steps steps;
  public final Strand strand;

  /** What the node's collector must see this thread holding. */
  final List<Object> inHand = new ArrayList<>();

  Worker(SimulatedCluster cluster, SimulatedNode node) {
    this.cluster = cluster;
    this.world = cluster.world;
    this.node = node;
    this.core = node.core;
    this.calls = node.calls;
    this.steps = new Steps(world, node, this::failed);
    this.strand = core.newStrand(steps::wake);
    node.collector.addRoot(List.of(inHand, strand));
  }

  public abstract void failed(HeapException failure, long sinceNanos);

  /** Reads as woven code does: by the lock-free path if it is open. */
  public final void read(Strand reader, long id, Consumer<Slots> then) {
    boolean[] first = {true};
    await(
        () -> {
          Slots clean = first[0] ? reader.readView().clean(node.handle(id)) : null;
          first[0] = false;
          return clean != null ? clean : calls.read(reader, node.handle(id));
        },
        then);
  }

  /** Repeats a call on the core until it has a result, and puts the steps that follow first. */
  public final <T> void await(Supplier<@Nullable T> call, Consumer<T> then) {
    steps.add(
        () -> {
          T result = call.get();
          if (result != null) {
            steps.insert(() -> then.accept(result));
          }
          return result != null;
        });
  }

  /** Offers a section as woven code does, and runs {@code inPlace} unless it has an answer. */
  public final void offer(
      long id, @Nullable Object[] parcel, Consumer<@Nullable Object[]> answered, Runnable inPlace) {
    run(
        () -> {
          Handle lock = node.handle(id);
          if (lock.isIdleHere() || !strand.mayOffer(lock)) {
            inPlace.run();
            return;
          }
          await(
              () -> core.offer(strand, lock, parcel),
              outcome -> {
                if (outcome.cause() != null) {
                  cluster.trace.note(node, "section " + outcome.cause());
                }
                if (outcome.values() != null) {
                  answered.accept(outcome.values());
                } else {
                  inPlace.run();
                }
              });
        });
  }

  public final void run(Runnable action) {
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
