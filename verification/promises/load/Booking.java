package promises.load;

import java.math.BigDecimal;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.concurrent.locks.ReentrantLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.stream.LongStream;

/**
 * A session of about fifteen small objects under one lock. Each write changes only some of them,
 * and always by adding to what it finds. So a stale read or a lost update shows in every later
 * look.
 */
final class Booking {
  enum Guard {
    MONITOR,
    EXPLICIT,
    READ_WRITE,
    MAP_KEY
  }

  private static final List<Guard> GUARDS =
      List.of(
          Guard.MONITOR,
          Guard.EXPLICIT,
          Guard.MONITOR,
          Guard.READ_WRITE,
          Guard.MONITOR,
          Guard.MAP_KEY);

  /** The booking's lock guards its writes, and a desk's lock its stamps. */
  static final class Passenger {
    long writes, last, stamps;
    BigDecimal paid = BigDecimal.valueOf(0, 2);
  }

  /** Changes so seldom that a cache may keep it as bytes. */
  static final class Journey {
    final LocalDateTime departure;
    Instant heldUntil = Instant.ofEpochSecond(0, 7);
    Duration length = Duration.ofMinutes(0);

    Journey(int index) {
      departure = departure(index);
    }

    private static LocalDateTime departure(int index) {
      return LocalDate.ofEpochDay(index).atTime(index % 24, 0, 0, index % 2 * 1000);
    }

    void extend() {
      heldUntil = heldUntil.plusSeconds(1);
      length = length.plusMinutes(1);
    }

    boolean fits(int index, long extensions) {
      return departure.equals(departure(index))
          && heldUntil.equals(Instant.ofEpochSecond(extensions, 7))
          && length.equals(Duration.ofMinutes(extensions));
    }
  }

  /** Moves between bookings. The lock of the one that has it guards it. */
  static final class Item {
    long uses;
  }

  record Leg(long write, LocalDate day) {}

  final int index;
  final ReentrantLock lock;
  final ReentrantReadWriteLock readWrite;
  final Passenger passenger = new Passenger();
  final List<Long> ids = new ArrayList<>(), stampIds = new ArrayList<>();
  private final List<Leg> legs = new ArrayList<>();
  private final List<Item> items = new ArrayList<>(List.of(new Item(), new Item()));
  private final Map<Long, World.Tally> fares = new HashMap<>();
  private final Map<Long, Long> recent = new HashMap<>();
  private final Journey journey;
  private final long[] seats = new long[8];
  private final World.Tally itemUses = new World.Tally();

  /** Most writes leave the booking's own object alone. */
  private long step;

  Booking(int index) {
    this.index = index;
    journey = new Journey(index);
    lock = guard(index) == Guard.EXPLICIT ? new ReentrantLock() : null;
    readWrite = guard(index) == Guard.READ_WRITE ? new ReentrantReadWriteLock() : null;
  }

  /** Each eight neighbours have the same kind of lock. */
  static Guard guard(int index) {
    return GUARDS.get(index / 8 % GUARDS.size());
  }

  long append(long id) {
    long n = ++passenger.writes;
    passenger.last = id;
    passenger.paid = passenger.paid.add(BigDecimal.valueOf(10, 2));
    ids.add(id);
    seats[(int) (n % seats.length)]++;
    recent.put(n, id);
    recent.remove(n - 3);
    if (!fares.containsKey(n % 3)) {
      fares.put(n % 3, new World.Tally());
    }
    fares.get(n % 3).count++;
    legs.add(new Leg(n, LocalDate.ofEpochDay(n)));
    if (legs.size() > (index % 7 == 0 ? 90 : 2)) { // Some bookings grow large.
      legs.remove(0);
    }
    if (!items.isEmpty()) {
      items.get((int) (n % items.size())).uses++;
      itemUses.count++;
    }
    if (n % 4 == 0) {
      step++;
      journey.extend();
    }
    return n;
  }

  synchronized long plainAppend(long id) {
    return append(id);
  }

  long[] appendUnder(Cell hot, long id) {
    synchronized (hot) {
      return new long[] {append(id), hot.append(id)};
    }
  }

  long stamp(long id) {
    stampIds.add(id);
    return ++passenger.stamps;
  }

  Item giveItem() {
    Item item = items.isEmpty() ? new Item() : items.remove(0);
    itemUses.count -= item.uses;
    return item;
  }

  /** The item had {@code uses} under its last lock, and is changed at once under this one. */
  void takeItem(Item item, long uses) {
    items.add(item);
    item.uses++;
    itemUses.count += uses + 1;
    if (items.size() > 4) {
      giveItem();
    }
  }

  Cell.Look look() {
    long n = passenger.writes, last = passenger.last;
    boolean coherent =
        ids.size() == n
            && step == n / 4
            && journey.fits(index, n / 4)
            && passenger.paid.equals(BigDecimal.valueOf(10 * n, 2))
            && LongStream.of(seats).sum() == n
            && fares.values().stream().mapToLong(fare -> fare.count).sum() == n
            && items.stream().mapToLong(item -> item.uses).sum() == itemUses.count
            && recent.size() == Math.min(n, 3)
            && (n == 0
                || ids.get(ids.size() - 1) == last
                    && recent.getOrDefault(n, 0L) == last
                    && legs.get(legs.size() - 1).write == n
                    && legs.get(legs.size() - 1).day.toEpochDay() == n);
    return new Cell.Look(n, last, coherent);
  }

  Cell.Look lookAtStamps() {
    int size = stampIds.size();
    return new Cell.Look(
        passenger.stamps, size == 0 ? 0 : stampIds.get(size - 1), size == passenger.stamps);
  }

  /** One call that reads this booking and all that its batches also write, in this order. */
  String survey(Booking other, Cell desk, Cell hot, int[] order, int spinMicros) {
    StringJoiner cut = new StringJoiner(",");
    for (int what : order) {
      cut.add(
          switch (what) {
            case 0 -> look().describe(key(index));
            case 1 -> lookAtStamps().describe(stampKey(index));
            case 2 -> other.look().describe(key(other.index));
            case 3 -> desk.describe();
            default -> hot.describe();
          });
      spin(spinMicros);
    }
    return cut.toString();
  }

  /** Lets changes arrive in mid-call. A sleep would start a new moment. */
  private static void spin(int micros) {
    long until = Journal.now() + micros;
    for (int round = 0; round < 100_000; round++) {
      if (Journal.now() >= until) {
        return;
      }
    }
  }

  static String key(int index) {
    return "booking" + index;
  }

  static String stampKey(int index) {
    return "stamp" + index;
  }
}
