package io.oneheap.simulator.workload;

import static java.util.Objects.requireNonNull;

import io.oneheap.protocol.Ids;
import io.oneheap.simulator.cluster.SimulatedCluster;
import io.oneheap.simulator.cluster.SimulatedNode;
import io.oneheap.simulator.model.KnownBatch;
import io.oneheap.simulator.trace.Promise;
import io.oneheap.simulator.world.World;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The objects of sections that speculate, and the check that each is as if it had held its lock.
 *
 * <p>A {@link Traveller} locks a cart and notes its booking there, unpublished. Under the train's
 * lock, or speculating, it then stores a marker in a seat and in the cart, and adds one to the
 * sales. So each seat's markers must form one chain, and the sales must be the length of all the
 * chains. A <i>tip</i> adds to the sales and to the tips under the wrong lock, and must not be lost
 * either.
 */
public final class Train {
  public static final long LOCK = id(0);
  static final long SEATS = id(1);
  public static final List<Long> CARTS =
      List.of(Ids.inPartition(id(2), 1), Ids.inPartition(id(3), 2), id(4));
  static final int SEAT_COUNT = 6;

  // The slots of the lock's object, and of a cart.
  static final int SALES = 0;
  static final int TIPS = 1;
  static final int NOTE = 0;
  static final int MARKER = 1;

  private static final int BOOKINGS_A_SECOND = 150;

  /** An invalidation has reached every node after this long, if nothing is wrong. */
  private static final long NEWS_NANOS = 200 * World.MILLISECOND;

  /** One booking, however often its section runs. A cart of 0 is none. */
  public static final class Booking {
    final int number;
    final long cart;
    final int seat;
    boolean failed;
    @Nullable Sale effect;

    /** Whether its section reads every seat and the sales, and does not only add to those. */
    public boolean counts;

    Booking(int number, long cart, int seat) {
      this.number = number;
      this.cart = cart;
      this.seat = seat;
    }

    public boolean tookEffect() {
      return effect != null;
    }

    @Override
    public String toString() {
      return "booking " + number;
    }
  }

  /** One run of a booking's section. */
  static final class Sale {
    final Booking booking;
    final KnownBatch batch;
    @Nullable Sale inSeat;
    @Nullable Sale inCart;
    boolean sawNote = true;
    boolean isDropped;

    Sale(Booking booking, KnownBatch batch) {
      this.booking = booking;
      this.batch = batch;
    }

    /** Returns the length of the chain that ends in a seat's marker. */
    static int depthOf(@Nullable Sale last) {
      int depth = 0;
      for (Sale sale = last; sale != null; sale = sale.inSeat) {
        depth++;
      }
      return depth;
    }

    @Override
    public String toString() {
      return batch + " of " + booking;
    }
  }

  private record Place(long cart, int seat, @Nullable Sale replaced) {}

  private final SimulatedCluster cluster;
  private final Map<String, Sale> sales = new HashMap<>();
  private final Map<Place, Sale> successors = new HashMap<>();
  private final List<Traveller> travellers = new ArrayList<>();
  private final int[] knownDepths = new int[SEAT_COUNT];
  private int bookings;
  private long rushEndNanos;
  private boolean open;
  private boolean takesTips;

  public Train(SimulatedCluster cluster) {
    this.cluster = cluster;
  }

  /** No collection frees these. */
  private static long id(int index) {
    return Ids.of(Ids.WELL_KNOWN_SERIALS - 2 - index, 0);
  }

  /** Creates the objects. The heap must have room. */
  public void open(boolean withTips) {
    SimulatedNode node = cluster.node("founder");
    Traveller founder = new Traveller(cluster, node, this);
    founder.found();
    cluster.await("the train", founder::isIdle);
    node.leave();
    cluster.dismiss(node);
    open = true;
    takesTips = withTips;
  }

  boolean isOpen() {
    return open;
  }

  boolean takesTips() {
    return takesTips;
  }

  public void staff(SimulatedNode node) {
    for (long count = open ? cluster.world.between(1, 3) : 0; count > 0; count--) {
      traveller(node).roam();
    }
  }

