package io.oneheap.chaos.faults;

import io.oneheap.chaos.faults.Stage.Seat;
import io.oneheap.chaos.history.Fault;
import io.oneheap.chaos.history.Span;
import io.oneheap.cluster.Await;
import io.oneheap.cluster.ClusterException;
import io.oneheap.cluster.Directories;
import io.oneheap.cluster.LocalServer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;

/**
 * One fault under way: the steps from which a {@link Scenario} is made. It remembers what it broke,
 * and mends only that, so a process that crashes by itself is noticed.
 */
final class Strike {
  /** The roles when the fault began, in a stripe that the seed chose. */
  final LocalServer active;

  final LocalServer mirror;
  final LocalServer otherMirror;

  /** A node that the seed chose. */
  final Seat victim;

  final Random random;
  private final Stage stage;
  private final long beganMicros;
  private final List<String> steps = new ArrayList<>();
  private final Set<LocalServer> deadServers = new LinkedHashSet<>();
  private final List<Seat> emptySeats = new ArrayList<>();
  private final List<Runnable> thaws = new ArrayList<>();
  private final Set<Integer> endangered = new TreeSet<>();
  private final Set<Integer> spared = new TreeSet<>();
  private Span blackout = Span.NONE;

  Strike(Stage stage, Random random) {
    this.stage = stage;
    this.random = random;
    int stripe = stripes() == 1 ? 0 : random.nextInt(stripes());
    List<LocalServer> servers = stage.cluster().servers(stripe);
    active = stage.cluster().active(stripe);
    int step = random.nextInt(1, Stage.SERVERS);
    mirror = servers.get((active.index() + step) % Stage.SERVERS);
    otherMirror = servers.get((active.index() + 2 * step) % Stage.SERVERS);
    victim = anyOf(stage.seats());
    beganMicros = stage.clock.micros();
  }

  int stripes() {
    return stage.cluster().stripes();
  }

  /** Those of the chosen stripe. */
  List<LocalServer> servers() {
    return List.of(active, mirror, otherMirror);
  }

  List<LocalServer> servers(int stripe) {
    return stripe == active.stripe() ? servers() : stage.cluster().servers(stripe);
  }

  List<LocalServer> everyServer() {
    return IntStream.range(0, stripes()).boxed().flatMap(one -> servers(one).stream()).toList();
  }

  /** Returns any stripe but the chosen one. */
  int anotherStripe() {
    return (active.stripe() + random.nextInt(1, stripes())) % stripes();
  }

  List<Seat> seats() {
    return stage.seats();
  }

  <T> T anyOf(List<T> choices) {
    return choices.get((int) (random.nextDouble() * choices.size())); // One draw, for any size.
  }

  /** Waits until some server of a stripe is active. */
  LocalServer currentActive(int stripe) {
    return stage.cluster().active(stripe);
  }

  void pause(int leastMillis, int mostMillis) {
    Await.sleep(Duration.ofMillis(random.nextInt(leastMillis, mostMillis + 1)));
  }

  void kill(LocalServer server) {
    requireRunning(server.isRunning(), server.log());
    steps.add("kill " + name(server));
    server.kill();
    deadServers.add(server);
  }

  void stop(LocalServer server) {
    requireRunning(server.isRunning(), server.log());
    steps.add("stop " + name(server));
    server.stop();
    deadServers.add(server);
  }

  void restart(LocalServer server) {
    stage.whileOpen(server::start);
    deadServers.remove(server);
  }

  void freeze(LocalServer server) {
    steps.add("freeze " + name(server));
    server.freeze();
    thaws.add(server::thaw);
  }

  /** Lets a server run about a fifth of the time. */
  void starve(LocalServer server, Duration length) {
    steps.add("starve " + name(server));
    interrupt(length, server::freeze, server::thaw);
  }

  /** Holds up all that a server sends again and again, as lost packets do. */
  void stallLinks(LocalServer server, Duration length) {
    steps.add("stall the links of " + name(server));
    List<String> others = new ArrayList<>();
    everyServer().forEach(other -> others.add(Stage.end(other)));
    seats().forEach(seat -> others.add(seat.end()));
    Runnable hold = () -> others.forEach(other -> stage.links.cut(Stage.end(server), other));
    interrupt(length, hold, stage.links::heal);
  }

  private static void interrupt(Duration length, Runnable stop, Runnable resume) {
    for (long end = System.nanoTime() + length.toNanos(); System.nanoTime() - end < 0; ) {
      stop.run();
      Await.sleep(Duration.ofMillis(160));
      resume.run();
      Await.sleep(Duration.ofMillis(40));
    }
  }

  void wipe(LocalServer server) {
    kill(server);
    steps.add("wipe its disk");
    server.wipe();
  }

  /** Flips a bit in one file of a dead server, or tears that file's end. */
  void damage(LocalServer server) {
    Path file = anyOf(Disks.files(server.directory()));
    Random place = new Random(random.nextLong());
    if (random.nextBoolean()) {
      steps.add("flip a bit in " + file.getFileName());
      Disks.flipBit(file, place);
    } else {
      steps.add("tear " + file.getFileName());
      Disks.tear(file, place);
    }
  }

