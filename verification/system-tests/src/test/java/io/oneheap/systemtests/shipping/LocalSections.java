package io.oneheap.systemtests.shipping;

import io.oneheap.systemtests.shipping.Store.Coupon;
import io.oneheap.systemtests.shipping.Store.Order;
import io.oneheap.systemtests.shipping.Store.Size;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.locks.ReentrantLock;

/**
 * Sections that would give another result on another node or thread, but for one guard. Each writes
 * first, so that its undoing shows.
 */
final class LocalSections {
  private LocalSections() {}

  static Object writesAStatic(Store store) {
    int before = Store.localCount;
    synchronized (store) {
      store.nextId++;
      Store.localCount++;
    }
    return Store.localCount - before;
  }

  static Object swallowsTheTrap(Store store) {
    synchronized (store) {
      store.nextId++;
      return pidOrZero();
    }
  }

  @SuppressWarnings("finally")
  private static long pidOrZero() {
    long pid = 0;
    try {
      pid = ProcessHandle.current().pid();
    } finally {
      return pid;
    }
  }

  static Object readsAConstantThatDiffers(Store store) {
    synchronized (store) {
      store.nextId++;
      return Store.PID;
    }
  }

  static Object readsAMutableConstant(Store store) {
    synchronized (store) {
      store.nextId++;
      return Store.LOCAL_LIST.get(0);
    }
  }

  static Object readsAViewOfALocalMap(Store store) {
    synchronized (store) {
      store.nextId++;
      return Store.RATES_VIEW.size();
    }
  }

  static Object meetsANullPointer(Store store) {
    String missing = null;
    try {
      synchronized (store) {
        store.nextId++;
        return missing.length();
      }
    } catch (NullPointerException e) {
      return e.getMessage();
    }
  }

  static Object readsAnEnumsFinalField(Store store) {
    synchronized (store) {
      store.nextId++;
      return Size.SMALL.pid;
    }
  }

  static Object writesAnEnumsField(Store store) {
    int before = Size.SMALL.uses;
    synchronized (store) {
      store.nextId++;
      Size.SMALL.uses++;
    }
    return Size.SMALL.uses - before;
  }

  static Object readsATransientField(Store store) {
    store.pid = Store.PID;
    synchronized (store) {
      store.nextId++;
      return store.pid;
    }
  }

  static Object readsAThreadLocal(Store store) {
    Store.USER.set("ada");
    synchronized (store) {
      store.nextId++;
      return Store.USER.get();
    }
  }

  static Object readsAProperty(Store store) {
    System.setProperty("shipping.limit", "7");
    synchronized (store) {
      store.nextId++;
      return Integer.getInteger("shipping.limit", 0);
    }
  }

  static Object passesAMethodReference(Store store) {
    System.setProperty("shipping.name", "ada");
    synchronized (store) {
      store.nextId++;
      List<String> names = new ArrayList<>(List.of("shipping.name"));
      names.replaceAll(System::getProperty);
      return names.get(0);
    }
  }

  static Object callsASharedMethodReference(Store store) {
    String here = store.cart.toString();
    synchronized (store) {
      store.nextId++;
      return store.printer.apply(store.cart).equals(here);
    }
  }

  static Object callsAnInheritedLibraryMethod(Store store) {
    synchronized (store) {
      store.nextId++;
      return store.borrowed.get();
    }
  }

  static Object hashesByIdentity(Store store) {
    int here = Objects.hash(List.of(store.cart));
    synchronized (store) {
      store.nextId++;
      return Objects.hash(List.of(store.cart)) == here;
    }
  }

  static Object hashesARecordsPart(Store store) {
    int here = new Store.Shelved(store.cart).hashCode();
    synchronized (store) {
      store.nextId++;
      return new Store.Shelved(store.cart).hashCode() == here;
    }
  }

  static Object printsAnIdentity(Store store) {
    String here = "at " + store.seats + 1;
    synchronized (store) {
      store.nextId++;
      return ("at " + store.seats + 1).equals(here);
    }
  }

  static Object comparesStringsByIdentity(Store store) {
    String given = "open";
    synchronized (store) {
      store.nextId++;
      return given == "open";
    }
  }

