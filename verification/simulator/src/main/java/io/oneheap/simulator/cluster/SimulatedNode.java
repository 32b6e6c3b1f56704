package io.oneheap.simulator.cluster;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.oneheap.node.engine.core.Environment;
import io.oneheap.node.engine.core.NodeCore;
import io.oneheap.node.engine.core.NodeSettings;
import io.oneheap.node.object.Handle;
import io.oneheap.node.object.Slots;
import io.oneheap.protocol.Input;
import io.oneheap.protocol.Mode;
import io.oneheap.protocol.Partitions;
import io.oneheap.protocol.Refusal;
import io.oneheap.protocol.message.CheckIn;
import io.oneheap.protocol.net.Address;
import io.oneheap.protocol.net.Network;
import io.oneheap.simulator.model.KnownBatch;
import io.oneheap.simulator.model.LockedCell;
import io.oneheap.simulator.trace.Promise;
import io.oneheap.simulator.world.FakeProcess;
import io.oneheap.simulator.world.World;
import io.oneheap.stripe.copies.CalmObjects;
import io.oneheap.transport.Security;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One process that runs the real node core. */
public final class SimulatedNode {
  public static final long ROOMY_CACHE_BYTES = 1 << 30;

  /** Lock-free reads consult no clock, so after a pause they go on until the core's next tick. */
  private static final long BLIND_NANOS = 2 * NodeCore.TICK_NANOS;

  public final NodeCore core;
  public final ThreadCalls calls;
  public final SimulatedCollector collector = new SimulatedCollector();
  public final long cacheBytes;
  public final List<SimulatedThread> threads = new ArrayList<>();

  /** The new objects that this node's threads have made or come across. */
  public final List<LockedCell> newObjects = new ArrayList<>();

  /**
   * For each lock, the unsaved batches, made or inherited here, that its next holder is ordered
   * after.
   */
  final Map<Long, List<KnownBatch>> behindLocks = new HashMap<>();

  /** Hears the arguments of each batch that the node sends. */
  public Consumer<List<Object>> batchListener = arguments -> {};

  /** Whether a batch of this node's was refused for naming a collected object. */
  boolean storedGarbage;

  private final SimulatedCluster cluster;
  private final FakeProcess process;
  private final Set<Wire> wires = new LinkedHashSet<>();

  private final Map<Long, Handle> handles = new HashMap<>();

  /** The grants that the node has, going by its messages. */
  private final Map<Long, Mode> grants = new HashMap<>();

  /** When a version of each object last arrived. */
  private final Map<Long, Long> receivedAtNanos = new HashMap<>();

  // For each stripe.
  private final @Nullable Wire[] checkedInOn;
  private final int[] incarnations;
  private final long[] views;
  private final long[] lapsedAtNanos;

  /** The batches that have come for the next grant. */
  private final List<KnownBatch> inherited = new ArrayList<>();

  final GrantLosses losses;
  private int dials;
  private boolean leaving;
  private long blindUntilNanos;
  private long pausedNanos;
  private boolean isTurnPlanned;

  SimulatedNode(SimulatedCluster cluster, String host, long cacheBytes) {
    this.cluster = cluster;
    this.cacheBytes = cacheBytes;
    this.process = new FakeProcess(cluster.world, host, cluster.setup.drift());
    this.losses = new GrantLosses(cluster.topology.count());
    this.checkedInOn = new Wire[cluster.stripes.size()];
    this.views = new long[cluster.stripes.size()];
    this.lapsedAtNanos = new long[cluster.stripes.size()];
    this.incarnations = new int[cluster.stripes.size()];
    List<Address> seeds =
        cluster.topology.servers(cluster.drawStripe().index % cluster.topology.count());
    Network network = cluster.network.of(process);
    Network tapped =
        (address, listener) -> {
          Wire wire = new Wire(cluster, this, network, address, listener);
          wires.add(wire);
          dials++;
          return wire;
        };
    Duration limit = Duration.ofNanos(cluster.setup.timeLimitNanos());
    core =
        new NodeCore(
            new NodeSettings(seeds, cacheBytes, limit, limit, host, Security.LOOPBACK),
            new Environment(
                tapped,
                process::clockNanos,
                process::wallMillis,
                cluster.world.random().split(),
                collector));
    calls = new ThreadCalls(cluster, core);
    collector.addRoot(core);
    process.afterEachPass(this::flush);
    process.execute(core::tick);
    process.every(NodeCore.TICK_NANOS, core::tick);
  }

