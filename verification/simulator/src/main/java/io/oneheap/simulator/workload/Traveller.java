package io.oneheap.simulator.workload;

import static io.oneheap.simulator.workload.Train.CARTS;
import static io.oneheap.simulator.workload.Train.LOCK;
import static io.oneheap.simulator.workload.Train.MARKER;
import static io.oneheap.simulator.workload.Train.NOTE;
import static io.oneheap.simulator.workload.Train.SALES;
import static io.oneheap.simulator.workload.Train.SEATS;
import static io.oneheap.simulator.workload.Train.SEAT_COUNT;
import static io.oneheap.simulator.workload.Train.TIPS;
import static java.util.Objects.requireNonNull;

import io.oneheap.BatchRefusedException;
import io.oneheap.HeapException;
import io.oneheap.OutcomeUnknownException;
import io.oneheap.UnshareableException;
import io.oneheap.node.engine.delegation.Speculations.Verdict;
import io.oneheap.node.object.Handle;
import io.oneheap.node.object.Slots;
import io.oneheap.node.section.Speculation;
import io.oneheap.protocol.Mode;
import io.oneheap.simulator.cluster.SimulatedCluster;
import io.oneheap.simulator.cluster.SimulatedNode;
import io.oneheap.simulator.trace.Promise;
import io.oneheap.simulator.workload.Train.Booking;
import io.oneheap.simulator.workload.Train.Sale;
import io.oneheap.simulator.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A thread that books seats on the {@link Train}. It mostly speculates, unless the lock is idle.
 */
public final class Traveller extends Worker {
  private static final int MAX_RUNS = 4;

  public final List<HeapException> failures = new ArrayList<>();

  /** While a script has set this, the thread stays inside the lock, and never speculates. */
  public boolean lingers;

  /** Whether a booking lingers after its writes, and not before them. */
  public boolean writesFirst;

  /** A script sets this to read the train ahead of the lock, so that a run drafts its changes. */
  public boolean readsFirst;

  /** A script sets this to have the section read one more object. */
  public long alsoReads;

  private final Train train;
  private @Nullable Booking open;
  private int incarnation;
  private boolean roams;
  private boolean dozing;
  private boolean unwinding;
  private boolean mustSucceed;

  /** No lock orders a booking after a tip, so a node that has yet to hear of one may be refused. */
  private boolean mayHaveMissedTip;

  private @Nullable Object knownTips;
  private boolean owesLastBookings;

  Traveller(SimulatedCluster cluster, SimulatedNode node, Train train) {
    super(cluster, node);
    this.train = train;
  }

  public boolean isIdle() {
    return steps.isEmpty();
  }

  void found() {
    Handle lock = core.create(LOCK, 1, Slots.of(0L, 0));
    List<Handle> all = new ArrayList<>();
    // The ballast makes the stripe send patches.
    all.add(
        core.create(
            SEATS,
            1,
            Slots.values(SEAT_COUNT + 1, slot -> slot < SEAT_COUNT ? null : "x".repeat(1100))));
    CARTS.forEach(cart -> all.add(core.create(cart, 1, Slots.of(null, null))));
    steps.add(() -> calls.acquire(strand, lock, Mode.WRITE));
    for (int i = 0; i < all.size(); i++) {
      int place = i;
      steps.add(() -> calls.set(strand, lock, TIPS + 1 + place, all.get(place)));
    }
    release(LOCK);
  }

  /** Works at random from now on. */
  void roam() {
    roams = true;
    steps.drive(() -> world.oneIn(10) ? world.between(0, 300 * World.MICROSECOND) : 0, this::rest);
    sleep(World.MILLISECOND);
  }

  void rouse() {
    if (dozing) {
      dozing = false;
      visit();
    }
  }

  void makeLastBookings(boolean mayTipBeNews) {
    Slots copy = mayTipBeNews ? node.handle(LOCK).goodCopy() : null;
    mayHaveMissedTip = copy != null;
    if (copy != null) {
      knownTips = copy.get(TIPS);
    }
    mustSucceed = true;
    CARTS.forEach(cart -> book(train.newBooking(cart, 0)));
    count(Mode.WRITE);
  }

  private void rest() {
    if (train.isRush()) {
      visit();
    } else {
      dozing = true;
      world.after(world.between(0, World.SECOND), this::rouse);
    }
  }

  private void visit() {
    if (!train.isOpen() || node.isLeaving()) {
      return;
    }
    sleep(300 * World.MICROSECOND);
    if (world.oneIn(12)) {
      count(world.oneIn(3) ? Mode.READ : Mode.WRITE);
    } else if (train.takesTips() && world.oneIn(6)) {
      tip(world.pick(CARTS));
    } else {
      Booking booking =
          train.newBooking(
              world.oneIn(3) ? 0 : world.pick(CARTS), (int) world.between(0, SEAT_COUNT - 1));
      booking.counts = world.oneIn(5);
      book(booking);
    }
  }

