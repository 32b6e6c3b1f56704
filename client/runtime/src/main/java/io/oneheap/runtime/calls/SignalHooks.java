package io.oneheap.runtime.calls;

import io.oneheap.node.strand.NotedReads;
import io.oneheap.node.threads.Signals;
import io.oneheap.runtime.sharing.Shared;
import io.oneheap.runtime.sharing.ThreadReads;
import org.jspecify.annotations.Nullable;

/**
 * What woven code calls where Java orders two threads by something unshared that wakes nobody, such
 * as a monitor or a volatile field. See {@link Signals}. Not for programs.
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

  /** Precedes a write of a volatile field, an atomic or a future, or leaving an explicit lock. */
  public static void writing(@Nullable Object place) {
    Signals signals = joined;
    if (signals != null && signals.mayTell() && isUnshared(place)) {
      signals.tell(System.identityHashCode(place));
    }
  }

  /** Follows the application's read of such a thing, or taking such a lock. */
  public static void read(Object place) {
    hear(place);
    meetIfUnshared(place);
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
    if (signals != null && signals.mayTell() && isUnshared(monitor)) {
      signals.enter(System.identityHashCode(monitor));
    }
    meetIfUnshared(monitor);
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
    Signals signals = joined;
    if (signals != null) {
      signals.tellEntry(placeOf(collection, hashOf(key, WRITE_OF_ALL)));
      signals.tellEntry(placeOf(collection, ANY_WRITE));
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
      readEntry(signals, placeOf(collection, hashOf(key, ANY_WRITE)));
      readEntry(signals, placeOf(collection, WRITE_OF_ALL));
    }
  }

  private static void readEntry(Signals signals, int place) {
    signals.hear(place);
    signals.catchUpWithEntry(place);
  }

  private static void meetIfUnshared(@Nullable Object place) {
    if (CallMoments.mayBeRendering() && isUnshared(place)) {
      CallMoments.meet();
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
