package com.larkspur.bench.shop;

import com.larkspur.Page;
import com.larkspur.Seat;
import io.oneheap.Heap;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentMap;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/** The shop on OneHeap. */
public final class Shop implements Storefront {
  /** Longer than a run, so that the audit need not allow for holds that have run out. */
  private static final Duration HOLD_TIME = Duration.ofHours(2);

  private static final class Fare {
    BigDecimal price;

    Fare(BigDecimal price) {
      this.price = price;
    }
  }

  private record Expire(Basket basket, Train train, Ticket ticket) implements Runnable {
    @Override
    public void run() {
      synchronized (basket) {
        synchronized (train) {
          train.release(ticket);
          basket.remove(ticket);
        }
      }
    }
  }

  private final Heap heap;
  private final ConcurrentMap<Integer, Basket> baskets;
  private final ConcurrentMap<Integer, Train> trains;
  private final ConcurrentMap<Integer, Fare> fares;
  private final ScheduledExecutorService expiries;
  private final SalesJournal journal = new SalesJournal();

  public Shop(Heap heap) {
    this.heap = heap;
    baskets = heap.root("shop.baskets", ConcurrentHashMap::new);
    trains = heap.root("shop.trains", ConcurrentHashMap::new);
    fares = heap.root("shop.fares", ConcurrentHashMap::new);
    expiries = heap.executor("shop.holds");
  }

  @Override
  public void open(Basket basket) {
    baskets.putIfAbsent(basket.profile().id(), basket);
  }

  @Override
  public boolean isOpen(int id) {
    return baskets.containsKey(id);
  }

  @Override
  public boolean close(int id) {
    return baskets.remove(id) != null;
  }

  @Override
  public void addTrain(int number) {
    trains.putIfAbsent(number, new Train(number));
  }

  @Override
  public void edit(int id, Edit edit, Page page) {
    Basket basket = find(baskets, id, "basket");
    synchronized (basket) {
      basket.apply(edit);
      basket.show(page);
    }
  }

  @Override
  public Optional<Seat> hold(int id, Seat preferred, boolean expires, Page page) {
    Basket basket = find(baskets, id, "basket");
    Train train = find(trains, preferred.train(), "train");
    synchronized (basket) {
      basket.touch();
      Optional<Ticket> ticket = Optional.empty();
      if (!basket.isFull()) {
        ticket =
            expires
                ? holdWithExpiry(basket, train, preferred.number())
                : holdAndRecord(basket, train, preferred.number());
      }
      basket.show(page);
      return ticket.map(Ticket::seat);
    }
  }

  /** The manual's recipe: the seat, the ticket and the expiry are one batch. */
  private Optional<Ticket> holdWithExpiry(Basket basket, Train train, int preferred) {
    return heap.atomically(
        List.of(train),
        () -> {
          Hold hold = train.take(basket.profile().id(), preferred);
          if (hold == null) {
            return Optional.empty();
          }
          Ticket ticket = train.ticketFor(hold, true);
          Expire expire = new Expire(basket, train, ticket);
          hold.expiry = expiries.schedule(expire, HOLD_TIME.toMillis(), TimeUnit.MILLISECONDS);
          basket.add(ticket);
          return Optional.of(ticket);
        });
  }

  /** The journal is this node's own, so no other node can run this block. */
  private Optional<Ticket> holdAndRecord(Basket basket, Train train, int preferred) {
    synchronized (train) {
      Hold hold = train.take(basket.profile().id(), preferred);
      if (hold == null) {
        return Optional.empty();
      }
      Ticket ticket = train.ticketFor(hold, false);
      basket.add(ticket);
      journal.record("hold", ticket);
      return Optional.of(ticket);
    }
  }

  @Override
  public void release(int id, Seat seat, Page page) {
    Basket basket = find(baskets, id, "basket");
    Train train = find(trains, seat.train(), "train");
    synchronized (basket) {
      basket.touch();
      Ticket ticket = basket.ticketFor(seat).orElse(null);
      if (ticket != null && ticket.expires()) {
        releaseWithExpiry(basket, train, ticket);
      } else if (ticket != null) {
        synchronized (train) {
          train.release(ticket);
          basket.remove(ticket);
          journal.record("release", ticket);
        }
      }
      basket.show(page);
    }
  }

  private void releaseWithExpiry(Basket basket, Train train, Ticket ticket) {
    heap.atomically(
        List.of(train),
        () -> {
          Hold hold = train.release(ticket);
          if (hold != null && hold.expiry != null) {
            hold.expiry.cancel(false);
          }
          basket.remove(ticket);
        });
  }

  @Override
  public <T> T withTrain(int number, Function<Train, T> reader) {
    Train train = find(trains, number, "train");
    synchronized (train) {
      return reader.apply(train);
    }
  }

  @Override
  public int freeCount(int train) {
    return find(trains, train, "train").freeCount();
  }

  @Override
  public void addFare(int fare, BigDecimal price) {
    fares.putIfAbsent(fare, new Fare(price));
  }

  @Override
  public void raiseFare(int number, BigDecimal rise) {
    Fare fare = find(fares, number, "fare");
    synchronized (fare) {
      fare.price = fare.price.add(rise);
    }
  }

  @Override
  public BigDecimal fare(int fare) {
    return find(fares, fare, "fare").price;
  }

  private static <T> T find(Map<Integer, T> all, int number, String kind) {
    T found = all.get(number);
    if (found == null) {
      throw new NoSuchElementException("There is no " + kind + " " + number);
    }
    return found;
  }
}
