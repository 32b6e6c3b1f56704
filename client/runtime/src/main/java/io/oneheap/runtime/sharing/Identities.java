package io.oneheap.runtime.sharing;

import io.oneheap.node.state.Handle;
import io.oneheap.node.state.Slots;
import io.oneheap.node.threads.Node;
import java.lang.ref.ReferenceQueue;
import java.lang.ref.WeakReference;
import java.util.BitSet;
import java.util.EnumSet;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/**
 * The handles of shared arrays, atomics, enum and bit sets and plain objects, which have no field
 * to hold one.
 *
 * <p>This table holds an instance weakly and its handle strongly. If the handle held the instance
 * too, neither could ever be collected. So it holds an {@link Anchor}, which is strong only while
 * the node caches the object. An instance that has been collected is made again on the next read,
 * and nobody can tell.
 *
 * <p>Lookups take no lock. Changes lock the class, and never alter a chain that a reader may be on.
 */
public final class Identities {
  private static final long SWEEP_MILLIS = 1000;

  private static final AtomicInteger SIZE = new AtomicInteger();
  private static final ReferenceQueue<Object> COLLECTED = new ReferenceQueue<>();
  private static volatile AtomicReferenceArray<@Nullable Link> table =
      new AtomicReferenceArray<>(1024);
  private static volatile boolean anyPlainObjects;

  /** One shared instance. */
  public static final class Entry extends WeakReference<Object> {
    private final int hash;
    private final Handle handle;

    /** The version that an array's real elements show, if that is known. */
    volatile @Nullable Slots shown;

    /** The last copy that a reader was given. */
    volatile ArrayMirror.@Nullable Copy copy;

    /**
     * False once a showing may have overwritten a write that raced the sharing. Guarded by this.
     */
    boolean showsFirstImage = true;

    private Entry(Object instance, Handle handle) {
      super(instance, COLLECTED);
      this.hash = System.identityHashCode(instance);
      this.handle = handle;
    }

    public Handle handle() {
      return handle;
    }
  }

  /** What a handle holds in place of its instance. */
  public static final class Anchor {
    private volatile @Nullable Entry entry;
    private volatile @Nullable Object pinned;

    private Anchor(@Nullable Object pinned) {
      this.pinned = pinned;
    }

    public @Nullable Object instance() {
      Object instance = pinned;
      Entry known = entry;
      if (instance == null && known != null) {
        instance = known.get();
        if (known.handle.isCached()) {
          pinned = instance;
        }
      }
      return instance;
    }
  }

  private record Link(Entry entry, @Nullable Link next) {}

  private Identities() {}

  static @Nullable Entry find(@Nullable Object object) {
    if (object == null) {
      return null;
    } else if (object.getClass().isArray()) {
      return findArray(object);
    }
    Class<?> type = object.getClass();
    boolean possible =
        anyPlainObjects
            && (type == Object.class
                || isAtomic(type)
                || object instanceof EnumSet
                || type == BitSet.class);
    return possible ? lookUp(object) : null;
  }

  /** Tells quickly whether a class is one of the atomics that can be shared. */
  public static boolean isAtomic(Class<?> type) {
    return type == AtomicInteger.class
        || type == AtomicLong.class
        || type == AtomicBoolean.class
        || type == AtomicReference.class
        || type == LongAdder.class;
  }

  /** Returns null for anything but a shared array. */
  public static @Nullable Entry findArray(@Nullable Object object) {
    return object != null && ArrayFilter.mayBeShared(object) ? lookUp(object) : null;
  }

  public static @Nullable Entry lookUp(Object object) {
    AtomicReferenceArray<@Nullable Link> links = table;
    int index = System.identityHashCode(object) & (links.length() - 1);
    for (Link link = links.get(index); link != null; link = link.next()) {
      if (link.entry().refersTo(object)) {
        return link.entry();
      }
    }
    return null;
  }

  /** Returns an anchor that stands for an instance until {@link #attach} has entered it. */
  static Anchor anchorFor(Object instance) {
    return new Anchor(instance);
  }

  /**
   * Gives a handle an instance that shows {@code version}, unless it has one; returns the winner.
   */
  static synchronized Object attach(Handle handle, Object instance, Slots version) {
    Anchor anchor = (Anchor) handle.attach(new Anchor(null));
    Object present = anchor.instance();
    if (present != null && present != instance) {
      return present;
    }
    Entry entry = new Entry(instance, handle);
    boolean isEmptyShell = present == null && instance instanceof Object[];
    entry.shown = isEmptyShell ? null : version;
    if (!instance.getClass().isArray()) {
      anyPlainObjects = true;
    }
    if (SIZE.incrementAndGet() > table.length() / 2) {
      grow();
    }
    link(table, entry);
    anchor.entry = entry;
    anchor.pinned = handle.isCached() ? instance : null;
    return instance;
  }

  private static void link(AtomicReferenceArray<@Nullable Link> links, Entry entry) {
    int index = entry.hash & (links.length() - 1);
    links.set(index, new Link(entry, links.get(index)));
  }

  private static void grow() {
    AtomicReferenceArray<@Nullable Link> grown = new AtomicReferenceArray<>(2 * table.length());
    for (int i = 0; i < table.length(); i++) {
      for (Link link = table.get(i); link != null; link = link.next()) {
        link(grown, link.entry());
      }
    }
    table = grown;
  }

  private static synchronized void remove(Entry entry) {
    int index = entry.hash & (table.length() - 1);
    Link rest = null;
    for (Link link = table.get(index); link != null; link = link.next()) {
      rest = link.entry() == entry ? rest : new Link(link.entry(), rest);
    }
    table.set(index, rest);
    entry.shown = null;
    SIZE.decrementAndGet();
  }

  public static void startSweeping(Node node) {
    Thread sweeper = new Thread(null, () -> sweep(node), "oneheap-sweeper", 0, false);
    sweeper.setDaemon(true);
    sweeper.start();
  }

  @SuppressWarnings("EmptyCatch")
  private static void sweep(Node node) {
    long sweptEvictions = 0;
    try {
      while (true) {
        TimeUnit.MILLISECONDS.sleep(SWEEP_MILLIS);
        try {
          for (Object entry = COLLECTED.poll(); entry != null; entry = COLLECTED.poll()) {
            remove((Entry) entry);
          }
          long evictions = node.statistics().evictions();
          if (evictions != sweptEvictions) {
            unpinEvicted();
            sweptEvictions = evictions;
          }
        } catch (OutOfMemoryError e) {
          // The next round tries again.
        }
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private static void unpinEvicted() {
    AtomicReferenceArray<@Nullable Link> links = table;
    for (int i = 0; i < links.length(); i++) {
      for (Link link = links.get(i); link != null; link = link.next()) {
        Entry entry = link.entry();
        if (!entry.handle.isCached() && entry.handle.instance() instanceof Anchor anchor) {
          anchor.pinned = null;
          entry.shown = null;
          entry.copy = null;
        }
      }
    }
  }
}
