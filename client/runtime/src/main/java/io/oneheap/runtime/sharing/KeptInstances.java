package io.oneheap.runtime.sharing;

import io.oneheap.node.state.Handle;
import io.oneheap.runtime.jvm.WeakIdentityMap;
import io.oneheap.runtime.spi.Shareable;
import io.oneheap.runtime.types.JoinedHeap;
import java.lang.ref.Reference;
import java.lang.ref.SoftReference;
import java.lang.ref.WeakReference;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentMap;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * The instances that a new one could not replace unnoticed: a local field holds something, or a
 * weak reference or a cleaner watches them. Their copies are evicted as any others, but they stay
 * until the heap's collector says that no root reaches them. Not for programs.
 */
public final class KeptInstances {
  /** A node may meet far more objects than it could hold. */
  private static final long MOST_BYTES = Runtime.getRuntime().maxMemory() / 8;

  /** Those that are to be kept once they are shared. */
  private static final WeakIdentityMap<Boolean> WATCHED = new WeakIdentityMap<>(gone -> {});

  /** What a local field refers to may be far larger than it seems, so the JVM can take it back. */
  private static volatile SoftReference<Table> table = new SoftReference<>(null);

  private static volatile boolean hasWarned;

  private record Table(ConcurrentMap<Long, Kept> byId, AtomicLong bytes) {}

  /** Its handle is weak, so that an object that is let go can become garbage. */
  private static final class Kept extends WeakReference<Handle> {
    final long bytes;

    /** Null while no root is known to reach it. */
    volatile @Nullable Object instance;

    /** The last verdict on the handle that has been acted on. */
    volatile int unreachableIn;

    Kept(Handle handle, long bytes) {
      super(handle);
      this.bytes = bytes;
    }

    void hold(Object held, Handle handle) {
      unreachableIn = handle.unreachableIn;
      handle.hasLocalState = true;
      instance = held;
    }
  }

  private KeptInstances() {}

  /** Ends the constructor of a weak or phantom reference. It may run while a class loads. */
  public static void referenced(Reference<?> reference, @Nullable Object referent, boolean isTold) {
    if (referent != null
        && (referent instanceof Shareable || (isTold && mayBeShared(referent.getClass())))
        && !reference.getClass().getName().startsWith("io.oneheap.")) {
      // Noted first, so that a thread which is sharing it sees that, or this one sees its handle.
      WATCHED.putIfAbsent(referent, true);
      Handle handle = JoinedHeap.exists() ? HandleFields.handleOf(referent) : null;
      if (handle != null) {
        shared(referent, handle, 0);
      }
    }
  }

  private static boolean mayBeShared(Class<?> type) {
    return type.isArray() || type == Object.class || Identities.isAtomic(type);
  }

  /** Follows the sharing of an instance, whose local fields hold about {@code localBytes}. */
  static void shared(Object instance, Handle handle, long localBytes) {
    boolean isWatched = WATCHED.get(instance) != null;
    if (isWatched) {
      WATCHED.remove(instance);
    }
    if (isWatched || localBytes > 0) {
      keep(instance, handle, localBytes);
    }
  }

  /** Keeps an instance, whose local fields hold about {@code localBytes}. */
  public static void keep(Object instance, Handle handle, long localBytes) {
    Table all = table();
    Kept kept = all.byId.get(handle.id());
    if (kept == null || !kept.refersTo(handle)) {
      long bytes = Handle.WEIGHT_BYTES + localBytes;
      if (all.bytes.get() + bytes > MOST_BYTES) {
        warnOnce();
        return;
      }
      kept = new Kept(handle, bytes);
      kept.hold(instance, handle);
      Kept replaced = all.byId.put(handle.id(), kept);
      all.bytes.addAndGet(bytes - (replaced == null ? 0 : replaced.bytes));
    } else if (kept.instance == null) {
      kept.hold(instance, handle);
    }
  }

  /** Precedes the store of a reference, which may bring an object back within a root's reach. */
  static void storing(Handle handle) {
    Table all = handle.unreachableIn == 0 ? null : table.get();
    Kept kept = all == null ? null : all.byId.get(handle.id());
    if (kept != null) {
      holdAgain(kept, handle);
    }
  }

  /** Acts on the collector's verdicts. Being called often also keeps the soft reference young. */
  static void sweep() {
    Table all = table.get();
    if (all == null) {
      return;
    }
    for (Map.Entry<Long, Kept> each : all.byId.entrySet()) {
      Kept kept = each.getValue();
      Handle handle = kept.get();
      if (handle == null) {
        all.bytes.addAndGet(all.byId.remove(each.getKey(), kept) ? -kept.bytes : 0);
      } else if (handle.unreachableIn != kept.unreachableIn) {
        kept.unreachableIn = handle.unreachableIn;
        kept.instance = null;
      } else if (kept.instance == null && handle.isCached()) {
        holdAgain(kept, handle); // The verdict evicted it, so it has been used since.
      }
    }
  }

  private static void holdAgain(Kept kept, Handle handle) {
    Object instance =
        handle.instance() instanceof Identities.Anchor anchor
            ? anchor.instance()
            : handle.instance();
    if (instance != null) {
      kept.hold(instance, handle);
    }
  }

  private static Table table() {
    Table all = table.get();
    return all != null ? all : newTable();
  }

  private static synchronized Table newTable() {
    Table all = table.get();
    if (all == null) {
      all = new Table(new ConcurrentHashMap<>(), new AtomicLong());
      table = new SoftReference<>(all);
    }
    return all;
  }

  private static void warnOnce() {
    if (!hasWarned) {
      hasWarned = true;
      System.getLogger("io.oneheap")
          .log(
              System.Logger.Level.WARNING,
              "Shared objects with local fields or weak references fill an eighth of this JVM's"
                  + " heap, so further ones lose those when they are evicted. Raise -Xmx, or share"
                  + " the fields.");
    }
  }
}
