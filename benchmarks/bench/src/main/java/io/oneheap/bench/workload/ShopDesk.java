package io.oneheap.bench.workload;

import com.larkspur.Page;
import com.larkspur.Seat;
import com.larkspur.bench.shop.Basket;
import com.larkspur.bench.shop.Edit;
import com.larkspur.bench.shop.Profile;
import com.larkspur.bench.shop.Storefront;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.ObjIntConsumer;
import java.util.function.Supplier;

/** Makes {@code day}'s requests to a shop. */
record ShopDesk(Storefront shop) implements BookingDesk, DayDesk {
  /** With these, a basket starts with about 10 KB of texts and numbers, as a session has. */
  private static final int JOURNEYS = 45;

  private static final int PASSENGERS = 3;

  /** By a request's step. */
  private static final List<Edit> EDITS =
      List.of(
          Edit.SEARCH,
          Edit.PREFERENCE,
          Edit.PREFERENCE,
          Edit.NEXT_STEP,
          Edit.NEXT_STEP,
          Edit.NEXT_STEP,
          Edit.NEXT_STEP);

  @Override
  public void create(int id, long seed) {
    shop.open(basket(id, seed));
  }

  @Override
  public void showAsCreated(int id, long seed, Page page) {
    basket(id, seed).show(page);
  }

  private static Basket basket(int id, long seed) {
    SplittableRandom random = new SplittableRandom(seed + id);
    Supplier<String> text = () -> RandomSessions.text(random);
    List<Profile.Passenger> passengers = new ArrayList<>();
    for (int i = 0; i < PASSENGERS; i++) {
      LocalDate born = LocalDate.ofEpochDay(random.nextInt(18_000));
      passengers.add(
          new Profile.Passenger(
              text.get(), born, i == 0 ? Optional.of(text.get()) : Optional.empty()));
    }
    List<Profile.Journey> journeys = new ArrayList<>();
    for (int i = 0; i < JOURNEYS; i++) {
      journeys.add(
          new Profile.Journey(
              text.get(),
              text.get(),
              text.get(),
              text.get(),
              text.get(),
              LocalDateTime.of(2025, 1, 1, 0, 0).plusMinutes(random.nextInt(1_000_000)),
              Duration.ofMinutes(random.nextInt(20, 400)),
              BigDecimal.valueOf(random.nextInt(500, 20_000), 2)));
    }
    return new Basket(new Profile(id, text.get(), text.get(), passengers, journeys));
  }

  @Override
  public void schedule(int train) {
    shop.addTrain(train);
  }

  @Override
  public void view(int id, Page page) {
    shop.edit(id, Edit.NONE, page);
  }

  @Override
  public void advance(int id, int step, Page page) {
    shop.edit(id, EDITS.get(step), page);
  }

  @Override
  public Optional<ObjIntConsumer<Page>> payment() {
    return Optional.of((page, id) -> shop.edit(id, Edit.PAYMENT, page));
  }

  /** The preferred seat is drawn at random, so half of the holds expire. */
  @Override
  public Optional<Seat> takeSeat(int id, int step, Seat preferred, Page page) {
    return shop.hold(id, preferred, preferred.number() % 2 == 0, page);
  }

  @Override
  public void freeSeat(int id, int step, Seat seat, Page page) {
    shop.release(id, seat, page);
  }

  @Override
  public Seats seats(int train) {
    return shop.withTrain(train, it -> new Seats(it.revision(), it.freeCount(), it.holders()));
  }

  @Override
  public DayDesk day() {
    return this;
  }

  @Override
  public void addFare(int fare, long cents) {
    shop.addFare(fare, BigDecimal.valueOf(cents, 2));
  }

  @Override
  public void adjustFare(int fare, long cents) {
    shop.raiseFare(fare, BigDecimal.valueOf(cents, 2));
  }

  @Override
  public long fareCents(int fare) {
    return shop.fare(fare).movePointRight(2).longValue();
  }

  @Override
  public int freeCount(int train) {
    return shop.freeCount(train);
  }

  @Override
  public void admit(int id, long seed) {
    create(id, seed);
  }

  @Override
  public boolean isOpen(int id) {
    return shop.isOpen(id);
  }

  @Override
  public boolean close(int id) {
    return shop.close(id);
  }
}