  /** Flushes the core, and has another pass follow when a spaced frame may leave. */
  void flush() {
    core.flush();
    long nanos = core.memberships().nanosUntilTurn();
    if (nanos != Long.MAX_VALUE && !isTurnPlanned) {
      isTurnPlanned = true;
      process.after(nanos, () -> isTurnPlanned = false);
    }
  }

  public SimulatedThread thread() {
    SimulatedThread thread = new SimulatedThread(cluster, this, host() + "." + threads.size());
    threads.add(thread);
    return thread;
  }

  public Handle handle(long id) {
    return handles.computeIfAbsent(id, core::handle);
  }

  Handle create(long id, Slots image) {
    Handle handle = core.create(id, 1, image);
    handles.put(id, handle);
    return handle;
  }

  /** Makes an object that no batch refers to yet. It may itself refer to another new object. */
  public LockedCell newObject(@Nullable LockedCell child) {
    return newObject(child, 0);
  }

  public LockedCell newObject(@Nullable LockedCell child, int stripe) {
    LockedCell cell = cluster.layout.addNewObject(stripe);
    create(
        cell.object,
        Slots.of(cluster.history.origin.marker, child == null ? null : handle(child.object)));
    newObjects.add(cell);
    return cell;
  }

  /** Reports enough waits to make a cell's object calm, if the node follows it. */
  public void askForCalm(LockedCell cell) {
    for (int wait = 0; wait < CalmObjects.WAITS && handles.containsKey(cell.object); wait++) {
      core.memberships().linkOf(cell.object).send(stripe -> stripe.waitedFor(cell.object));
    }
  }

  public void leave() {
    cluster.trace.note(this, "node leaves");
    execute(
        () -> {
          leaving = true;
          core.leave();
        });
  }

  public void die(FakeProcess.Death death) {
    if (isAlive()) {
      cluster.trace.add("node evicts", core.statistics().evictions());
      process.die(death);
    }
  }

  /** Resumes with a clock that has stood still since the pause. */
  public void resumeFromSuspension() {
    // If an overlapping fault has resumed the node already, this would set its clock back.
    if (process.isPaused()) {
      process.miss(cluster.world.nowNanos() - pausedNanos);
    }
    resume();
  }

  public void pause() {
    pausedNanos = cluster.world.nowNanos();
    process.pause();
  }

  public void resume() {
    blindUntilNanos = cluster.world.nowNanos() + BLIND_NANOS;
    process.resume();
  }

  boolean hasJustResumed() {
    return cluster.world.nowNanos() < blindUntilNanos;
  }

  public String host() {
    return process.host();
  }

  public boolean isAlive() {
    return process.isAlive();
  }

  /** An application starts only once the node knows the stripes, and has tried to join each. */
  boolean mayBeUsed() {
    return cluster.stripes.size() == 1 || core.isReady();
  }

  public void whenUsable(Runnable action) {
    if (mayBeUsed()) {
      action.run();
    } else {
      after(World.MILLISECOND * 10, () -> whenUsable(action));
    }
  }

  public boolean isLeaving() {
    return leaving;
  }

  /** Returns whether the node has a lease from every stripe. */
  public boolean hasLease() {
    return cluster.members().stream().allMatch(stripe -> hasLease(stripe.index));
  }

  public boolean hasLease(int stripe) {
    return isAlive() && core.hasLease(stripe);
  }

  /** Returns whether the node has been without a stripe's lease at or after a time. */
  boolean hasLackedLease(int stripe, long sinceNanos) {
    return !hasLease(stripe) || lapsedAtNanos[stripe] >= sinceNanos;
  }

  /**
   * Returns how often the node has heard that it has expired, from any stripe, or has missed a
   * move.
   */
  public int incarnation() {
    int sum = losses.missedMoves();
    for (int each : incarnations) {
      sum += each;
    }
    return sum;
  }

  public int incarnation(int stripe) {
    return incarnations[stripe];
  }

  /** Returns whether a version of an object has arrived after a given time. */
  public boolean hasReceived(long id, long afterNanos) {
    return receivedAtNanos.getOrDefault(id, Long.MIN_VALUE) > afterNanos;
  }

  /** Until this is so, a lease from an earlier view may still lapse. */
  public boolean hasFoundEveryActive() {
    return cluster.members().stream()
        .allMatch(stripe -> views[stripe.index] == stripe.active().status().view());
  }

  /** An active that has evicted the node does not welcome it, though its lease may still run. */
  public boolean isWelcomedEverywhere() {
    return cluster.members().stream()
        .allMatch(stripe -> core.memberships().get(stripe.index).isInTouch());
  }