  public Traveller traveller(SimulatedNode node) {
    travellers.add(new Traveller(cluster, node, this));
    return travellers.get(travellers.size() - 1);
  }

  public void rush(long nanos) {
    rushEndNanos = Math.max(rushEndNanos, cluster.world.nowNanos() + nanos);
    travellers.forEach(Traveller::rouse);
  }

  /** The budget grows with time, so that late faults also meet bookings. */
  boolean isRush() {
    long nowNanos = cluster.world.nowNanos();
    return nowNanos < rushEndNanos && bookings < BOOKINGS_A_SECOND * nowNanos / World.SECOND;
  }

  public Booking newBooking(long cart, int seat) {
    return new Booking(bookings++, cart, seat);
  }

  Sale newSale(Booking booking) {
    Sale sale = new Sale(booking, cluster.history.newBatch(SEATS));
    sales.put(sale.batch.marker, sale);
    return sale;
  }

  @Nullable Sale saleOf(@Nullable Object marker) {
    return marker == null ? null : requireNonNull(sales.get(String.valueOf(marker)));
  }

  /** Returns how long each seat's chain is known to be. */
  int[] knownDepths() {
    return knownDepths.clone();
  }

  /** A thread was told that the sale took effect. Then all that it built on did too. */
  void tookEffect(@Nullable Sale sale, Object witness) {
    if (sale == null || sale.booking.effect == sale) {
      return;
    }
    Booking booking = sale.booking;
    Promise.CALLED_ONCE.check(
        booking.effect == null, "%s and %s took effect", booking.effect, sale);
    Promise.CALLED_ONCE.check(
        !booking.failed && !sale.isDropped, "%s was undone, yet took effect", sale);
    Promise.NEVER_NEW_THEN_OLD.check(sale.sawNote, "%s missed what its caller had written", sale);
    booking.effect = sale;
    follow(new Place(0, booking.seat, sale.inSeat), sale);
    if (booking.cart != 0) {
      follow(new Place(booking.cart, 0, sale.inCart), sale);
    }
    knownDepths[booking.seat] = Math.max(knownDepths[booking.seat], Sale.depthOf(sale));
    cluster.history.saved(sale.batch, witness.toString());
    tookEffect(sale.inSeat, witness);
    tookEffect(sale.inCart, witness);
  }

  private void follow(Place place, Sale sale) {
    Sale rival = successors.put(place, sale);
    Promise.ONE_WRITER.check(rival == null, "%s and %s both replace %s", rival, sale, place);
  }

  /** Checks the sales, the tips and the seats, as a section saw them that has since succeeded. */
  void checkCount(List<@Nullable Object> seen, int[] depthsBefore, Object witness) {
    long sold = 0;
    for (int seat = 0; seat < SEAT_COUNT; seat++) {
      Sale last = saleOf(seen.get(TIPS + 1 + seat));
      tookEffect(last, witness);
      sold += Sale.depthOf(last);
      Promise.ACQUIRER_SEES_EARLIER_RELEASES.check(
          Sale.depthOf(last) >= depthsBefore[seat], "%s was shown only %s", witness, last);
    }
    long counted =
        (Long) requireNonNull(seen.get(SALES)) - (Integer) requireNonNull(seen.get(TIPS));
    Promise.NO_LOST_UPDATE.check(
        counted == sold, "%d seats are sold, and %d counted", sold, counted);
  }

  /** With the faults healed, every traveller is served, and no sale is lost or doubled. */
  public void audit() {
    if (!open) {
      return;
    }
    open = false;
    travellers.removeIf(traveller -> !traveller.node.isAlive());
    travellers.forEach(traveller -> cluster.await("a traveller", traveller::isIdle));
    long heardByNanos = cluster.world.nowNanos() + NEWS_NANOS;
    for (Traveller traveller : travellers) {
      traveller.makeLastBookings(takesTips && cluster.world.nowNanos() < heardByNanos);
      cluster.await("a last booking", traveller::isIdle);
    }
  }
}
