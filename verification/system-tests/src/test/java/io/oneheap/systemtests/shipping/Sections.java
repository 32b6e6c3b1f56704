package io.oneheap.systemtests.shipping;

import io.oneheap.systemtests.shipping.Store.Coupon;
import io.oneheap.systemtests.shipping.Store.Order;
import io.oneheap.systemtests.shipping.Store.Size;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.util.Arrays;
import java.util.ConcurrentModificationException;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.Objects;

/** Textbook sections that can be shipped. Each returns what its caller could observe. */
final class Sections {
  private Sections() {}

  static Object idCounter(Store store) {
    return store.newId();
  }

  static Object narrowParameters(Store store) {
    return store.flags((byte) -3, 'x', (short) 300, true, 2.5f);
  }

  static Object inventoryThatThrows(Store store) {
    Order order = new Order("bun", 1);
    try {
      return store.sell(order);
    } catch (Store.SoldOut e) {
      return List.of(e.toString(), e.order == order, topOf(e));
    }
  }

  static Object exceptionFromABlock(Store store) {
    int seat = 8;
    try {
      synchronized (store) {
        store.nextId++;
        return Objects.checkIndex(seat, store.seats.length);
      }
    } catch (IndexOutOfBoundsException e) {
      return List.of(e.toString(), topOf(e));
    }
  }

  private static List<String> topOf(Throwable thrown) {
    return Arrays.stream(thrown.getStackTrace())
        .takeWhile(frame -> !frame.getClassName().contains("reflect"))
        .map(frame -> frame.getMethodName() + ":" + frame.getLineNumber())
        .toList();
  }

  static Object firstFreeSeat(Store store) {
    int found = -1;
    long tries = 0;
    search:
    for (int row = 0; row < 2; row++) {
      synchronized (store) {
        for (int seat = 4 * row; seat < 4 * row + 4; seat++, tries++) {
          if (store.seats[seat] == 0) {
            store.seats[seat] = 7;
            found = seat;
            break search;
          }
        }
      }
    }
    return found + " after " + tries;
  }

  static Object leaderboard(Store store) {
    synchronized (store) {
      store.scores.put(store.scores.size() * 7 % 5, "player " + store.scores.size());
      return store.scores.values().stream().map(String::toUpperCase).limit(3).toList();
    }
  }

  static Object readsTheTimeOfDay(Store store) {
    Instant start = Instant.now();
    long millis;
    Instant instant;
    synchronized (store) {
      store.tokens /= 2;
      millis = System.currentTimeMillis();
      instant = ZonedDateTime.now(ZoneOffset.UTC).toInstant();
    }
    return List.of(
        start.toEpochMilli() <= millis && millis <= System.currentTimeMillis(),
        !instant.isBefore(start) && !instant.isAfter(Instant.now()));
  }

  static Object constantsAndEnums(Store store) {
    Size size = Size.LARGE;
    synchronized (store) {
      store.nextId += Store.PRICES.get("tea") * size.weight;
      return switch (size) {
        case SMALL -> BigDecimal.ONE;
        case LARGE -> BigDecimal.TEN.multiply(BigDecimal.valueOf(store.nextId));
      };
    }
  }

  static Object resultsKeepTheirIdentity(Store store) {
    Order given = new Order(new String("tea"), 1);
    Order same = given;
    Store.Shelved constant;
    String literal;
    String part;
    boolean aliased;
    synchronized (store) {
      store.nextId++;
      aliased = given == same;
      same = aliased ? given : null;
      constant = Store.EMPTY_SHELF;
      literal = "sold";
      part = given.item();
    }
    return List.of(
        aliased,
        same == given,
        constant == Store.EMPTY_SHELF,
        literal == "sold",
        part == given.item());
  }

  static Object storesANewRecord(Store store) {
    Order order = new Order("jam", 2);
    store.place(order);
    return store.orders.get(store.orders.size() - 1) == order;
  }

  static Object storesANewImmutableObject(Store store) {
    Coupon coupon = new Coupon(10);
    synchronized (store) {
      store.coupons.add(coupon);
    }
    return store.coupons.get(store.coupons.size() - 1) == coupon;
  }

  static Object returnsWhatItMadeAndStored(Store store) {
    Order order;
    synchronized (store) {
      order = new Order("tea", store.orders.size());
      store.orders.add(order);
    }
    return List.of(order, store.orders.get(store.orders.size() - 1) == order);
  }

  static Object returnsNewMutableObjects(Store store) {
    int[] seats;
    Store.Cart cart;
    List<String> items;
    synchronized (store) {
      store.seats[2]++;
      seats = store.seats.clone();
      cart = new Store.Cart();
      cart.total = store.seats[2];
      items = cart.items;
      items.add("tea");
    }
    seats[0]--;
    cart.total++;
    items.add("more");
    return List.of(Arrays.toString(seats), cart.total, cart.items, cart.items == items);
  }

