package io.oneheap.node.engine.link;

import io.oneheap.protocol.OutOfLine;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * How far the stripe's stream has come, and which followed objects changed on the way. A moment
 * that has shown none of those is as good as a new one, so it can move on to the latest stamp.
 */
@OutOfLine(false)
public final class Timeline {
  /** The saved changes that a reader has already seen, as unsaved batches. */
  public interface Inherited {
    boolean has(long id, long stamp);
  }

  /** Where the stream goes next, once it has. */
  public static final class NextStamp {
    public long stamp;
  }

  private static final int KEPT_CHANGES = 1 << 12;
  private static final long GOLDEN_RATIO = 0x9E3779B97F4A7C15L;

  private volatile long through;
  private @Nullable NextStamp awaited;

  private final AtomicIntegerArray touches = new AtomicIntegerArray(Long.SIZE);

  // The latest changes. A place is twice the change's stamp or, if that is unknown, odd.
  // They take no room until the first change.
  private long[] ids = {};
  private long[] places = {};
  private int next;

  /** Changes up to this place may be missing. */
  private long forgottenPlace;

  /** Copies that were outdated by this stamp are {@linkplain #retireOutdated retired}. */
  private long retiredThrough;

  private int retirements;

  /** Returns one of 64 bits, so that a set of objects fits in a number, though roughly. */
  public static long bitOf(long id) {
    return 1L << placeOf(id);
  }

  /** Returns the number of that bit. */
  public static int placeOf(long id) {
    return (int) ((id * GOLDEN_RATIO) >>> 58);
  }

  /** Returns a stamp up to which no followed copy lacks a change. Any thread may call this. */
  public long through() {
    return through;
  }

  /** Precedes any change to an object's copy or overlays, except the saving of an overlay. */
  public void touch(long id) {
    touches.setRelease(placeOf(id), touches(id) + 1);
  }

  /** Counts those for all the objects in its {@linkplain #placeOf place}. Any thread may ask. */
  public int touches(long id) {
    return touches.get(placeOf(id));
  }

  public void advance(long stamp) {
    if (stamp > through) {
      through = stamp;
      if (awaited != null) {
        awaited.stamp = stamp;
        awaited = null;
      }
    }
  }

  /** Returns what will bound the stamp of a change whose invalidation has just come. */
  public NextStamp nextStamp() {
    if (awaited == null) {
      awaited = new NextStamp();
    }
    return awaited;
  }

  /** Notes that an object changed, or stopped being followed, some time after {@link #through}. */
  public void invalidated(long id) {
    add(id, 2 * through + 1);
  }

  /** Notes that this node's own batch changed an object. Only a part's stamp is not the latest. */
  public void saved(long id, long stamp) {
    add(id, stamp == through ? 2 * through : 2 * through + 1);
  }

  /** Notes that any object may change unheard. */
  public void unfollowed() {
    forgetUpTo(through);
    retireOutdated(); // The node may have missed a whole purge.
  }

  /**
   * Ends all speculation on the copies that are outdated by now. A speculation is logged with what
   * it has read, so it would bring back what a purge has erased.
   */
  public void retireOutdated() {
    retiredThrough = through;
    retirements++;
  }

  /** Returns whether an outdated copy, which was good through this stamp, is retired. */
  public boolean isRetired(long goodThrough) {
    return goodThrough <= retiredThrough;
  }

  public int retirements() {
    return retirements;
  }

  void forgetUpTo(long stamp) {
    forgottenPlace = Math.max(forgottenPlace, 2 * stamp + 1);
  }

  /** Notes that nothing more will come. */
  void end() {
    unfollowed();
    advance(Long.MAX_VALUE / 2);
  }

  /**
   * Returns whether the objects that have these bits and pass the filter are as they were, but for
   * inherited changes.
   */
  public boolean isUnchangedSince(
      long stamp, long bits, LongPredicate filter, Inherited inherited) {
    if (bits == 0 || stamp == through) {
      return true;
    } else if (forgottenPlace > 2 * stamp) {
      return false;
    }
    for (int back = 1; back <= places.length; back++) {
      int at = (next - back) & (KEPT_CHANGES - 1);
      if (places[at] <= 2 * stamp) {
        break;
      } else if ((bitOf(ids[at]) & bits) != 0
          && filter.test(ids[at])
          && !(places[at] % 2 == 0 && inherited.has(ids[at], places[at] / 2))) {
        return false;
      }
    }
    return true;
  }

  private void add(long id, long place) {
    if (places.length == 0) {
      ids = new long[KEPT_CHANGES];
      places = new long[KEPT_CHANGES];
    }
    forgottenPlace = Math.max(forgottenPlace, places[next]);
    ids[next] = id;
    places[next] = Math.max(place, places[(next - 1) & (KEPT_CHANGES - 1)]); // They must not fall.
    next = (next + 1) & (KEPT_CHANGES - 1);
  }
}
