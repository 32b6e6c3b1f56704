package io.oneheap.systemtests.shipping;

import static java.util.concurrent.TimeUnit.HOURS;

import io.oneheap.Heap;
import io.oneheap.systemtests.shipping.Coach.Basket;
import io.oneheap.systemtests.shipping.Coach.Hold;
import io.oneheap.systemtests.shipping.Coach.Remind;
import io.oneheap.systemtests.shipping.Coach.SoldOut;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.math.BigDecimal;
import java.time.Clock;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.Supplier;

/**
 * A service of one node, as a team would write it. Each method with a coach for its only parameter
 * is a case of {@link ShippedBodiesIT}, and returns what its caller can see.
 */
final class Bodies {
  /** The case must run in place, for a cause that contains this text. */
  @Retention(RetentionPolicy.RUNTIME)
  @interface Stays {
    String value();
  }

  record Request(String customer, int seats, List<String> remarks) {}

  record Take(Coach coach, String customer) implements Supplier<Hold> {
    @Override
    public Hold get() {
      return coach.take(customer);
    }
  }

  static final class Form implements Cloneable {
    final String customer = "Ada";
    String coupon = "none";
    int seat;

    Form copy() {
      try {
        return (Form) clone();
      } catch (CloneNotSupportedException e) {
        throw new IllegalStateException(e);
      }
    }
  }

  static final class Tariff {
    final BigDecimal fare = new BigDecimal("39.90");
    final List<String> asked = new ArrayList<>();
    final Bodies service;

    Tariff(Bodies service) {
      this.service = service;
    }

    BigDecimal priceOf(int seats) {
      return fare.multiply(BigDecimal.valueOf(seats + service.spareSeats));
    }
  }

  static final class Plan {
    static final Plan FREE = new Plan(List.of());

    final List<String> perks;

    Plan(List<String> perks) {
      this.perks = perks;
    }
  }

  private final Heap heap;
  private final ScheduledExecutorService later;
  private final Duration holdTime = Duration.ofHours(2);
  private final Clock clock = Clock.system(ZoneId.of("Asia/Tokyo"));
  private final Tariff tariff = new Tariff(this);
  private final List<String> journal = new ArrayList<>();
  private final int spareSeats;
  private int calls;
  private volatile boolean isOpen = true;

  Bodies(Heap heap) {
    this.heap = heap;
    later = heap.executor("bodies");
    spareSeats = 2;
  }

  /** Returns what the cases have left on this node. */
  String state() {
    return List.of(journal, calls, tariff.asked).toString();
  }

  Object holdsAndSchedules(Coach coach) {
    Hold hold =
        heap.atomically(
            List.of(coach),
            () -> {
              coach.expiries.add(
                  later.schedule(new Remind(coach.reminded), holdTime.toHours(), HOURS));
              return coach.take("Ada");
            });
    return List.of(hold, coach.holds.get(hold.seat()) == hold);
  }

  Object schedulesInABlock(Coach coach) {
    synchronized (coach) {
      coach.expiries.add(later.schedule(new Remind(coach.reminded), 1, HOURS));
      return coach.expiries.size();
    }
  }

  Object cancels(Coach coach) {
    return heap.atomically(
        List.of(coach),
        () -> {
          coach.expiries.add(later.schedule(new Remind(coach.reminded), 1, HOURS));
          return coach.expiries.get(Math.max(0, coach.expiries.size() - 2)).cancel(false);
        });
  }

  Object writesAMapAndItsCallersBasket(Coach coach) {
    Basket basket = coach.basket;
    synchronized (basket) {
      basket.step++;
      heap.atomically(
          List.of(coach),
          () -> {
            Hold hold = coach.take("Bo");
            coach.byReference.put("R" + hold.seat(), hold);
            coach.byReference.remove("R" + (hold.seat() - 2));
            basket.items.add(hold);
            basket.total = basket.total.add(tariff.priceOf(basket.step));
          });
      basket.step += 10;
      return basket.total;
    }
  }

  Object throwsAndKeepsOnlyEarlierWrites(Coach coach) {
    Basket basket = coach.basket;
    Form form = new Form();
    synchronized (basket) {
      basket.step++;
      Iterator<Object> items = List.of(basket.items).get(0).iterator();
      try {
        return heap.atomically(
            List.of(coach),
            () -> {
              basket.step += 100;
              basket.items.add(coach.take(form.customer));
              coach.byReference.put("lost", new Hold("lost", 0));
              coach.expiries.add(later.schedule(new Remind(coach.reminded), 1, HOURS));
              throw new SoldOut(form);
            });
      } catch (SoldOut e) {
        items.forEachRemaining(item -> {});
        List<String> trace =
            Arrays.stream(e.getStackTrace())
                .filter(frame -> frame.getClassName().equals(Bodies.class.getName()))
                .map(StackTraceElement::toString)
                .toList();
        return List.of(e.detail == form, basket.step, basket.items.size(), trace);
      }
    }
  }

  Object catchesInside(Coach coach) {
    return heap.atomically(
        List.of(coach),
        () -> {
          try {
            throw new SoldOut(coach.take("Cy"));
          } catch (SoldOut e) {
            return Optional.of(e.detail);
          }
        });
  }

  Object isAMethodReference(Coach coach) {
    return heap.<Integer>atomically(List.of(coach), coach::takeAny);
  }

  Object isARecord(Coach coach) {
    return heap.atomically(List.of(coach), new Take(coach, "Di"));
  }

  Object listsAnExplicitLock(Coach coach) {
    return heap.atomically(List.of(coach.lock), () -> coach.basket.step++);
  }

