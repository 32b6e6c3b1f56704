package io.oneheap.runtime.sharing;

import io.oneheap.HeapException;
import io.oneheap.node.object.Handle;
import io.oneheap.node.section.UnsharedLocks;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicIntegerFieldUpdater;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The real monitors that one thread is inside, in woven code. The JVM cannot say who holds a
 * monitor, and a thread that shares an object must know. Only the owner changes the stack.
 */
public final class HeldMonitors {
  /** Guarded by {@link Sharing#LOCK}. */
  private static final Set<HeldMonitors> ALL = Collections.newSetFromMap(new WeakHashMap<>());

  private static final ThreadLocal<HeldMonitors> CURRENT =
      ThreadLocal.withInitial(HeldMonitors::enrol);

  /** Spares most graphs the search of every thread. Set under {@link Sharing#LOCK}. */
  private static final ClassValue<AtomicBoolean> EVER_LOCKED =
      new ClassValue<>() {
        @Override
        protected AtomicBoolean computeValue(Class<?> type) {
          return new AtomicBoolean();
        }
      };

  private static final AtomicIntegerFieldUpdater<HeldMonitors> DEPTH =
      AtomicIntegerFieldUpdater.newUpdater(HeldMonitors.class, "depth");

  /** It always has room for one more. */
  private volatile @Nullable Object[] stack = new Object[4];

  /** Written after the stack, and before the next read of a handle. */
  private volatile int depth;

  private volatile @Nullable Object awaited;
  private final UnsharedLocks locks = ThreadLocks.current();

  /** Guarded by {@link Sharing#LOCK}. */
  private final List<InheritedMonitor> inheritedMonitors = new ArrayList<>(0);

  private volatile boolean hasInherited;

  /** A lock that nobody else knows, which lets this thread write while a proxy holds its own. */
  private @Nullable Handle pass;

  /** The stay in the innermost monitor that has a name. Only the owner uses it. */
  public @Nullable Object visit;

  private static HeldMonitors enrol() {
    HeldMonitors monitors = new HeldMonitors();
    synchronized (Sharing.LOCK) {
      ALL.add(monitors);
    }
    return monitors;
  }

  public static HeldMonitors current() {
    return CURRENT.get();
  }

  static boolean wasEverLocked(Class<?> type) {
    return EVER_LOCKED.get(type).get();
  }

  /** Reports each monitor that a thread waits on. Needs the sharing lock. */
  static void forEachAwaited(Consumer<Object> action) {
    ALL.stream().map(thread -> thread.awaited).filter(Objects::nonNull).forEach(action);
  }

  /** Reports each monitor that a thread is inside and not waiting on. Needs the sharing lock. */
  static void forEachHeld(BiConsumer<HeldMonitors, Object> action) {
    for (HeldMonitors thread : ALL) {
      for (int i = thread.depth - 1; i >= 0; i--) {
        Object monitor = thread.stack[i];
        if (monitor != null && monitor != thread.awaited) {
          action.accept(thread, monitor);
        }
      }
    }
  }

  /** Follows {@code monitorenter}, and precedes {@link #inheritIfShared}. */
  public void entered(Object monitor) {
    stack[depth] = monitor; // First, since exited() follows even if memory runs out below.
    DEPTH.lazySet(this, depth + 1);
    locks.entered();
    AtomicBoolean everLocked = EVER_LOCKED.get(monitor.getClass());
    if (!everLocked.get()) {
      synchronized (Sharing.LOCK) {
        everLocked.set(true);
      }
    }
    Maker.fenceFor(monitor);
    if (depth == stack.length) {
      stack = Arrays.copyOf(stack, 2 * depth);
    }
  }

  /** Takes the shared lock of a monitor that was shared while this thread waited for it. */
  public void inheritIfShared(Object monitor) {
    Handle handle = MonitorLocks.of(monitor);
    if (handle != null && contains(monitor) && inheritedOf(monitor) == null) {
      InheritedMonitor.take(monitor, handle);
    }
  }

  public InheritedMonitor requireInherited(Object monitor) {
    InheritedMonitor inherited = inheritedOf(monitor);
    if (inherited == null) {
      throw new IllegalMonitorStateException("The thread lost this shared lock while it waited.");
    }
    return inherited;
  }

