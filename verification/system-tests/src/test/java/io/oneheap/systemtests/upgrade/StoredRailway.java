package io.oneheap.systemtests.upgrade;

import io.oneheap.Heap;
import java.math.BigDecimal;
import java.time.DayOfWeek;
import java.time.LocalDate;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Date;
import java.util.Deque;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.PriorityBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.IntBinaryOperator;
import java.util.function.IntSupplier;

/**
 * What {@code data-formats/3.zip} and {@code 3.backup} hold: one of most kinds of thing that can be
 * stored. Commit 61f5d626 ran {@link #main} on three stripes of three servers. The backup was taken
 * while it made transfers, and later all nine servers were killed. Commit 6a3c0785 made the files
 * {@code 4-on-*} in that way, on one stripe and on three, after it ran {@link StoredNames} and
 * {@link StoredHashes}. Never write those files again.
 */
final class StoredRailway {
  static final int SEATS = 20;
  static final int TOTAL = 1000;

  enum Fare {
    SAVER,
    FLEXIBLE
  }

  record Seat(String coach, int number, Fare fare) {}

  /** Is hashed by its identity. */
  static class Passenger {
    final String name;
    transient int local;

    Passenger(String name) {
      this.name = name;
    }
  }

  static final class Member extends Passenger {
    volatile long points;

    Member(String name, long points) {
      super(name);
      this.points = points;
    }
  }

  /** Each is made with its own root, so they lie on different stripes. */
  static final class Account {
    int balance = TOTAL;
    int transfers;
  }

  final Map<Seat, Passenger> bySeat = new ConcurrentHashMap<>();
  final Map<UUID, Integer> byTicket = new ConcurrentHashMap<>();
  final Map<LocalDate, Integer> byDay = new ConcurrentHashMap<>();
  final Map<Passenger, Seat> byPassenger = new ConcurrentHashMap<>();
  final Map<Passenger, Seat> plainByPassenger = new HashMap<>();
  final Set<Seat> taken = new HashSet<>();
  final Map<String, Integer> inOrder = new LinkedHashMap<>();
  final Map<Seat, Integer> backwards = new TreeMap<>(Comparator.comparing(Seat::number).reversed());
  final Map<Fare, BigDecimal> prices = new EnumMap<>(Fare.class);
  final Set<Integer> sorted = new ConcurrentSkipListSet<>();
  final List<Passenger> passengers = new ArrayList<>();
  final List<Integer> linked = new LinkedList<>();
  final List<Integer> copied = new CopyOnWriteArrayList<>();
  final Deque<Integer> stack = new ArrayDeque<>();
  final List<Queue<Integer>> queues =
      List.of(
          new LinkedBlockingQueue<>(),
          new ConcurrentLinkedQueue<>(),
          new PriorityBlockingQueue<>());
  final LongAdder sold = new LongAdder();
  final Lock lock = new ReentrantLock();
  final Semaphore doors = new Semaphore(3);
  final Date opened = new Date(1234);
  final Object[] values = {Optional.of(DayOfWeek.MONDAY), Set.of("a"), Map.of("b", 2L), Seat.class};
  final IntBinaryOperator plus = Integer::sum;
  final IntSupplier discount = discountOf(15);

  private static IntSupplier discountOf(int percent) {
    return new IntSupplier() {
      @Override
      public int getAsInt() {
        return percent;
      }
    };
  }

  static Seat seat(int number) {
    return new Seat("coach " + number % 3, number, Fare.values()[number % 2]);
  }

  synchronized void sell(int number) {
    Seat seat = seat(number);
    Passenger passenger =
        number % 2 == 0 ? new Passenger("p" + number) : new Member("p" + number, number);
    bySeat.put(seat, passenger);
    byTicket.put(new UUID(number, number), number);
    byDay.put(LocalDate.ofEpochDay(number), number);
    byPassenger.put(passenger, seat);
    plainByPassenger.put(passenger, seat);
    taken.add(seat);
    inOrder.put("p" + number, number);
    backwards.put(seat, number);
    prices.merge(seat.fare(), BigDecimal.TEN, BigDecimal::add);
    sorted.add(number);
    passengers.add(passenger);
    linked.add(number);
    copied.add(number);
    stack.push(number);
    queues.forEach(queue -> queue.add(number));
    sold.increment();
  }

  static List<Account> accounts(Heap heap) {
    List<Account> accounts = new ArrayList<>();
    for (int i = 0; i < 6; i++) {
      accounts.add(heap.root("account " + i, Account::new));
    }
    return accounts;
  }

  /** Moves money from the first account to all the others, in one batch. */
  static int transfer(List<Account> accounts) {
    synchronized (accounts.get(0)) {
      for (Account account : accounts) {
        accounts.get(0).balance--;
        account.balance++;
        account.transfers++;
      }
      return accounts.get(0).transfers;
    }
  }

  public static void main(String[] args) {
    StoredRailway railway = Heap.connect().root("railway", StoredRailway::new);
    for (int number = 0; number < SEATS; number++) {
      railway.sell(number);
    }
    List<Account> accounts = accounts(Heap.connect());
    while (true) {
      System.out.println("saved " + transfer(accounts));
    }
  }
}