  Object listsItsCallersLockToo(Coach coach) {
    synchronized (coach.basket) {
      coach.basket.step++;
      return heap.atomically(List.of(coach.basket, coach), () -> coach.taken += coach.basket.step);
    }
  }

  Object listsAFreeLockToo(Coach coach) {
    return heap.atomically(
        List.of(coach.basket, coach),
        () -> Thread.holdsLock(coach.basket) && coach.basket.items.add(coach.take("Eve")));
  }

  Object readsARequestThatHasAList(Coach coach) {
    Request request = new Request("Flo", 3, new ArrayList<>());
    List<Object> result =
        heap.atomically(
            List.of(coach),
            () ->
                new ArrayList<>(List.of(request, coach.take(request.customer()), request.seats())));
    return List.of(result, result.get(0) == request);
  }

  Object keepsAliasesAndIdentities(Coach coach) {
    Form one = new Form();
    Form same = one;
    Form other = new Form();
    Object[] result;
    synchronized (coach) {
      coach.taken++;
      result = new Object[] {one == same, one == other, tariff.service == this, other, tariff};
    }
    return List.of(Arrays.copyOf(result, 3)) + " " + (result[3] == other && result[4] == tariff);
  }

  Object knowsAStoredConstant(Coach coach) {
    Plan own = new Plan(new ArrayList<>());
    Plan free = Plan.FREE;
    synchronized (coach.basket) {
      coach.latest = free;
    }
    return heap.atomically(
        List.of(coach), () -> List.of(coach.latest == own, coach.latest == free));
  }

  Object readsAClock(Coach coach) {
    Instant before = Instant.now();
    ZonedDateTime read =
        heap.atomically(
            List.of(coach), () -> coach.taken++ < clock.millis() ? ZonedDateTime.now(clock) : null);
    return List.of(read.getZone(), !read.toInstant().isBefore(before));
  }

  Object leavesARarePathAlone(Coach coach) {
    return heap.atomically(List.of(coach), () -> coach.taken++ == 2 && journal.add("third"));
  }

  @Stays("changes the unshared io.oneheap.systemtests.shipping.Bodies$Form.seat")
  Object changesWhatItCaptured(Coach coach) {
    Form form = new Form();
    heap.atomically(List.of(coach), () -> form.seat = coach.takeAny());
    return form.seat;
  }

  @Stays("changes the unshared")
  Object resetsWhatItCaptured(Coach coach) {
    Form form = new Form();
    form.coupon = "STAFF";
    synchronized (coach) {
      coach.taken++;
      form.coupon = null;
    }
    return String.valueOf(form.coupon);
  }

  Object readsFieldsThatAreNotFinal(Coach coach) {
    Form form = new Form();
    form.coupon = "coupon " + calls++;
    return heap.atomically(List.of(coach), () -> coach.take(form.coupon + calls));
  }

  @Stays("Bodies.isOpen, which other threads change")
  Object readsAVolatileField(Coach coach) {
    return heap.atomically(List.of(coach), () -> isOpen ? coach.takeAny() : -1);
  }

  @Stays("Tariff.asked, which holds an unshared")
  Object usesAServicesList(Coach coach) {
    return heap.atomically(List.of(coach), () -> tariff.asked.add("seat " + coach.takeAny()));
  }

  @Stays("needs an unshared int[]")
  Object fillsAnArray(Coach coach) {
    int[] seat = {-1};
    heap.atomically(List.of(coach), () -> seat[0] = coach.takeAny());
    return seat[0];
  }

  @Stays("an unshared io.oneheap.systemtests.shipping.Bodies$Form")
  Object storesWhatItCaptured(Coach coach) {
    Form form = new Form();
    heap.atomically(List.of(coach), () -> coach.latest = List.of(form));
    return ((List<?>) coach.latest).get(0) == form;
  }

  @Stays("Request")
  Object looksUpByARequest(Coach coach) {
    Request request = new Request("Gus", 1, new ArrayList<>(List.of("window")));
    return heap.atomically(
        List.of(coach),
        () -> {
          coach.notes.put(new Request("Gus", 1, List.of("window")), "known");
          return Optional.ofNullable(coach.notes.get(request));
        });
  }

  @Stays("an unshared io.oneheap.systemtests.shipping.Bodies$Form")
  Object clonesWhatItCaptured(Coach coach) {
    Form form = new Form();
    form.seat = 7;
    return heap.atomically(List.of(coach), () -> coach.taken++ < 0 ? null : form.copy()).seat;
  }

  @Stays("locks an unshared")
  Object locksItsService(Coach coach) {
    return heap.atomically(
        List.of(coach),
        () -> {
          synchronized (tariff) {
            return coach.takeAny();
          }
        });
  }

  @Stays("uses a")
  Object usesAnExecutorOfItsOwn(Coach coach) {
    return heap.atomically(
        List.of(coach),
        () -> {
          Executor direct = Runnable::run;
          direct.execute(coach::takeAny);
          return coach.taken;
        });
  }

  @Stays("shut down")
  Object usesAnExecutorThatIsShutDown(Coach coach) {
    ScheduledExecutorService closed = heap.executor("closed");
    closed.shutdown();
    try {
      return heap.atomically(List.of(coach), () -> closed.submit(new Remind(coach.reminded)));
    } catch (RuntimeException e) {
      return e.getClass();
    }
  }

  @Stays("Bodies.heap")
  Object nestsABodyThatThrows(Coach coach) {
    return heap.atomically(
        List.of(coach),
        () -> {
          try {
            heap.<Object>atomically(
                List.of(coach),
                () -> {
                  throw new SoldOut(coach.take("undone"));
                });
          } catch (SoldOut e) {
            coach.take("kept");
          }
          return Map.copyOf(coach.holds).size();
        });
  }
}
