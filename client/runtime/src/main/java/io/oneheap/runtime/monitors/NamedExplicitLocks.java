package io.oneheap.runtime.monitors;

import io.oneheap.node.object.Handle;
import io.oneheap.node.section.Strand;
import io.oneheap.runtime.monitors.Visit.State;
import io.oneheap.runtime.sharing.HeldMonitors;
import io.oneheap.runtime.sharing.MonitorNames;
import io.oneheap.runtime.sharing.Shared;
import io.oneheap.runtime.types.JoinedHeap;
import java.util.List;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.Lock;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Does for an unshared {@code ReentrantLock} with a name what {@link NamedMonitors} does for a
 * monitor. A thread always takes the JDK's <i>plain</i> lock first. Not for programs.
 */
public final class NamedExplicitLocks {
  /** One wait at a plain condition. Returns false if the time ran out. */
  public interface PlainWait {
    boolean await() throws InterruptedException;
  }

  private NamedExplicitLocks() {}

  /** Precedes the program's call that takes any explicit lock. */
  public static void locking(String statement) {
    if (MonitorNames.namesExplicitLock()) {
      HeldMonitors.current().locking = statement;
    }
  }

  public static boolean isNamed(Lock plain) {
    return MonitorNames.namesExplicitLock()
        && JoinedHeap.exists()
        && MonitorNames.has(plain, MonitorNames.ANY);
  }

  /**
   * Tells whether another thread's atomic body keeps the shared locks. That may come back for the
   * plain lock, so this thread must leave it, and {@link #awaitBody}.
   */
  public static boolean isKeptByOtherBody(Lock plain) {
    Door door = Door.find(plain);
    return door != null
        && door.isKeptByBody()
        && !Shared.node().strand().holds(door.locksOf(plain).get(0));
  }

  /** Returns false if the attempt gives up. */
  public static boolean awaitBody(Lock plain, BiPredicate<Strand, Handle> attempt) {
    Strand strand = Shared.node().strand();
    strand.usesSharedData();
    Visit visit = new Visit(plain, "", strand, Visit.innermost(HeldMonitors.current()));
    boolean hasEnded = VisitLocks.take(visit, attempt);
    VisitLocks.giveUp(visit);
    return hasEnded;
  }

  /**
   * Follows the thread's first hold of the plain lock. A try that may go on to use shared data must
   * fail now or never, so it makes its {@code attempt} at once. Returns false if that gives up.
   */
  public static boolean entered(Lock plain, @Nullable BiPredicate<Strand, Handle> attempt) {
    NamedMonitors.noteUse();
    HeldMonitors held = HeldMonitors.current();
    Visit visit = new Visit(plain, held.locking, Shared.node().strand(), Visit.innermost(held));
    held.locking = "";
    visit.monitors = held.count();
    if (attempt != null && NamedMonitors.mayUseAfterLockOrClock(visit)) {
      visit.strand.usesSharedData(); // The monitors around this lock take theirs first.
      if (!VisitLocks.tryLate(visit, attempt)) {
        return false;
      }
    }
    visit.hasLockedOrReadClock = attempt != null; // So that a use teaches the next try.
    visit.state = State.LOCAL;
    held.visit = visit;
    NamedMonitors.watch(visit);
    return true;
  }

  /** Follows its last unlock. */
  public static void left(Lock plain) {
    Visit visit = visitTo(plain);
    if (visit != null) {
      NamedMonitors.leave(HeldMonitors.current(), visit);
    }
  }

  private static @Nullable Visit visitTo(Lock plain) {
    return MonitorNames.namesExplicitLock() ? Visit.to(plain) : null;
  }

  /** A thread that has the shared locks leaves those too, and any node's signal wakes it. */
  public static boolean await(Lock plain, Condition condition, PlainWait plainly)
      throws InterruptedException {
    Visit visit = visitTo(plain);
    if (visit != null && !visit.publishes()) {
      VisitLocks.giveUp(visit); // It is no writer, so it waits as a local thread does.
      visit.state = State.LOCAL;
    }
    if (visit == null) {
      return plainly.await();
    }
    boolean[] isSignalled = {false};
    List<Handle> locks = visit.locks;
    visit.strand.beforeNextUse(null); // The list of waiters is not the program's data.
    try {
      NamedWaits.awaitAny(
          locks, () -> wakeAll(plain, condition), () -> isSignalled[0] = plainly.await());
    } finally {
      visit.hasLockedOrReadClock &= visit.hasLocks(); // A second look judges what follows.
      NamedWaits.watchAgain();
    }
    return isSignalled[0];
  }

  private static void wakeAll(Lock plain, Condition condition) {
    plain.lock();
    try {
      condition.signalAll();
    } finally {
      plain.unlock();
    }
  }

  /** Precedes a signal at one of its conditions. */
  public static void signal(Lock plain) {
    Visit visit = visitTo(plain);
    if (visit != null) {
      NamedWaits.wakeOtherNodes(visit);
    }
  }
}
