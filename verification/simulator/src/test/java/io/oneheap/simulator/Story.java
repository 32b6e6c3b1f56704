package io.oneheap.simulator;

import static io.oneheap.simulator.world.World.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.HeapException;
import io.oneheap.node.section.Parent;
import io.oneheap.node.section.Parents;
import io.oneheap.node.section.Strand;
import io.oneheap.simulator.cluster.Setup;
import io.oneheap.simulator.cluster.SimulatedNode;
import io.oneheap.simulator.cluster.SimulatedStripe;
import io.oneheap.simulator.cluster.SimulatedThread;
import io.oneheap.simulator.faults.Faults;
import io.oneheap.simulator.model.HeapLayout;
import io.oneheap.simulator.model.LockedCell;
import io.oneheap.simulator.world.World;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.extension.TestWatcher;

/**
 * The stage for a scripted scenario: three servers, nodes {@code a} and {@code b}, and the locks
 * {@code one} and {@code two}. The checker watches throughout, and the audit ends every story. A
 * tag such as L-cascade names the misreading of the protocol that a story would expose;
 * journal/decisions/simulator.md lists them.
 */
abstract class Story {
  /** Long enough for anything to happen that nothing holds up, and too short for any timeout. */
  private static final long A_WHILE_NANOS = 30 * MILLISECOND;

  private static final int TRACE_LINES = 150;

  final List<String> lines = new ArrayList<>();

  @RegisterExtension
  final TestWatcher printsTheTrace =
      new TestWatcher() {
        @Override
        public void testFailed(ExtensionContext context, Throwable cause) {
          lines.stream().skip(Math.max(0, lines.size() - TRACE_LINES)).forEach(System.out::println);
        }
      };

  Simulation sim;
  SimulatedNode a;
  SimulatedNode b;
  HeapLayout.Group one;
  HeapLayout.Group two;

  @BeforeEach
  void beginPlainly() {
    begin(plainSetup());
  }

  Setup plainSetup() {
    return Setup.PLAIN;
  }

  /** Returns how many stripes wait to be added. */
  int spares() {
    return 0;
  }

  @AfterEach
  void audit() {
    new Audit(sim).run(true);
  }

  void begin(Setup setup) {
    lines.clear();
    sim = new Simulation(new World(1), setup, spares(), lines::add);
    one = sim.layout.groups.get(0);
    two = sim.layout.groups.get(1);
    a = join("a");
    b = join("b");
  }

  void beginWithAFullStore() {
    begin(Setup.PLAIN.withSpareBytes(0));
  }

  SimulatedNode join(String name) {
    SimulatedNode node = sim.node(name);
    sim.await(name + " to join", node::hasLease);
    return node;
  }

  /** Writes a link to a new object, which a full store refuses. */
  static SimulatedThread grow(SimulatedThread thread, HeapLayout.Group group) {
    return thread.link(group.link(), thread.node.newObject(null));
  }

  void succeeds(SimulatedThread... threads) {
    sim.finish(threads);
    for (SimulatedThread thread : threads) {
      assertThat(thread.failures).as("failures of %s", thread).isEmpty();
    }
  }

  void sees(SimulatedThread thread, LockedCell cell, int count) {
    succeeds(thread);
    assertThat(thread.saw(cell)).as("%s as %s saw it", cell, thread).isEqualTo(count);
  }

  /** Reads a cell under its lock, on a node that has cached nothing. */
  void heapHas(LockedCell cell, int count) {
    sees(sim.node("reader" + sim.world.eventCount()).thread().readLocked(cell), cell, count);
  }

  HeapException fails(SimulatedThread thread, Class<? extends HeapException> kind) {
    sim.finish(thread);
    assertThat(thread.failures).singleElement().isInstanceOf(kind);
    return thread.failures.remove(0);
  }

  SimulatedThread waits(SimulatedThread thread) {
    aWhile();
    assertThat(thread.isIdle()).as("%s is done", thread).isFalse();
    return thread;
  }

  SimulatedThread waitsFor(HeapLayout.Group group, SimulatedThread thread) {
    assertThat(waits(thread).holds(group.lock())).as("%s has the lock", thread).isFalse();
    return thread;
  }

  /** Runs the steps that a thread has, and returns it for more. */
  SimulatedThread ran(SimulatedThread thread) {
    succeeds(thread);
    return thread;
  }

  /** Does what the node does when a section submits a task and a pool's thread begins it. */
  static Strand handOver(SimulatedNode node, Strand section, Runnable wakeTask) {
    Parent parent = new Parent(section, () -> {});
    section.asParent = parent;
    Strand task = node.core.newStrand(wakeTask::run);
    task.parents.links(List.of(new Parents.Link(parent)));
    node.core.taskMoments().begin(task, null);
    return task;
  }

  void aWhile() {
    sim.world.runFor(A_WHILE_NANOS);
  }

  void until(String cue, Object host) {
    boolean[] reached = {false};
    sim.cues.atNext(cue, host, () -> reached[0] = true);
    sim.await(cue + " at " + host, () -> reached[0]);
  }

  /** From now the active logs, but nothing is saved until the result is run. */
  Runnable holdSaves() {
    List<Faults.Fault> jams = sim.mirrors().stream().map(sim.faults::jamDisk).toList();
    return () -> jams.forEach(Faults.Fault::heal);
  }

  /** From now, whatever the active logs will die with it. */
  void cutActiveFromMirrors() {
    sim.faults.cut(sim.active(), sim.mirrors(), true, false);
  }

  void failOver() {
    failOver(sim.stripes.get(0));
  }

  void failOver(SimulatedStripe stripe) {
    sim.faults.kill(stripe.active());
    sim.poll(
        "a new active", () -> stripe.active().isInStep() && stripe.active().status().isActive());
  }

  Faults.Fault holdMessagesTo(SimulatedNode node) {
    return sim.faults.stall(node, 0, false, true);
  }

  Faults.Fault holdMessagesFrom(SimulatedNode node) {
    return sim.faults.stall(node, 0, true, false);
  }

  /** Breaks the node's connection, losing whatever is held, and waits for its next welcome. */
  void reconnect(SimulatedNode node) {
    node.lastWire().lose();
    until("welcome", node);
  }
}
