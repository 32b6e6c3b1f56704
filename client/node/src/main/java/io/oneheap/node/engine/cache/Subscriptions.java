package io.oneheap.node.engine.cache;

import io.oneheap.node.engine.link.Memberships;
import io.oneheap.node.engine.link.Timeline;
import io.oneheap.node.object.Handle;
import io.oneheap.protocol.Limits;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Finds the objects that this node reads about as often as they change, and has their next few
 * changes pushed. Only a read can renew that, so what writers pay is still bounded by reads.
 */
public final class Subscriptions {
  private static final int MAX_OBJECTS = 1024;

  /** A push is worth it if one in this many is read: a fetch costs far more, and stops a thread. */
  private static final int CHANGES_PER_READ = 4;

  private static final class Pace {
    long fetchedAtNanos;
    long outdatedAtNanos;
    int pushes;
    Timeline.@Nullable NextStamp outdatedBy;

    /** Whether the last version had only the change that outdated the one before. */
    boolean skippedNone;
  }

  /** The objects that were last fetched again, latest last. */
  private final Long2ObjectLinkedOpenHashMap<Pace> paces = new Long2ObjectLinkedOpenHashMap<>();

  private final Memberships memberships;
  private final LongSupplier clock;

  public Subscriptions(Memberships memberships, LongSupplier clock) {
    this.memberships = memberships;
    this.clock = clock;
  }

  void outdated(Handle handle, Timeline timeline) {
    Pace pace = paces.get(handle.id());
    if (pace != null) {
      pace.skippedNone = pace.outdatedBy != null && handle.stamp <= pace.outdatedBy.stamp;
      pace.outdatedBy = timeline.nextStamp();
      pace.outdatedAtNanos = clock.getAsLong();
    }
  }

  /** A read has found its copy out of date, and has just asked for a new one. */
  void fetchedAgain(long id) {
    long now = clock.getAsLong();
    Pace pace = paces.getAndMoveToLast(id);
    if (pace == null) {
      pace = new Pace();
      paces.put(id, pace);
      if (paces.size() > MAX_OBJECTS) {
        paces.removeFirst();
      }
    } else {
      long nanosPerChange = (pace.outdatedAtNanos - pace.fetchedAtNanos) / (pace.pushes + 1);
      // One change times nothing if the read came just ahead of it, so the stamps count too.
      boolean steady =
          now - pace.outdatedAtNanos < CHANGES_PER_READ * nanosPerChange
              || (pace.pushes == 0 && pace.skippedNone);
      int pushes = steady ? Math.min(2 * pace.pushes + 1, Limits.PUSHES) : pace.pushes / 4;
      pace.pushes = pushes;
      if (pushes > 0) {
        memberships.linkOf(id).send(stripe -> stripe.subscribe(id, pushes));
      }
    }
    pace.fetchedAtNanos = now;
    pace.outdatedAtNanos = now;
  }
}
