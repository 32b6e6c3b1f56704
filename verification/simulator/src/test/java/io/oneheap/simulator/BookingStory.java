package io.oneheap.simulator;

import static io.oneheap.simulator.world.World.MILLISECOND;
import static java.util.Objects.requireNonNull;

import io.oneheap.HeapException;
import io.oneheap.node.engine.delegation.Run;
import io.oneheap.node.object.Handle;
import io.oneheap.node.object.Slots;
import io.oneheap.node.section.Strand;
import io.oneheap.protocol.BucketLayout;
import io.oneheap.protocol.Ids;
import io.oneheap.protocol.Mode;
import io.oneheap.simulator.cluster.SimulatedNode;
import io.oneheap.simulator.model.HeapLayout;
import io.oneheap.simulator.workload.TillWorker;
import io.oneheap.simulator.workload.Transfers;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The stage for scenarios in which threads ship their sections to the node with a hot lock. */
abstract class BookingStory extends Story {
  static final long WALLET = Transfers.WALLETS.get(0);
  static final long HOT = Transfers.ACCOUNTS.get(0);
  static final long ROUND_TRIP_NANOS = 4 * MILLISECOND;
  static final long LONG_TICK_NANOS = 50 * MILLISECOND;

  // A session has a step and refers to its cart.
  static final int STEP = 0;
  static final int CART = 1;

  long lastSerial = 1000;
  int bodiesRun;
  long bodyNanos;

  /** An offer that finds the lock on another node warms it, so the next one is shipped. */
  Booker bookerOfAHotLock() {
    Booker booker = bookerOfAColdLock();
    booker.timed(() -> booker.offer("read", null));
    Booker holder = new Booker(b);
    holder.timed(() -> holder.body(holder.strand, "read", null));
    return new Booker(a);
  }

  Booker bookerOfAColdLock() {
    sim.network.setDelay(ROUND_TRIP_NANOS / 2, ROUND_TRIP_NANOS / 2);
    sim.servers.forEach(server -> server.disk.setLatency(1, 1));
    Booker holder = new Booker(b);
    holder.timed(() -> holder.offer("read", null));
    holder.serve(null);
    return new Booker(a);
  }

  /** A thread that books seats, or serves those who do. */
  final class Booker extends TillWorker {
    /** What it last saw: the session's step, and the size of its cart. */
    final List<Object> seen = new ArrayList<>();

    private final SimulatedNode home;
    private @Nullable Run serving;

    Booker(SimulatedNode node) {
      super(sim, node, sim.tills);
      home = node;
    }

    /** Runs a program, and returns how many round trips it took. */
    long timed(Runnable program) {
      long[] nanos = {0};
      run(() -> nanos[0] = -world.nowNanos());
      program.run();
      run(() -> nanos[0] += world.nowNanos());
      sim.await("a program", steps::isEmpty);
      return Math.round((double) nanos[0] / ROUND_TRIP_NANOS);
    }

    Handle newSession() {
      return newSession(0);
    }

    Handle newSession(int stripe) {
      Handle cart = core.create(Ids.of(++lastSerial, stripe), 2, Slots.of());
      Handle session = core.create(Ids.of(++lastSerial, stripe), 3, Slots.of(0, cart));
      steps.add(() -> core.acquire(strand, session, Mode.WRITE));
      steps.add(() -> core.set(strand, session, STEP, 0));
      release(session);
      sim.await("a session", steps::isEmpty);
      return session;
    }

    /** Returns the bucket of a new entry in the map of sessions. */
    long put(Handle session) {
      Handle bucket = home.handle(Ids.bucket(++lastSerial << 40));
      steps.add(() -> core.acquire(strand, bucket, Mode.WRITE));
      steps.add(() -> core.set(strand, bucket, BucketLayout.OWNER, home.handle(HeapLayout.ROOT)));
      steps.add(() -> core.set(strand, bucket, BucketLayout.VALUE, session));
      release(bucket);
      sim.await("an entry", steps::isEmpty);
      return bucket.id();
    }

    void lookUp(long entry, Consumer<Handle> then) {
      Handle bucket = home.handle(entry);
      run(() -> core.bucketToRead(home.handle(HeapLayout.ROOT), entry));
      steps.add(() -> core.acquire(strand, bucket, Mode.READ));
      release(bucket);
      read(strand, entry, version -> then.accept((Handle) version.get(BucketLayout.VALUE)));
    }

    void takeSeat(Handle session) {
      lockAndStep(session);
      offer("take", session);
      release(session);
      look(session);
    }

    void lockAndStep(Handle session) {
      steps.add(() -> core.acquire(strand, session, Mode.WRITE));
      steps.add(() -> core.set(strand, session, STEP, 1));
    }

    void release(Handle lock) {
      steps.add(() -> core.release(strand, lock));
    }

    void look(Handle session) {
      run(seen::clear);
      read(strand, session.id(), version -> seen.add(version.get(STEP)));
      readCart(strand, session, cart -> read(strand, cart.id(), all -> seen.add(all.length())));
    }

    void readCart(Strand reader, Handle session, Consumer<Handle> then) {
      read(reader, session.id(), version -> then.accept((Handle) version.get(CART)));
    }

    void addToCart(Strand writer, Handle session) {
      readCart(writer, session, cart -> steps.add(() -> core.splice(writer, cart, 0, 0, 1)));
    }

    void offer(String section, @Nullable Handle session) {
      offer(
          HOT, new Object[] {section, session}, answer -> {}, () -> body(strand, section, session));
    }

    void offerWith(Handle input, Runnable whenDeclined) {
      offer(
          HOT,
          new Object[] {"read", input},
          answer -> {},
          () -> {
            whenDeclined.run();
            body(strand, "read", null);
          });
    }

    void body(Strand runner, String section, @Nullable Handle session) {
      Handle hot = home.handle(HOT);
      steps.add(() -> core.acquire(runner, hot, Mode.WRITE));
      read(
          runner,
          HOT,
          seats -> {
            if (section.startsWith("take")) {
              int taken = seats.get(0) instanceof Integer before ? before + 1 : 1;
              steps.add(() -> core.set(runner, hot, 0, taken));
              addToCart(runner, session);
            }
          });
      steps.add(() -> core.release(runner, hot));
      run(() -> bodiesRun++);
    }

    void serve(@Nullable Run ended) {
      await(() -> core.nextRun(strand, ended), this::serveAll);
    }

    private void serveAll(Run run) {
      serving = run;
      Object[] parcel = run.next();
      if (parcel == null) {
        serve(run);
        return;
      }
      long dueNanos = world.nowNanos() + bodyNanos;
      if (bodyNanos > 0) {
        world.after(bodyNanos, steps::wake);
        steps.add(() -> world.nowNanos() >= dueNanos);
      }
      body(run.strand(), (String) parcel[0], (Handle) parcel[1]);
      run(parcel[0].equals("take and trap") ? () -> run.sendBack("traps") : () -> run.answer(0));
      run(() -> serveAll(run));
    }

    @Override
    public void failed(HeapException failure, long sinceNanos) {
      if (!undoIfSteppedAside(serving)) {
        throw failure;
      }
      serveAll(requireNonNull(serving));
    }
  }
}