  private void begin(@Nullable Booking booking) {
    run(
        () -> {
          open = booking;
          unwinding = false;
          incarnation = node.incarnation();
        });
  }

  /** Counts twice under the train's lock. No speculation may get in between. */
  public void count(Mode mode) {
    List<@Nullable Object> first = new ArrayList<>();
    List<@Nullable Object> second = new ArrayList<>();
    begin(null);
    await(
        train::knownDepths,
        before -> {
          steps.add(() -> calls.acquire(strand, node.handle(LOCK), mode));
          readAll(first);
          sleep(5 * World.MILLISECOND);
          linger();
          readAll(second);
          release(LOCK);
          run(
              () -> {
                train.checkCount(first, before, node);
                Promise.ONE_WRITER.check(
                    seatsIn(first).equals(seatsIn(second)),
                    "seats changed under the lock of %s",
                    node);
              });
        });
  }

  private void linger() {
    steps.add(
        () -> {
          if (lingers) {
            world.after(World.MILLISECOND, steps::wake);
          }
          return !lingers;
        });
  }

  private static List<@Nullable Object> seatsIn(List<@Nullable Object> seen) {
    return seen.subList(TIPS + 1, seen.size());
  }

  /** Changes a cart alone, and leaves it as it was. */
  public void rewrite(long cart) {
    begin(null);
    steps.add(() -> calls.acquire(strand, node.handle(cart), Mode.WRITE));
    read(strand, cart, version -> set(cart, NOTE, requireNonNull(version.get(NOTE)), false));
    release(cart);
  }

  public void tip(long cart) {
    begin(null);
    steps.add(() -> calls.acquire(strand, node.handle(cart), Mode.WRITE));
    read(strand, LOCK, version -> addTip(version.get(SALES), version.get(TIPS), 1));
    release(cart);
  }

  private void addTip(@Nullable Object sales, @Nullable Object tips, int added) {
    set(LOCK, SALES, (Long) requireNonNull(sales) + added, false);
    set(LOCK, TIPS, (Integer) requireNonNull(tips) + 1, false);
  }

  public void book(Booking booking) {
    begin(booking);
    if (booking.cart != 0) {
      steps.add(() -> calls.acquire(strand, node.handle(booking.cart), Mode.WRITE));
      read(strand, booking.cart, this::checkWhole);
      set(booking.cart, NOTE, booking.number, false);
      if (roams && world.oneIn(8)) {
        read(strand, world.oneIn(2) ? LOCK : SEATS, readBeforeTheLock -> {});
      } else if (readsFirst) {
        read(strand, LOCK, readBeforeTheLock -> {});
      }
    }
    attempt(booking, lingers || (roams && world.oneIn(12)) ? 0 : MAX_RUNS);
    if (booking.cart != 0) {
      release(booking.cart);
    }
  }

  private void checkWhole(Slots cart) {
    Sale last = train.saleOf(cart.get(MARKER));
    Promise.NEVER_NEW_THEN_OLD.check(
        Objects.equals(last == null ? null : last.booking.number, cart.get(NOTE)),
        "a cart has %s beside the note %s",
        last,
        cart.get(NOTE));
  }

  private void attempt(Booking booking, int runsLeft) {
    run(
        () -> {
          Handle lock = node.handle(LOCK);
          Sale sale = train.newSale(booking);
          List<@Nullable Object> seen = new ArrayList<>();
          int[] before = train.knownDepths();
          Runnable saved = () -> sold(sale, seen, before);
          if (runsLeft > 0
              && !lock.isIdleHere()
              && strand.mayOffer(lock)
              && strand.maySpeculate()) {
            Speculation run =
                new Speculation(
                    strand, lock, (same, object) -> core.speculations.load(strand, same, object));
            sell(sale, seen);
            run(run::end);
            await(
                () -> core.speculations.finish(strand, run, "sell"),
                verdict -> {
                  cluster.trace.note(node, "speculation is " + verdict, sale);
                  sale.isDropped = verdict != Verdict.SAVED;
                  if (sale.isDropped) {
                    Promise.CALLED_ONCE.check(
                        booking.effect == null, "%s was refused, yet took effect", sale);
                    attempt(booking, verdict == Verdict.AGAIN ? runsLeft - 1 : 0);
                  } else {
                    saved.run();
                  }
                });
          } else {
            steps.add(() -> calls.acquire(strand, lock, Mode.WRITE));
            if (lingers && !writesFirst) {
              linger();
            }
            sell(sale, seen);
            if (lingers && writesFirst) {
              linger();
            }
            release(LOCK);
            run(saved);
          }
        });
  }

