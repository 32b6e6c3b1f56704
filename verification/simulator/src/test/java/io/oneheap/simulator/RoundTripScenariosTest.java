package io.oneheap.simulator;

import static io.oneheap.simulator.world.World.MICROSECOND;
import static io.oneheap.simulator.world.World.MILLISECOND;
import static io.oneheap.simulator.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.node.section.Strand;
import io.oneheap.protocol.Mode;
import io.oneheap.simulator.cluster.Setup;
import io.oneheap.simulator.cluster.SimulatedNode;
import io.oneheap.simulator.cluster.SimulatedThread;
import io.oneheap.simulator.model.HeapLayout;
import io.oneheap.simulator.model.LockedCell;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Counts the round trips that a request waits for, one after another, with a save as one. Every
 * message takes the same time and nothing else takes any. Sessions are the values of one map. Node
 * {@code a} is their home, and {@code b} visits them.
 */
class RoundTripScenariosTest extends Story {
  private static final long ONE_WAY_NANOS = 2 * MILLISECOND;
  private static final long SLACK_NANOS = 200 * MICROSECOND;
  private static final int SESSIONS = 16;
  private static final int VISITS_TO_LEARN = 4;

  private record Session(LockedCell entry, LockedCell field) {}

  private final Queue<LockedCell> unusedEntries = new ArrayDeque<>();

  @BeforeEach
  void beginWithEvenDelays() {
    begin(Setup.PLAIN.withGroups(SESSIONS).withBuckets(SESSIONS));
    sim.network.setDelay(ONE_WAY_NANOS, ONE_WAY_NANOS);
    sim.servers.forEach(server -> server.disk.setLatency(MICROSECOND, MICROSECOND));
    unusedEntries.addAll(sim.layout.buckets);
  }

  @Test
  void atHomeAReadTakesNoneAndAChangeTwo() {
    Session session = newSession();

    assertThat(roundTrips(a, thread -> read(thread, session))).isZero();
    assertThat(roundTrips(a, thread -> change(thread, session))).isEqualTo(2);
  }

  @Test
  void aNewEntryIsReadElsewhereWithNoRecall() {
    Session session = newSession();

    assertThat(roundTrips(b, thread -> thread.lookUp(session.entry))).isEqualTo(1);
  }

  @Test
  void anEntryThatItsNodeKeepsPuttingAndRemovingStaysThere() {
    LockedCell entry = unusedEntries.remove();
    Consumer<SimulatedThread> cycle =
        thread -> thread.increment(entry).lock(entry.lock).empty(entry).unlock(entry.lock);
    roundTrips(a, cycle);

    assertThat(roundTrips(a, cycle)).isEqualTo(4);
  }

  @Test
  void anAwayReadTakesTwoAndAnAwayChangeFourOnceTheNodeKnowsTheMap() {
    Session first = newSession();
    assertThat(roundTrips(b, thread -> read(thread, first))).isEqualTo(3);
    learn();

    Session second = newSession();
    assertThat(roundTrips(b, thread -> read(thread, second))).isEqualTo(2);
    Session third = newSession();
    assertThat(roundTrips(b, thread -> change(thread, third))).isEqualTo(4);
    assertThat(sim.trace.count("lent")).isPositive();
    assertThat(roundTrips(a, thread -> read(thread, third))).isZero();
    heapHas(third.field, 4);
  }

  @Test
  void aNodeStopsGuessingWhenTheGrantsGoUnused() {
    learn();
    for (int i = 0; i < 3; i++) {
      succeeds(b.thread().lookUp(newSession().entry));
    }
    sim.world.runFor(SECOND);
    long guesses = sim.trace.count("guess");
    assertThat(guesses).isPositive();

    Session session = newSession();
    succeeds(b.thread().lookUp(session.entry));
    aWhile();
    assertThat(sim.trace.count("guess")).isEqualTo(guesses);
    assertThat(roundTrips(a, thread -> read(thread, session))).isZero();
  }

  @Test
  void aGuessDoesNotStopTheHoldersThreads() {
    learn();
    Session session = newSession();
    long lock = session.field.lock;
    var holder = ran(a.thread().lock(lock));
    succeeds(b.thread().lookUp(session.entry));
    aWhile();
    assertThat(sim.trace.count("recallIfIdle")).isEqualTo(1);

    // After a real recall, this thread would come too late for the turn.
    var next = waits(a.thread().lock(lock));
    long requests = sim.trace.count("acquire");
    succeeds(holder.unlock(lock), next);
    assertThat(sim.trace.count("acquire")).isEqualTo(requests);
    succeeds(next.unlock(lock));
  }