  /** Throws if a proxy took this monitor's shared lock for the thread, and has lost it. */
  public void requireProxyHolds(Object monitor) {
    InheritedMonitor inherited = hasInherited ? inheritedOf(monitor) : null;
    if (inherited != null && inherited.isProxy()) {
      inherited.requireHeld();
    }
  }

  public void exited(Object monitor) {
    if (depth == 0 || stack[depth - 1] != monitor) {
      return; // There was no memory for this thread's first entry.
    }
    stack[depth - 1] = null;
    DEPTH.lazySet(this, depth - 1);
    locks.exited();
    Maker.fenceFor(monitor);
    if ((hasInherited || Shared.handleOf(monitor) != null) && !contains(monitor)) {
      try {
        InheritedMonitor inherited = inheritedOf(monitor);
        if (inherited != null) {
          leave(inherited);
        }
      } catch (Error e) {
        throw Shared.node().breakDown(e); // Nothing else would release the shared lock.
      }
    }
  }

  /** Counts the monitors, with those of classes as one. */
  public int count() {
    return locks.monitors();
  }

  /** Notes the monitor that this thread has let go of in {@code wait}, or null for none. */
  public void awaiting(@Nullable Object monitor) {
    awaited = monitor;
    locks.waits();
  }

  /** Tells whether the thread holds any unshared lock, a class's or an explicit one included. */
  public boolean any() {
    return locks.any();
  }

  public boolean contains(Object monitor) {
    for (int i = depth - 1; i >= 0; i--) {
      if (stack[i] == monitor) {
        return true;
      }
    }
    return false;
  }

  /** Returns false if this thread has it already. Needs the sharing lock. */
  boolean add(InheritedMonitor inherited) {
    hasInherited = true;
    return !inheritedMonitors.contains(inherited) && inheritedMonitors.add(inherited);
  }

  /** Gives this thread's strand a write lock, if a proxy holds one on its behalf. */
  boolean startWriting() {
    if (proxies().isEmpty()) {
      return Passes.askIssuers();
    }
    takePass();
    return true;
  }

  private List<InheritedMonitor> proxies() {
    synchronized (Sharing.LOCK) {
      return inheritedMonitors.stream().filter(InheritedMonitor::isProxy).toList();
    }
  }

  private Handle takePass() {
    if (pass == null) {
      Handle taken = Passes.take(proxies().stream().map(proxy -> proxy.handle).toList());
      try { // A pass from after an expiry would let writes out under a lock that is lost.
        proxies().forEach(InheritedMonitor::requireHeld);
      } catch (HeapException e) {
        Shared.node().releaseSpent(Shared.node().strand(), taken);
        throw e;
      }
      pass = taken;
    }
    return pass;
  }

  public void leave(InheritedMonitor inherited) {
    try {
      if (inherited.isProxy()) {
        // This release saves the thread's writes, before the proxy lets anyone else in.
        Handle held = takePass();
        pass = null;
        Shared.node().release(Shared.node().strand(), held);
      }
    } finally {
      synchronized (Sharing.LOCK) {
        inheritedMonitors.remove(inherited);
        hasInherited = !inheritedMonitors.isEmpty();
      }
      inherited.leave();
    }
  }

  private @Nullable InheritedMonitor inheritedOf(Object monitor) {
    synchronized (Sharing.LOCK) {
      return inheritedMonitors.stream()
          .filter(each -> each.monitor == monitor)
          .findAny()
          .orElse(null);
    }
  }

  /** Returns a sentence on the monitor that the program may have taken for a shared lock. */
  String describe() {
    return Optional.ofNullable(depth > 0 ? stack[depth - 1] : null)
        .or(HeldMonitors::lockedClass)
        .map(
            monitor ->
                " It holds the monitor of " + describe(monitor) + ", which is local to this node.")
        .orElse("");
  }

  private static String describe(Object monitor) {
    return monitor instanceof Class<?> type
        ? "the class " + type.getName()
        : "an unshared " + monitor.getClass().getTypeName();
  }

  /** Finds a static synchronized method, which is not woven. */
  private static Optional<Class<?>> lockedClass() {
    return StackWalker.getInstance(StackWalker.Option.RETAIN_CLASS_REFERENCE)
        .walk(
            frames ->
                frames
                    .<Class<?>>map(StackWalker.StackFrame::getDeclaringClass)
                    .filter(Thread::holdsLock)
                    .findFirst());
  }
}