  public int dials() {
    return dials;
  }

  public @Nullable Wire lastWire() {
    return lastWire(0);
  }

  /** Returns the connection of the latest check-in with a stripe. */
  public @Nullable Wire lastWire(int stripe) {
    return checkedInOn[stripe];
  }

  public void execute(Runnable task) {
    process.execute(task);
  }

  public void after(long delayNanos, Runnable task) {
    process.after(delayNanos, task);
  }

  void sends(Wire wire, Wire.Message message) {
    switch (message.kind()) {
      case "checkIn" -> {
        checkedInOn[wire.stripe] = wire;
        wire.jointCrashesAtCheckIn = cluster.stripes.get(wire.stripe).jointCrashes;
        long view = ((CheckIn) message.arguments().get(0)).view();
        cluster.excuses.checksIn(wire.stripe, view, views[wire.stripe]);
        views[wire.stripe] = view;
        forgetGrants(wire.stripe);
      }
      case "reliedOn" -> cluster.excuses.namesHeldBatch(this, wire.stripe);
      case "batchesEnded" -> losses.agreedTo(wire.stripe, message.id());
      case "claim" -> grants.put(message.id(), (Mode) message.arguments().get(1));
      case "batch" -> batchListener.accept(message.arguments());
      case "giveBack" -> grants.put(message.id(), (Mode) message.arguments().get(2));
      default -> {}
    }
  }

  void hears(Wire wire, Wire.Message message) {
    switch (message.kind()) {
      case "refused" -> storedGarbage |= message.arguments().contains(Refusal.COLLECTED);
      case "welcome" -> {
        losses.welcomed(wire.stripe);
        cluster.excuses.welcomed(this, wire);
      }
      case "grant" -> granted(message.id(), (Mode) message.arguments().get(1));
      case "inherit" -> inherited.addAll(batchesIn((Input) message.arguments().get(2)));
      case "inherited" -> inherit(message.id());
      case "renewed" -> {
        if (!hasLease(wire.stripe)) {
          lapsedAtNanos[wire.stripe] = cluster.world.nowNanos();
        }
      }
      case "copy" -> receivedAtNanos.put(message.id(), cluster.world.nowNanos());
      case "pastCopy" ->
          receivedAtNanos.put((Long) message.arguments().get(1), cluster.world.nowNanos());
      case "expired" -> {
        incarnations[wire.stripe]++;
        losses.expired(wire.stripe);
        forgetGrants(wire.stripe);
        cluster.excuses.checkExpiry(this, wire.stripe);
      }
      case "rejected" ->
          Promise.NO_FAILURE_WITHOUT_CAUSE.check(
              false, "%s was rejected: %s", this, message.arguments());
      default -> {}
    }
  }

  private List<KnownBatch> batchesIn(Input changes) {
    return cluster.history.batchesIn(
        new String(changes.array(), changes.position(), changes.remaining(), ISO_8859_1));
  }

  private void inherit(long lock) {
    if (!inherited.isEmpty()) {
      cluster.trace.note(this, "lock passes on early", lock, inherited);
      inherited.addAll(behindLocks.getOrDefault(lock, List.of()));
      behindLocks.put(lock, List.copyOf(inherited));
      inherited.clear();
    }
  }

  void afterFrame() {
    Partitions lost = losses.learn(core.memberships().tenures());
    if (!lost.isEmpty()) {
      grants.keySet().removeIf(lost::hold);
    }
  }

  private void forgetGrants(int stripe) {
    grants.keySet().removeIf(lock -> core.memberships().stripeOf(lock) == stripe);
  }

  /** Finds a clash of grants at once, even if no thread would have used them together. */
  private void granted(long lock, Mode mode) {

    grants.put(lock, mode);
    for (SimulatedNode other : cluster.nodes) {
      boolean clash =
          other != this && !mode.leaves().covers(other.grants.getOrDefault(lock, Mode.NONE));
      Promise.ONE_WRITER.check(
          !clash || !mayUseGrantOf(lock) || !other.mayUseGrantOf(lock),
          "%s is granted lock %d, which %s has",
          this,
          lock,
          other);
    }
  }

  SimulatedStripe believedOwnerOf(long id) {
    return cluster.stripes.get(core.memberships().stripeOf(id));
  }

  boolean mayUseGrantOf(long lock) {
    return hasLease(core.memberships().stripeOf(lock));
  }

  /** Returns whether the connection was still open. */
  boolean forget(Wire wire) {
    return wires.remove(wire);
  }

  @Override
  public String toString() {
    return host();
  }
}