  /** The writers' results come every 8 ms, and the look-up begins at each point between two. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15})
  void aBusyNodeWakesAVisitorOnlyOnceItHasTheValuesLockOrHasWaitedLong(int halfMillisLater) {
    learn();
    Session idle = newSession();
    Session held = newSession();
    var holder = ran(a.thread().lock(held.field.lock));
    Session own = newSession();
    succeeds(change(b.thread(), own));
    for (int i = 0; i < 16; i++) {
      SimulatedThread writer = b.thread().sleep(i * ONE_WAY_NANOS / 4);
      IntStream.range(0, 1_000).forEach(again -> writer.increment(own.field));
    }
    aWhile();

    long requests = sim.trace.count("acquire");
    assertThat(roundTrips(b, thread -> thread.lookUpInOneCall(idle.entry))).isEqualTo(2);
    long lock = idle.field.lock;
    assertThat(roundTrips(b, thread -> thread.lock(lock).unlock(lock))).isZero();
    assertThat(sim.trace.count("acquire")).as("for the entry alone").isEqualTo(requests + 1);

    sim.world.runFor(halfMillisLater * MILLISECOND / 2);
    long startNanos = sim.world.nowNanos();
    var visitor = b.thread().lookUpInOneCall(held.entry);
    until("grant", b);
    assertThat(sim.world.nowNanos() - startNanos).isLessThan(2 * ONE_WAY_NANOS + SLACK_NANOS);
    sim.world.runFor(5 * MILLISECOND - SLACK_NANOS);
    assertThat(visitor.isIdle()).as("woken within 5 ms of the entry's grant").isFalse();
    sim.world.runFor(2 * SLACK_NANOS);
    until("saved", b);
    sim.world.runFor(SLACK_NANOS);
    assertThat(visitor.isIdle()).as("woken by the first results after that").isTrue();
    succeeds(visitor);
    succeeds(holder.unlock(held.field.lock));
  }

  @Test
  void aRequestWaitsForTheNextFrameOnlyWhileResultsAreDue() {
    assertThat(requestWouldWait(newSession())).isFalse();

    Session away = newSession();
    LockedCell own = b.newObject(null);
    IntStream.range(0, 8).forEach(i -> b.thread().increment(own).increment(own));
    assertThat(sim.world.runUntil(b.core::isAnswerDue, SECOND)).isTrue();
    assertThat(requestWouldWait(away)).isTrue();
  }

  private boolean requestWouldWait(Session session) {
    Strand asker = b.core.newStrand(() -> {});
    b.core.acquire(asker, b.handle(session.field.lock), Mode.WRITE);
    boolean waits = b.core.isGathering();
    b.core.cancel(asker, b.handle(session.field.lock));
    return waits;
  }

  @Test
  void aStaleNeighbourComesAlongOnlyWhileItIsUsed() {
    LockedCell part = a.newObject(null);
    succeeds(a.thread().lock(one.lock()).link(one.link(), part).unlock(one.lock()));
    succeeds(b.thread().read(one.link()).read(part));
    for (int change = 0; change < 10; change++) {
      changeBothAndReadTheField(part);
    }
    assertThat(roundTrips(b, thread -> thread.read(part))).isOne();

    changeBothAndReadTheField(part);
    assertThat(roundTrips(b, thread -> thread.read(part))).isZero();
  }

  @Test
  void aRealRequestGoesAheadOfAGuess() {
    learn();
    Session session = newSession();
    long lock = session.field.lock;
    var holder = ran(a.thread().lock(lock));
    succeeds(b.thread().lookUp(session.entry));
    var rival = waits(join("c").thread().lock(lock));
    long grants = sim.trace.count("grant");

    succeeds(holder.unlock(lock), rival);
    assertThat(sim.trace.count("grant")).isEqualTo(grants + 1);
    succeeds(rival.unlock(lock));
  }

  @Test
  void aGuessThatAFailoverForgetsCostsOnlyARequest() {
    learn();
    Session session = newSession();
    var holder = ran(a.thread().lock(session.field.lock).write(session.field));
    var visitor = waits(change(b.thread(), session));
    failOver();
    succeeds(holder.unlock(session.field.lock), visitor);

    heapHas(session.field, 5);
  }

  @Test
  void aSnapshotAsksForTheOldVersionsOfAllThatItIsAboutToRead() {
    List<LockedCell> cells = sim.layout.groups.stream().map(HeapLayout.Group::detail).toList();
    var reader = b.thread();
    reader.snapshot(
        () -> {
          reader.sleep(SECOND).prefetch(cells);
          cells.forEach(reader::read);
        });
    aWhile();
    cells.forEach(cell -> succeeds(a.thread().increment(cell)));

    cells.forEach(cell -> sees(reader, cell, 0));
    assertThat(sim.trace.count("pastCopy")).isEqualTo(cells.size());
    assertThat(sim.trace.count("fetchAt")).isLessThanOrEqualTo(2);
  }

  /** Puts a session in the map, and makes {@code a} its home with three changes. */
  private Session newSession() {
    LockedCell entry = unusedEntries.remove();
    Session session = new Session(entry, sim.layout.valueIn(entry).field());
    var thread = a.thread().increment(entry);
    succeeds(change(change(change(thread, session), session), session));
    aWhile();
    return session;
  }

  /** The reader comes too seldom for changes to be pushed. */
  private void changeBothAndReadTheField(LockedCell part) {
    for (int change = 0; change < 3; change++) {
      succeeds(a.thread().increment(one.field()).increment(part));
    }
    sim.world.runFor(SECOND);
    succeeds(b.thread().read(one.field()));
  }

  private void learn() {
    for (int i = 0; i < VISITS_TO_LEARN; i++) {
      succeeds(read(b.thread(), newSession()));
    }
  }

  private static SimulatedThread read(SimulatedThread thread, Session session) {
    long lock = session.field.lock;
    return thread.lookUp(session.entry).lock(lock).read(session.field).unlock(lock);
  }

  private static SimulatedThread change(SimulatedThread thread, Session session) {
    return thread.lookUp(session.entry).increment(session.field);
  }

  private long roundTrips(SimulatedNode node, Consumer<SimulatedThread> request) {
    SimulatedThread thread = node.thread();
    long startNanos = sim.world.nowNanos();
    request.accept(thread);
    succeeds(thread);
    long nanos = sim.world.nowNanos() - startNanos;
    aWhile();
    return Math.round(nanos / (2.0 * ONE_WAY_NANOS));
  }
}