  /** The section. */
  private void sell(Sale sale, List<@Nullable Object> seen) {
    Booking booking = sale.booking;
    if (booking.counts) {
      readAll(seen);
    }
    if (alsoReads != 0) {
      get(alsoReads, NOTE, unused -> {});
    }
    get(SEATS, booking.seat, marker -> sale.inSeat = train.saleOf(marker));
    set(SEATS, booking.seat, sale.batch.marker, false);
    get(LOCK, SALES, sales -> set(LOCK, SALES, (Long) requireNonNull(sales) + 1, true));
    if (booking.cart != 0) {
      get(booking.cart, NOTE, note -> sale.sawNote = Objects.equals(note, booking.number));
      get(booking.cart, MARKER, marker -> sale.inCart = train.saleOf(marker));
      set(booking.cart, MARKER, sale.batch.marker, false);
    }
  }

  private void sold(Sale sale, List<@Nullable Object> seen, int[] depthsBefore) {
    Booking booking = sale.booking;
    open = null;
    train.tookEffect(sale, node);
    if (booking.counts) {
      train.checkCount(seen, depthsBefore, node);
    }
    if (!roams || world.oneIn(3)) {
      get(
          SEATS,
          booking.seat,
          marker ->
              Promise.NEVER_NEW_THEN_OLD.check(
                  Sale.depthOf(train.saleOf(marker)) >= Sale.depthOf(sale),
                  "%s is not shown to its own thread",
                  sale));
    }
    if (booking.counts && booking.cart != 0 && train.takesTips() && !mustSucceed) {
      sleep(2 * World.MILLISECOND);
      addTip(seen.get(SALES), seen.get(TIPS), 2); // It rests on what the section has read.
    }
  }

  private void readAll(List<@Nullable Object> seen) {
    if (strand.speculation == null) { // One version, since a tip may come at any time.
      read(
          strand,
          LOCK,
          version ->
              seen.addAll(
                  List.of(requireNonNull(version.get(SALES)), requireNonNull(version.get(TIPS)))));
    } else {
      get(LOCK, SALES, seen::add);
      get(LOCK, TIPS, seen::add);
    }
    for (int seat = 0; seat < SEAT_COUNT; seat++) {
      get(SEATS, seat, seen::add);
    }
  }

  private void get(long id, int slot, Consumer<@Nullable Object> then) {
    run(
        () -> {
          Speculation run = strand.speculation;
          if (run == null) {
            await(
                () -> core.read(strand, node.handle(id), slot),
                version -> then.accept(version.get(slot)));
          } else {
            unlessStopped(() -> then.accept(run.get(node.handle(id), slot)));
          }
        });
  }

  private void set(long id, int slot, Object value, boolean isAddition) {
    run(
        () -> {
          Speculation run = strand.speculation;
          if (run == null) {
            steps.add(() -> calls.set(strand, node.handle(id), slot, value));
          } else {
            run.isAdding = isAddition;
            unlessStopped(() -> run.set(node.handle(id), slot, value));
          }
        });
  }

  private void unlessStopped(Runnable step) {
    try {
      step.run();
    } catch (UnshareableException e) {
      cluster.trace.note(node, "speculation stops");
    }
  }

  private void release(long id) {
    steps.add(() -> calls.release(strand, node.handle(id)));
  }

  @Override
  public void failed(HeapException failure, long sinceNanos) {
    if (!unwinding) {
      unwinding = true;
      failures.add(failure);
      check(failure, sinceNanos);
    }
    for (List<Long> locks : List.of(List.of(LOCK), CARTS)) {
      locks.stream().filter(id -> strand.holds(node.handle(id))).forEach(this::release);
    }
    if (owesLastBookings) {
      run(() -> makeLastBookings(false));
      read(
          strand,
          LOCK,
          version ->
              Promise.PROGRESS.check(
                  !Objects.equals(version.get(TIPS), knownTips),
                  "a last booking on %s was refused, and had missed no tip",
                  node));
    }
  }

  private void check(HeapException failure, long sinceNanos) {
    cluster.trace.note(node, "traveller gets " + failure.getClass().getSimpleName(), open);
    owesLastBookings = mayHaveMissedTip && failure instanceof BatchRefusedException;
    Promise.PROGRESS.check(
        !mustSucceed || owesLastBookings, "a last booking on %s got %s", node, failure);
    boolean unknown = failure instanceof OutcomeUnknownException;
    if (open != null && !unknown) {
      Promise.CALLED_ONCE.check(open.effect == null, "%s threw, yet took effect", open);
      open.failed = true;
    }
    open = null;
    // A node that has been away for longer than the grace is not told of its batches.
    boolean isForgotten =
        unknown
            && incarnation != node.incarnation()
            && world.nowNanos() - sinceNanos > cluster.setup.garbage().graceNanos();
    if (!isForgotten && !(failure instanceof BatchRefusedException && train.takesTips())) {
      cluster.excuses.checkFailure(failure, node, incarnation, sinceNanos);
    }
  }
}
