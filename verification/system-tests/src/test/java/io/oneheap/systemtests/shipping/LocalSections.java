package io.oneheap.systemtests.shipping;

import io.oneheap.systemtests.shipping.Store.Coupon;
import io.oneheap.systemtests.shipping.Store.Order;
import io.oneheap.systemtests.shipping.Store.Size;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.ConcurrentModificationException;
import java.util.HashSet;
import java.util.Iterator;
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
  /** A part of the cause with which the guard sends the section back. */
  @Retention(RetentionPolicy.RUNTIME)
  public @interface Cause {
    String value();
  }

  private LocalSections() {}

  @Cause("static field")
  static Object writesAStatic(Store store) {
    int before = Store.localCount;
    synchronized (store) {
      store.nextId++;
      Store.localCount++;
    }
    return Store.localCount - before;
  }

  @Cause("ProcessHandle.current")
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

  @Cause("differs between nodes")
  static Object readsAConstantThatDiffers(Store store) {
    synchronized (store) {
      store.nextId++;
      return Store.PID;
    }
  }

  @Cause("LOCAL_LIST, which holds")
  static Object readsAMutableConstant(Store store) {
    synchronized (store) {
      store.nextId++;
      return Store.LOCAL_LIST.get(0);
    }
  }

  @Cause("RATES_VIEW, which holds")
  static Object readsAViewOfALocalMap(Store store) {
    synchronized (store) {
      store.nextId++;
      return Store.RATES_VIEW.size();
    }
  }

  @Cause("NullPointerException")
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

  @Cause("Size.pid")
  static Object readsAnEnumsFinalField(Store store) {
    synchronized (store) {
      store.nextId++;
      return Size.SMALL.pid;
    }
  }

  @Cause("per-node field")
  static Object writesAnEnumsField(Store store) {
    int before = Size.SMALL.uses;
    synchronized (store) {
      store.nextId++;
      Size.SMALL.uses++;
    }
    return Size.SMALL.uses - before;
  }

  @Cause("per-node field")
  static Object readsATransientField(Store store) {
    store.pid = Store.PID;
    synchronized (store) {
      store.nextId++;
      return store.pid;
    }
  }

  @Cause("USER, which holds")
  static Object readsAThreadLocal(Store store) {
    Store.USER.set("ada");
    synchronized (store) {
      store.nextId++;
      return Store.USER.get();
    }
  }

  @Cause("Integer.getInteger")
  static Object readsAProperty(Store store) {
    System.setProperty("shipping.limit", "7");
    synchronized (store) {
      store.nextId++;
      return Integer.getInteger("shipping.limit", 0);
    }
  }

  @Cause("System.getProperty")
  static Object passesAMethodReference(Store store) {
    System.setProperty("shipping.name", "ada");
    synchronized (store) {
      store.nextId++;
      List<String> names = new ArrayList<>(List.of("shipping.name"));
      names.replaceAll(System::getProperty);
      return names.get(0);
    }
  }

  @Cause("calls toString on")
  static Object callsASharedMethodReference(Store store) {
    String here = store.cart.toString();
    synchronized (store) {
      store.nextId++;
      return store.printer.apply(store.cart).equals(here);
    }
  }

  @Cause("Borrowed, which has native methods")
  static Object callsAnInheritedLibraryMethod(Store store) {
    synchronized (store) {
      store.nextId++;
      return store.borrowed.get();
    }
  }

  @Cause("calls hashCode on")
  static Object hashesByIdentity(Store store) {
    int here = Objects.hash(List.of(store.cart));
    synchronized (store) {
      store.nextId++;
      return Objects.hash(List.of(store.cart)) == here;
    }
  }

  @Cause("calls hashCode on")
  static Object hashesARecordsPart(Store store) {
    int here = new Store.Shelved(store.cart).hashCode();
    synchronized (store) {
      store.nextId++;
      return new Store.Shelved(store.cart).hashCode() == here;
    }
  }

  @Cause("calls toString on a int[]")
  static Object printsAnIdentity(Store store) {
    String here = "at " + store.seats + 1;
    synchronized (store) {
      store.nextId++;
      return ("at " + store.seats + 1).equals(here);
    }
  }

  @Cause("String with ==")
  static Object comparesStringsByIdentity(Store store) {
    String given = "open";
    synchronized (store) {
      store.nextId++;
      return given == "open";
    }
  }

  @Cause("is given what may be")
  static Object looksForItsInputInAConstant(Store store) {
    Coupon coupon = Coupon.STAFF;
    synchronized (store) {
      store.nextId++;
      return Coupon.KNOWN.contains(coupon);
    }
  }

  @Cause("Fallback.ORDER")
  static Object storesAConstant(Store store) {
    synchronized (store) {
      store.orders.add(Fallback.ORDER);
    }
    return store.orders.get(store.orders.size() - 1) == Fallback.ORDER;
  }

  /** Its constant is listed, and is shared in the end, so no other section uses it. */
  static final class Fallback {
    static final Order ORDER = new Order("water", 1);
  }

  @Cause("hands back an unshared")
  static Object returnsANewSet(Store store) {
    Set<String> copy;
    synchronized (store) {
      store.nextId++;
      copy = new TreeSet<>(store.stock.keySet());
    }
    copy.add("more");
    return copy.size();
  }

  @Cause("catches java.lang.Error")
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

  @Cause("getStackTrace")
  static Object readsItsStack(Store store) {
    synchronized (store) {
      store.nextId++;
      return new Exception().getStackTrace()[0].getMethodName();
    }
  }

  @Cause("Thread.interrupted")
  static Object isInterrupted(Store store) {
    Thread.currentThread().interrupt();
    synchronized (store) {
      store.nextId++;
      return Thread.interrupted();
    }
  }

  /** The holder's threads keep these two monitors, so an executor that wanted one would hang. */
  @Cause("locks the class")
  static Object locksAClass(Store store) {
    synchronized (store) {
      store.nextId++;
      return Store.holdsClassLock();
    }
  }

  @Cause("locks an unshared")
  static Object locksAnEnumConstant(Store store) {
    synchronized (store) {
      store.nextId++;
      return Size.LARGE.isLockedHere();
    }
  }

  @Cause("static field")
  static Object mergesWithASideEffect(Store store) {
    int before = Store.localCount;
    store.counts.compute("tea", (key, old) -> ++Store.localCount - before);
    return Store.localCount - before;
  }

  @Cause("releases a lock that it did not take")
  static Object leavesItsCallersLock(Store store) {
    store.lock.lock();
    synchronized (store) {
      store.nextId++;
      store.lock.unlock();
    }
    return store.lock.isHeldByCurrentThread();
  }

  @Cause("leaves a lock held")
  static Object keepsALock(Store store) {
    synchronized (store) {
      store.nextId++;
      store.lock.lock();
    }
    boolean held = store.lock.isHeldByCurrentThread();
    store.lock.unlock();
    return held;
  }

  @Cause("Object.wait")
  static Object waits(Store store) throws InterruptedException {
    synchronized (store) {
      store.nextId++;
      store.wait(1);
      return store.nextId;
    }
  }

  @Cause("takes an unshared lock")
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

  @Cause("Label, which has native methods")
  static Object printsARegisteredValue(Store store) {
    synchronized (store) {
      store.nextId++;
      return "" + store.label;
    }
  }

  @Cause("calls hashCode on")
  static Object formatsAnIdentityHash(Store store) {
    String here = "%h".formatted(store.sign);
    synchronized (store) {
      store.nextId++;
      return String.format("%h", store.sign).equals(here);
    }
  }

  @Cause("Set.of or Map.of")
  static Object iteratesAConstantMap(Store store) {
    synchronized (store) {
      store.nextId++;
      return Store.PRICES.keySet().iterator().next();
    }
  }

  @Cause("Set.of or Map.of")
  static Object copiesAStoredSet(Store store) {
    synchronized (store) {
      store.nextId++;
      return new ArrayList<>(store.tags);
    }
  }

  @Cause("Set.of or Map.of")
  static Object printsANewSetInAList(Store store) {
    synchronized (store) {
      store.nextId++;
      return "" + List.of(Collections.unmodifiableSet(Set.of("tea", "bun", "jam")));
    }
  }

  @Cause("calls hashCode on")
  static Object ordersByIdentity(Store store) {
    List<Object> keys = List.of(store.cart, store.sign);
    Object here = new HashSet<>(keys).iterator().next();
    synchronized (store) {
      store.nextId++;
      return new HashSet<>(List.of(store.cart, store.sign)).iterator().next() == here;
    }
  }

  @Cause("LABEL, which holds")
  static Object printsARegisteredConstant(Store store) {
    synchronized (store) {
      store.nextId++;
      return "" + Store.LABEL;
    }
  }

  @Cause("System.nanoTime")
  static Object readsNanoTime(Store store) {
    long before = System.nanoTime();
    long nanos;
    synchronized (store) {
      store.nextId++;
      nanos = System.nanoTime();
    }
    return before <= nanos && nanos <= System.nanoTime();
  }

  @Cause("clones the per-node fields")
  static Object clonesATransientField(Store store) throws CloneNotSupportedException {
    store.quote.region = "north";
    Store.Quote copy;
    synchronized (store) {
      store.nextId++;
      copy = store.quote.copy();
    }
    return copy.region;
  }

  @Cause("modCount")
  static Object countsAChangeInAFieldOfTheJdk(Store store) {
    Iterator<Integer> walk = store.tape.iterator();
    synchronized (store) {
      store.tape.add(0);
    }
    try {
      return walk.next();
    } catch (ConcurrentModificationException e) {
      return "noticed";
    }
  }

  @Cause("is given what may be")
  static Object isGivenAConstantComparator(Store store) {
    Comparator<String> order = Store.SHORTEST;
    synchronized (store) {
      store.nextId++;
      return Store.SHORTEST.equals(order);
    }
  }

  @Cause("String.intern")
  static Object internsAnInput(Store store) {
    String user = "user " + System.nanoTime();
    String known = new String(user).intern();
    String interned;
    synchronized (store) {
      store.nextId++;
      interned = user.intern();
    }
    return interned == known;
  }
}