  /** Backs up a server's disk, lets it serve again, then kills it and restores the backup. */
  void rollBack(LocalServer server) {
    Path backup = server.directory().resolveSibling("backup");
    kill(server);
    stage.whileOpen(() -> Disks.copy(server.directory(), backup));
    mend();
    pause(200, 1000);
    kill(server);
    steps.add("roll its disk back to the first kill");
    stage.whileOpen(() -> Disks.copy(backup, server.directory()));
    Directories.delete(backup);
  }

  void kill(Seat seat) {
    requireRunning(seat.process().isRunning(), seat.process().log());
    steps.add("kill node " + seat.node());
    seat.process().kill();
    emptySeats.add(seat);
  }

  void freeze(Seat seat) {
    steps.add("freeze node " + seat.node());
    endanger(List.of(seat));
    seat.process().freeze();
    thaws.add(() -> seat.process().thaw());
  }

  void cut(LocalServer from, LocalServer to) {
    steps.add("cut " + from.index() + ">" + to.index());
    stage.links.cut(Stage.end(from), Stage.end(to));
  }

  void cutBothWays(LocalServer one, LocalServer other) {
    cut(one, other);
    cut(other, one);
  }

  /** Cuts every link from the servers of one stripe to those of another. */
  void cutStripes(int from, int to) {
    steps.add("cut stripe " + from + ">" + to);
    for (LocalServer sender : servers(from)) {
      servers(to).forEach(receiver -> stage.links.cut(Stage.end(sender), Stage.end(receiver)));
    }
  }

  /** Which way a cut between nodes and servers goes. */
  enum Direction {
    REQUESTS,
    REPLIES,
    ALL
  }

  void cut(List<Seat> seats, List<LocalServer> servers, Direction direction) {
    steps.add(
        "cut %s between nodes %s and servers %s"
            .formatted(
                direction.name().toLowerCase(Locale.ROOT),
                seats.stream().map(Seat::node).toList(),
                servers.stream().map(LocalServer::index).toList()));
    for (Seat seat : seats) {
      for (LocalServer server : servers) {
        if (direction != Direction.REPLIES) {
          stage.links.cut(seat.end(), Stage.end(server));
        }
        if (direction != Direction.REQUESTS) {
          stage.links.cut(Stage.end(server), seat.end());
        }
      }
    }
  }

  void reset(LocalServer server) {
    steps.add("reset " + name(server));
    stage.links.reset(Stage.end(server));
  }

  void reset(Seat seat) {
    steps.add("reset node " + seat.node());
    stage.links.reset(seat.end());
  }

  Migration migration() {
    Migration migration = new Migration(this, stage.cluster());
    steps.add(migration.toString());
    return migration;
  }

  void healAndThaw() {
    steps.add("heal");
    undoCutsAndFreezes();
  }

  private void undoCutsAndFreezes() {
    stage.links.heal();
    thaws.forEach(Runnable::run);
    thaws.clear();
  }

  /** Declares that these nodes are kept from a stripe, so that their calls may fail. */
  void endanger(List<Seat> seats) {
    seats.forEach(seat -> endangered.add(seat.node()));
  }

  /** Waits, and declares that these nodes have no working stripe all the while. */
  void blackOut(List<Seat> seats, int leastMillis, int mostMillis) {
    endanger(seats);
    long fromMicros = stage.clock.micros();
    pause(leastMillis, mostMillis);
    blackout = new Span(fromMicros, stage.clock.micros());
  }

  /**
   * Like {@link #blackOut}, but only for the chosen stripe. It lasts until those nodes have been
   * served by the others, past the lease.
   */
  void blackOutStripe(List<Seat> seats, int leastMillis, int mostMillis) {
    blackOut(seats, leastMillis, mostMillis);
    IntStream.range(0, stripes()).filter(one -> one != active.stripe()).forEach(spared::add);
    if (!spared.isEmpty()) {
      stage.awaitCashiers(seats, spared);
      blackout = new Span(blackout.fromMicros(), stage.clock.micros());
    }
  }

  /** Undoes every step, and waits until all servers are in step and every thread is served. */
  void mend() {
    undoCutsAndFreezes();
    List<LocalServer> returning = new ArrayList<>(deadServers);
    Collections.shuffle(returning, random);
    returning.forEach(this::restart);
    stage.cluster().awaitServing();
    emptySeats.forEach(stage::refill);
    emptySeats.clear();
    stage.awaitService();
  }

  /** The fault so far. */
  Fault toFault() {
    Span span = new Span(beganMicros, stage.clock.micros());
    return new Fault(
        String.join(", ", steps), span, Set.copyOf(endangered), blackout, Set.copyOf(spared));
  }

  /** Killing a process that has already crashed would hide the crash. */
  private static void requireRunning(boolean running, Path log) {
    if (!running) {
      throw new ClusterException("A process has ended by itself. See " + log);
    }
  }

  private String name(LocalServer server) {
    String role = server.equals(active) ? "active " : "mirror ";
    return (server.stripe() == active.stripe() ? role : "server ") + server.index();
  }
}
