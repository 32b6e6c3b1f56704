package io.oneheap.runtime.calls;

import io.oneheap.node.api.Signals;
import io.oneheap.node.section.NotedReads;
import io.oneheap.runtime.sharing.Shared;
import io.oneheap.runtime.sharing.ThreadReads;
import org.jspecify.annotations.Nullable;

/**
 * What woven code calls where Java orders two threads by something unshared, such as a monitor or a
 * volatile field. See {@link Signals}. Not for programs.
 */
public final class SignalHooks {
  // The places of a concurrent collection, apart from those of its keys.
  private static final int ANY_WRITE = 0x5BD1E995;
  private static final int WRITE_OF_ALL = 0x2C1B3C6D;

  /** Null until the JVM joins a heap. */
  private static volatile @Nullable Signals joined;

  private SignalHooks() {}

  static void connect(Signals signals) {
    joined = signals;
  }

  /** Precedes the application's write to a volatile field, an atomic or a synchronizer. */
  public static void writing(@Nullable Object place) {
    setOffWork(place, true);
  }

  /** Precedes an atomic's update by a function. That may be a count, or a job for a worker. */
  public static void updating(@Nullable Object place) {
    setOffWork(place, false);
  }

  private static void setOffWork(@Nullable Object place, boolean wakes) {
    Signals signals = joined;
    if (signals != null && signals.mayTell() && isUnshared(place)) {
      signals.setOffWork();
      signals.tell(System.identityHashCode(place), wakes);
    }
  }

  /** Precedes giving any future its outcome, which is how most tasks end. */
  static void completing(Object future) {
    tell(future, true);
  }

  /** Precedes adding to a counter or leaving an explicit lock, as unrelated threads do too. */
  public static void passing(@Nullable Object place) {
    tell(place, false);
  }

  private static void tell(@Nullable Object place, boolean wakes) {
    Signals signals = joined;
    if (signals != null && signals.mayTell() && isUnshared(place)) {
      signals.tell(System.identityHashCode(place), wakes);
    }
  }

  /** Follows the application's read of such a thing, or taking such a lock. */
  public static void read(Object place) {
    hear(place);
  }

  /** Follows any thread's look at a future, a monitor or a task. */
  public static void hear(Object place) {
    Signals signals = joined;
    if (signals != null && !signals.isQuiet()) {
      signals.hear(System.identityHashCode(place));
    }
  }

  /** Precedes the application's {@code synchronized}. */
  public static void entering(@Nullable Object monitor) {
    Signals signals = joined;
    if (signals != null && signals.mayTell() && monitor != null && isUnshared(monitor)) {
      signals.enter(System.identityHashCode(monitor), Thread.holdsLock(monitor));
    }
  }

  /** Follows leaving an unshared monitor for good. */
  public static void left(Object monitor) {
    Signals signals = joined;
    if (signals != null && !signals.isQuiet() && signals.mayTell()) {
      signals.leave(System.identityHashCode(monitor));
    }
  }

  /** Goes before and after a write to an unshared concurrent collection. A null key is any. */
  public static void writingEntry(Object collection, @Nullable Object key) {
    tellEntry(collection, key, true);
  }

  /** Does {@link #writingEntry} for an update of a key's value, which is how a map counts. */
  public static void passingEntry(Object collection, @Nullable Object key) {
    tellEntry(collection, key, false);
  }

  private static void tellEntry(Object collection, @Nullable Object key, boolean wakes) {
    Signals signals = joined;
    if (signals != null) {
      signals.tellEntry(placeOf(collection, hashOf(key, WRITE_OF_ALL)), wakes);
      signals.tellEntry(placeOf(collection, ANY_WRITE), wakes);
    }
  }

  /** Follows a read of one. Only a write since the moment opened ends that: it may be a cache. */
  public static void readEntry(Object collection, @Nullable Object key) {
    Signals signals = joined;
    if (signals == null) {
      return;
    }
    NotedReads noted = ThreadReads.current();
    boolean mayBeInMoment = noted == null || noted.isInCall() || noted.isInRendering();
    if (mayBeInMoment || !signals.isQuiet()) {
      signals.hearEntry(placeOf(collection, hashOf(key, ANY_WRITE)));
      signals.hearEntry(placeOf(collection, WRITE_OF_ALL));
    }
  }

  private static boolean isUnshared(@Nullable Object place) {
    return place != null && Shared.handleOf(place) == null;
  }

  private static int placeOf(Object collection, int key) {
    return System.identityHashCode(collection) + key;
  }

  /** The map hashes a key only once. A function that it then runs may leave the key unusable. */
  private static int hashOf(@Nullable Object key, int anyKey) {
    try {
      return key == null ? anyKey : key.hashCode();
    } catch (RuntimeException e) {
      return anyKey;
    }
  }
}