  static Object printsAndHashesValues(Store store) {
    Order order = new Order("tea", 2);
    synchronized (store) {
      store.status = String.format("%s of %s", order, List.of(Size.SMALL));
      return store.status + Objects.hash(order, Size.SMALL, 3);
    }
  }

  static Object seatAndCartInOneBatch(Store store) {
    Store.Cart cart = store.cart;
    synchronized (cart) {
      Store.localCount++; // Keeps the outer section in place.
      cart.total += 5;
      cart.items.add("before");
      synchronized (store) {
        store.seats[1] += cart.total;
        synchronized (cart) {
          cart.items.add("seat " + store.seats[1]);
        }
      }
      cart.total++;
      return List.copyOf(cart.items);
    }
  }

  static Object aGetterUnderAnotherLock(Store store) {
    synchronized (store.cart) {
      Store.localCount++;
      store.cart.total += 2;
      int seen;
      synchronized (store) {
        seen = store.cart.total + store.seats.length;
      }
      store.cart.total += seen;
      return store.cart.total;
    }
  }

  static Object innerLocksOfEveryKind(Store store) {
    synchronized (store) {
      store.busy = !store.busy;
      store.counts.merge("tea", 2, Integer::sum);
      return store.visits.incrementAndGet();
    }
  }

  static Object explicitLock(Store store) {
    long before;
    store.lock.lock();
    try {
      before = store.tickets++;
      if (before % 2 == 0) {
        throw new IllegalStateException("even: " + before);
      }
    } finally {
      store.lock.unlock();
    }
    return List.of(before, store.lock.isHeldByCurrentThread());
  }

  static Object atomicCounter(Store store) {
    return store.visits.addAndGet(3);
  }

  static Object atomicUpdate(Store store) {
    String suffix = "!";
    return store.motto.updateAndGet(old -> old + suffix);
  }

  static Object mergeOnAHotKey(Store store) {
    return store.counts.merge("tea", 1, Integer::sum);
  }

  static Object computeOnAHotKey(Store store) {
    int limit = 3;
    return store.counts.compute(
        "tea", (key, old) -> old == null ? Integer.valueOf(1) : old < limit ? old + 1 : null);
  }

  static Object replacesAnElementAheadOfItsCallersIterator(Store store) {
    synchronized (store.cart) {
      Iterator<String> items = refill(store.cart);
      synchronized (store) {
        store.cart.items.set(1, "jam");
      }
      return items.next() + items.next();
    }
  }

  static Object addsBehindItsCallersIterator(Store store) {
    synchronized (store.cart) {
      Iterator<String> items = refill(store.cart);
      synchronized (store) {
        store.cart.items.add("jam");
      }
      try {
        return items.next();
      } catch (ConcurrentModificationException e) {
        return "modified";
      }
    }
  }

  private static Iterator<String> refill(Store.Cart cart) {
    cart.items.clear();
    cart.items.addAll(List.of("tea", "bun"));
    return cart.items.iterator();
  }

  static Object throwsWithSuppressionOff(Store store) {
    try {
      synchronized (store) {
        if (++store.nextId > 0) {
          throw new Store.Closed();
        }
      }
      return "open";
    } catch (Store.Closed e) {
      e.addSuppressed(new Exception());
      return e.getSuppressed().length;
    }
  }

  static Object looksIntoImmutableSets(Store store) {
    synchronized (store) {
      store.nextId++;
      return store.tags.contains("hot") && Store.PRICES.containsKey("tea");
    }
  }

  static Object namesACountry(Store store) {
    synchronized (store) {
      store.nextId++;
      return Locale.GERMANY.getDisplayCountry();
    }
  }

  static Object asksWhetherTheLockIsFreeAgain(Store store) {
    store.lock.lock();
    try {
      store.tickets++;
    } finally {
      store.lock.unlock();
    }
    return store.lock.isLocked();
  }

  @SuppressWarnings("BoxedPrimitiveEquality")
  static Object valuesKeepTheirIdentity(Store store) {
    Long given = 1000 + Store.PID;
    Long input;
    Long constant;
    BigDecimal part;
    Instant ofTheJdk;
    synchronized (store) {
      store.nextId++;
      input = given;
      constant = Store.NOT_FOUND;
      part = Store.FEES.get(1);
      ofTheJdk = Instant.MAX;
    }
    return List.of(
        input == given,
        constant == Store.NOT_FOUND,
        part == Store.FEES.get(1),
        ofTheJdk == Instant.MAX);
  }

  static Object buildsAMessageOnItsCallersThread(Store store) {
    Store.USER.set("ada");
    try {
      synchronized (store) {
        if (++store.nextId > 0) {
          throw new Store.Greeting();
        }
      }
      return "";
    } catch (Store.Greeting e) {
      return e.getMessage();
    } finally {
      Store.USER.remove();
    }
  }

  static Object storesAConstantByName(Store store) {
    synchronized (store) {
      store.orders.add(Usual.ORDER);
    }
    return store.orders.get(store.orders.size() - 1) == Usual.ORDER;
  }

  static final class Usual {
    static final Order ORDER = new Order("water", 1);
  }
}
