package com.larkspur.shop;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.oneheap.Heap;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.ScheduledExecutorService;
import org.springframework.aop.scope.ScopedObject;
import org.springframework.beans.factory.annotation.Value;
import org.springframework.stereotype.Service;

/** Holds seats for a time, and sells them. */
@Service
class BoxOffice {
  /** For a train in a rush. A purchase has no such limit. */
  private static final Duration LONGEST_WAIT = Duration.ofSeconds(2);

  private final Heap heap;
  private final Fares fares;
  private final Duration holdTime;
  private final ScheduledExecutorService later;

  /** A task that is saved in the heap, so any node can run it. */
  private record Expire(Ticket ticket) implements Runnable {
    @Override
    public void run() {
      ticket.train().free(ticket);
    }
  }

  BoxOffice(Heap heap, Fares fares, @Value("${shop.hold-time}") Duration holdTime) {
    this.heap = heap;
    this.fares = fares;
    this.holdTime = holdTime;
    this.later = heap.executor("shop/holds");
  }

  /**
   * The seat, the cart and the task are saved as one batch, so no crash leaves a seat held. The
   * body makes its own ticket and uses no proxy, so in a rush it runs on the node that has the
   * train.
   */
  @SuppressWarnings("FutureReturnValueIgnored") // The task leaves a sold seat alone.
  boolean hold(Train train, int seat, Cart proxy) {
    Cart cart = (Cart) ((ScopedObject) proxy).getTargetObject();
    int fare = fares.of(train);
    return heap.atomically(
        List.of(train),
        LONGEST_WAIT,
        () -> {
          Ticket ticket = new Ticket(train, seat, fare, Instant.now().plus(holdTime));
          if (!train.take(ticket)) {
            return cart.held().contains(train.ticketFor(seat)); // True after a double click.
          }
          cart.add(ticket);
          later.schedule(new Expire(ticket), holdTime.toMillis(), MILLISECONDS);
          return true;
        });
  }

  /** Sells all the cart's seats, or none if they no longer cost what the customer agreed to. */
  boolean sell(Cart cart, int agreedTotal, String customer, String passenger) {
    List<Train> trains = cart.held().stream().map(Ticket::train).toList();
    if (trains.isEmpty()) {
      return false;
    }
    return heap.atomically(
        trains,
        () -> {
          if (cart.total() != agreedTotal) {
            return false;
          }
          cart.held().forEach(ticket -> ticket.sell(customer, passenger));
          cart.clear();
          return true;
        });
  }
}
