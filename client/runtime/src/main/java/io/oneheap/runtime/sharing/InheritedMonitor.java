package io.oneheap.runtime.sharing;

import io.oneheap.node.host.Carriers;
import io.oneheap.node.object.Handle;
import io.oneheap.node.section.Strand;
import io.oneheap.protocol.Mode;
import io.oneheap.runtime.jvm.Background;
import io.oneheap.runtime.sharing.Graph.Member;
import io.oneheap.runtime.spi.Holdable;
import java.lang.invoke.VarHandle;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The shared lock of an object that became shared while threads were inside its real monitor. It is
 * held from before anyone else can ask for it until the last of those threads leaves.
 *
 * <p>A thread that shares what it has locked takes the lock itself. It cannot do that for another
 * thread, so there a separate strand holds the lock as a proxy.
 */
public final class InheritedMonitor {
  final Object monitor;
  final Handle handle;
  private final Strand holder;

  /** Throws if a write raced the sharing. Null unless {@link #holder} is a proxy. */
  private final @Nullable Runnable checkUnchanged;

  /** Guarded by {@link Sharing#LOCK}. */
  private int threadsInside;

  private InheritedMonitor(
      Object monitor, Handle handle, Strand holder, @Nullable Runnable checkUnchanged) {
    this.monitor = monitor;
    this.handle = handle;
    this.holder = holder;
    this.checkUnchanged = checkUnchanged;
    Shared.node().acquire(holder, handle, Mode.WRITE);
  }

  /** Takes the shared lock of a monitor that the current thread is inside. It may wait. */
  static void take(Object monitor, Handle handle) {
    InheritedMonitor own = new InheritedMonitor(monitor, handle, Shared.node().strand(), null);
    synchronized (Sharing.LOCK) {
      own.giveTo(HeldMonitors.current());
    }
  }

  /**
   * The shared locks of those members of a graph whose monitors a thread could be inside. Taking
   * and leaving them can wait for the heap, so neither is done under the sharing lock.
   */
  static final class Reserve implements AutoCloseable {
    private final List<Member> members;
    private final List<Object> everLocked = new ArrayList<>();
    private final Map<Handle, InheritedMonitor> proxies = new HashMap<>();

    /** Those that no thread has been given, and so are this one's to release. */
    private final List<InheritedMonitor> unused = new ArrayList<>();

    /** What the graph's explicit locks have left to do. */
    private final List<Runnable> afterwards = new ArrayList<>(0);

    Reserve(List<Member> members) {
      this.members = members;
    }

    void take(Runnable checkUnchanged) {
      for (Member member : members) {
        if (member.instance instanceof Holdable lock) {
          afterwards.add(lock.prepareFor(member.handle()));
        }
        if (mayBeLocked(member)) {
          boolean isOwn = HeldMonitors.current().contains(member.instance);
          Strand holder = isOwn ? Shared.node().strand() : Shared.node().newStrand();
          InheritedMonitor taken =
              new InheritedMonitor(
                  member.instance, member.handle(), holder, isOwn ? null : checkUnchanged);
          unused.add(taken);
          everLocked.add(member.instance);
          if (!isOwn) {
            proxies.put(member.handle(), taken);
          }
        }
      }
    }

    private static boolean mayBeLocked(Member member) {
      return HeldMonitors.wasEverLocked(member.instance.getClass());
    }

    /** Returns false if a class has had its first monitor meanwhile. Needs the sharing lock. */
    boolean isComplete() {
      int lockable = 0;
      for (Member member : members) {
        lockable += mayBeLocked(member) ? 1 : 0;
      }
      return lockable == everLocked.size();
    }

    /**
     * Runs {@code attach} so that no monitor loses its exclusion, and returns whether another
     * thread is inside one. Needs the sharing lock.
     */
    boolean around(Runnable attach) {
      try {
        for (InheritedMonitor each : unused) {
          if (!each.isProxy()) {
            each.giveTo(HeldMonitors.current());
          }
        }
        attach.run();
        // A thread notes its monitor and then reads the handle. So it is seen, or sees the handle.
        VarHandle.fullFence();
        if (!everLocked.isEmpty()) {
          wakeWaiters(everLocked);
        }
        return !proxies.isEmpty() && handOut(proxies);
      } finally {
        unused.removeIf(each -> each.threadsInside > 0);
      }
    }

    @Override
    public void close() {
      try {
        afterwards.forEach(Runnable::run);
        unused.forEach(InheritedMonitor::release);
      } catch (Error e) {
        throw Shared.node().breakDown(e); // Nothing else would release the rest.
      }
    }
  }

  private static boolean handOut(Map<Handle, InheritedMonitor> proxies) {
    HeldMonitors.forEachHeld(
        (thread, monitor) -> {
          InheritedMonitor proxy = proxies.get(Shared.handleOf(monitor));
          if (proxy != null) {
            proxy.giveTo(thread);
          }
        });
    return proxies.values().stream().anyMatch(each -> each.threadsInside > 0);
  }

  /** Wakes those in a real {@code wait}, which no other node could notify. Java allows it. */
  static void wakeWaiters(List<Object> everLocked) {
    Set<Object> awaited = Collections.newSetFromMap(new IdentityHashMap<>());
    HeldMonitors.forEachAwaited(awaited::add);
    everLocked.stream()
        .filter(awaited::contains)
        .forEach(monitor -> Background.start(() -> wakeAll(monitor)));
  }

  private void giveTo(HeldMonitors thread) {
    if (thread.add(this)) {
      threadsInside++;
    }
  }

  boolean isProxy() {
    return checkUnchanged != null;
  }

  /** Throws if the shared lock was lost with the node's lease. */
  void requireHeld() {
    Shared.node().fencingToken(holder, handle);
  }

  /** Lets go for one thread. */
  void leave() {
    boolean last;
    synchronized (Sharing.LOCK) {
      last = --threadsInside == 0;
    }
    try {
      if (checkUnchanged != null) {
        checkUnchanged.run();
      }
    } finally {
      if (last) {
        release();
      }
    }
  }

  private void release() {
    if (isProxy()) {
      Carriers.takeOver(holder); // In an outage the release sleeps.
      holder.readView().afterWait(); // The next holder must see what was written under a pass.
      Shared.node().releaseSpent(holder, handle); // Each thread's pass has told it the outcome.
    } else {
      Shared.node().release(holder, handle);
    }
  }

  public static void wakeAll(Object object) {
    synchronized (object) {
      object.notifyAll();
    }
  }
}
