package io.oneheap.peers;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.larkspur.Page;
import com.larkspur.Seat;
import com.larkspur.bench.shop.Basket;
import com.larkspur.bench.shop.Edit;
import com.larkspur.bench.shop.Profile;
import com.larkspur.bench.shop.SalesJournal;
import com.larkspur.bench.shop.Storefront;
import com.larkspur.bench.shop.Ticket;
import com.larkspur.bench.shop.Train;
import io.oneheap.peers.Shelves.Kind;
import java.math.BigDecimal;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;

/**
 * The shop on a peer: lock, read, change, write back and unlock. A near cache keeps decoded
 * objects, and each use checks their revision under the lock. A thread takes an object out of that
 * cache while it works on it, so a failed change is never seen again.
 *
 * <p>It schedules no expiry, and shows a basket only after its lock is released. Both favour the
 * peer.
 */
final class PeerShop implements Storefront {
  /** About what a decoded basket takes on the Java heap. */
  private static final int BASKET_BYTES = 32 << 10;

  private final Shelves shelves;
  private final ThreadLocal<ShopBytes> bytes = ThreadLocal.withInitial(ShopBytes::new);
  private final Map<Integer, Basket> baskets;
  private final Map<Integer, Train> trains = new ConcurrentHashMap<>();
  private final SalesJournal journal = new SalesJournal();

  PeerShop(Shelves shelves, long cacheBytes) {
    this.shelves = shelves;
    Cache<Integer, Basket> cache =
        Caffeine.newBuilder()
            .maximumSize(cacheBytes / BASKET_BYTES)
            .executor(Runnable::run)
            .build();
    this.baskets = cache.asMap();
  }

  @Override
  public void open(Basket basket) {
    int id = basket.profile().id();
    shelves.put(Kind.PROFILE, id, bytes.get().write(basket.profile()));
    shelves.put(Kind.BASKET, id, bytes.get().write(basket));
    baskets.put(id, basket);
  }

  @Override
  public boolean isOpen(int id) {
    return shelves.get(Kind.BASKET, id) != null;
  }

  @Override
  public boolean close(int id) {
    baskets.remove(id);
    boolean wasOpen = shelves.remove(Kind.BASKET, id);
    shelves.remove(Kind.PROFILE, id);
    return wasOpen;
  }

  @Override
  public void addTrain(int number) {
    shelves.put(Kind.TRAIN, number, bytes.get().write(new Train(number)));
  }

  @Override
  public void edit(int id, Edit edit, Page page) {
    withBasket(
        id,
        page,
        basket -> {
          basket.apply(edit);
          return true;
        });
  }

  @Override
  public Optional<Seat> hold(int id, Seat preferred, boolean expires, Page page) {
    return withBasket(
        id,
        page,
        basket -> {
          basket.touch();
          Optional<Ticket> ticket =
              basket.isFull()
                  ? Optional.empty()
                  : withTrain(preferred.train(), train -> take(train, id, preferred, expires));
          ticket.ifPresent(basket::add);
          return ticket.map(Ticket::seat);
        });
  }

  private Optional<Ticket> take(Train train, int id, Seat preferred, boolean expires) {
    Optional<Ticket> ticket =
        Optional.ofNullable(train.take(id, preferred.number()))
            .map(hold -> train.ticketFor(hold, expires));
    ticket.ifPresent(held -> record("hold", held));
    return ticket;
  }

  @Override
  public void release(int id, Seat seat, Page page) {
    withBasket(
        id,
        page,
        basket -> {
          basket.touch();
          basket.ticketFor(seat).ifPresent(ticket -> release(basket, ticket));
          return true;
        });
  }

  private void release(Basket basket, Ticket ticket) {
    withTrain(
        ticket.seat().train(),
        train -> {
          train.release(ticket);
          record("release", ticket);
          return true;
        });
    basket.remove(ticket);
  }

  private void record(String action, Ticket ticket) {
    if (!ticket.expires()) {
      journal.record(action, ticket);
    }
  }

  private <T> T withBasket(int id, Page page, Function<Basket, T> work) {
    Basket basket = baskets.remove(id);
    byte[] stored =
        shelves.lock(Kind.BASKET, id, basket == null ? Shelves.UNCACHED : basket.revision());
    byte[] changed = null;
    T result;
    try {
      if (basket == null || stored == null || stored.length > 0) {
        byte[] found = Store.existing(stored, "basket", id);
        basket = bytes.get().readBasket(found, basket == null ? profile(id) : basket.profile());
      }
      long before = basket.revision();
      result = work.apply(basket);
      changed = basket.revision() == before ? null : bytes.get().write(basket);
    } finally {
      shelves.unlock(Kind.BASKET, id, changed);
    }
    basket.show(page);
    baskets.put(id, basket);
    return result;
  }

  private Profile profile(int id) {
    return bytes
        .get()
        .read(Store.existing(shelves.get(Kind.PROFILE, id), "profile", id), Profile.class);
  }

  @Override
  public <T> T withTrain(int number, Function<Train, T> work) {
    Train train = trains.remove(number);
    byte[] stored =
        shelves.lock(Kind.TRAIN, number, train == null ? Shelves.UNCACHED : train.revision());
    byte[] changed = null;
    T result;
    try {
      if (train == null || stored == null || stored.length > 0) {
        train = bytes.get().read(Store.existing(stored, "train", number), Train.class);
      }
      long before = train.revision();
      result = work.apply(train);
      changed = train.revision() == before ? null : bytes.get().write(train);
    } finally {
      shelves.unlock(Kind.TRAIN, number, changed);
    }
    trains.put(number, train);
    return result;
  }

  @Override
  public int freeCount(int train) {
    return shelves.freeCount(train);
  }

  @Override
  public void addFare(int fare, BigDecimal price) {
    shelves.addFare(fare, price.movePointRight(2).longValue());
  }

  @Override
  public void raiseFare(int fare, BigDecimal rise) {
    shelves.raiseFare(fare, rise.movePointRight(2).longValue());
  }

  @Override
  public BigDecimal fare(int fare) {
    return BigDecimal.valueOf(shelves.fareCents(fare), 2);
  }
}