  static Object looksForItsInputInAConstant(Store store) {
    Coupon coupon = Coupon.STAFF;
    synchronized (store) {
      store.nextId++;
      return Coupon.KNOWN.contains(coupon);
    }
  }

  static Object storesAConstant(Store store) {
    synchronized (store) {
      store.orders.add(Fallback.ORDER);
    }
    return store.orders.get(store.orders.size() - 1) == Fallback.ORDER;
  }

  /** Its constant is shared in the end, so no other section uses it. */
  static final class Fallback {
    static final Order ORDER = new Order("water", 1);
  }

  static Object returnsANewSet(Store store) {
    Set<String> copy;
    synchronized (store) {
      store.nextId++;
      copy = new TreeSet<>(store.stock.keySet());
    }
    copy.add("more");
    return copy.size();
  }

  static Object catchesAnError(Store store) {
    synchronized (store) {
      store.nextId++;
      try {
        return Store.PID;
      } catch (Error e) {
        return 0L;
      }
    }
  }

  static Object readsItsStack(Store store) {
    synchronized (store) {
      store.nextId++;
      return new Exception().getStackTrace()[0].getMethodName();
    }
  }

  static Object isInterrupted(Store store) {
    Thread.currentThread().interrupt();
    synchronized (store) {
      store.nextId++;
      return Thread.interrupted();
    }
  }

  /** The holder's threads keep these two monitors, so an executor that wanted one would hang. */
  static Object locksAClass(Store store) {
    synchronized (store) {
      store.nextId++;
      return Store.holdsClassLock();
    }
  }

  static Object locksAnEnumConstant(Store store) {
    synchronized (store) {
      store.nextId++;
      return Size.LARGE.isLockedHere();
    }
  }

  static Object mergesWithASideEffect(Store store) {
    int before = Store.localCount;
    store.counts.compute("tea", (key, old) -> ++Store.localCount - before);
    return Store.localCount - before;
  }

  static Object leavesItsCallersLock(Store store) {
    store.lock.lock();
    synchronized (store) {
      store.nextId++;
      store.lock.unlock();
    }
    return store.lock.isHeldByCurrentThread();
  }

  static Object keepsALock(Store store) {
    synchronized (store) {
      store.nextId++;
      store.lock.lock();
    }
    boolean held = store.lock.isHeldByCurrentThread();
    store.lock.unlock();
    return held;
  }

  static Object waits(Store store) throws InterruptedException {
    synchronized (store) {
      store.nextId++;
      store.wait(1);
      return store.nextId;
    }
  }

  static Object storesALockThatItHolds(Store store) {
    ReentrantLock lock;
    synchronized (store) {
      store.nextId++;
      lock = new ReentrantLock();
      lock.lock();
      store.latest = lock;
    }
    lock.unlock();
    return lock.isHeldByCurrentThread();
  }

  static Object printsARegisteredValue(Store store) {
    synchronized (store) {
      store.nextId++;
      return "" + store.label;
    }
  }

  static Object formatsAnIdentityHash(Store store) {
    String here = "%h".formatted(store.sign);
    synchronized (store) {
      store.nextId++;
      return String.format("%h", store.sign).equals(here);
    }
  }

  static Object iteratesAConstantMap(Store store) {
    synchronized (store) {
      store.nextId++;
      return Store.PRICES.keySet().iterator().next();
    }
  }

  static Object copiesAStoredSet(Store store) {
    synchronized (store) {
      store.nextId++;
      return new ArrayList<>(store.tags);
    }
  }

  static Object printsANewSetInAList(Store store) {
    synchronized (store) {
      store.nextId++;
      return "" + List.of(Collections.unmodifiableSet(Set.of("tea", "bun", "jam")));
    }
  }

  static Object ordersByIdentity(Store store) {
    List<Object> keys = List.of(store.cart, store.sign);
    Object here = new HashSet<>(keys).iterator().next();
    synchronized (store) {
      store.nextId++;
      return new HashSet<>(List.of(store.cart, store.sign)).iterator().next() == here;
    }
  }

  static Object printsARegisteredConstant(Store store) {
    synchronized (store) {
      store.nextId++;
      return "" + Store.LABEL;
    }
  }
}
