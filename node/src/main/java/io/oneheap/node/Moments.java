package io.oneheap.node;

import io.oneheap.protocol.Ids;
import io.oneheap.protocol.Input;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The moments that this node's strands read in. A followed copy serves a moment if it is no newer;
 * the stripe supplies the rest. Newer copies are kept off the lock-free path, which cannot tell one
 * thread from another.
 */
final class Moments {
  private final StripeLink link;
  private final Cache cache;
  private final Copies copies;

  /** In the order of their opening, and so of their stamps. */
  private final Map<Long, Moment> all = new LinkedHashMap<>();

  private long lastNumber;

  Moments(StripeLink link, Cache cache, Copies copies) {
    this.link = link;
    this.cache = cache;
    this.copies = copies;
  }

  /** Returns whether the strand's moment is open, after asking for one if need be. */
  boolean open(Strand strand) {
    Moment moment = strand.moment;
    if (moment == null) {
      moment = new Moment(++lastNumber, strand);
      strand.moment = moment;
      all.put(moment.number, moment);
      askToOpen(moment);
    }
    return moment.stamp != Moment.NOT_OPEN;
  }

  void close(Strand strand) {
    Moment moment = strand.moment;
    if (moment != null) {
      strand.moment = null;
      all.remove(moment.number);
      link.send(stripe -> stripe.closeMoment(moment.number));
      updateCeiling();
    }
  }

  /** Returns the object as it was, or null after asking for that. */
  @Nullable Slots read(Moment moment, Handle handle) {
    cache.use(handle);
    copies.refresh(handle);
    Slots version = known(moment, handle);
    if (version == null) {
      spoilIfLost(moment);
      fetch(moment, List.of(handle));
    }
    return version;
  }

  void fetch(Moment moment, List<Handle> handles) {
    long[] ids =
        handles.stream()
            .filter(handle -> known(moment, handle) == null && moment.asked.add(handle))
            .mapToLong(Handle::id)
            .toArray();
    link.sendIds(ids, (stripe, part) -> stripe.fetchAt(moment.number, part));
  }

  static void spoilIfLost(Moment moment) {
    if (moment.lost) {
      moment.spoiled = true;
      throw new MomentLostException();
    }
  }

  /** Moments end with their connection. */
  void onCheckIn() {
    for (Moment moment : all.values()) {
      if (moment.stamp == Moment.NOT_OPEN) {
        askToOpen(moment);
      } else {
        onLost(moment.number);
      }
    }
  }

  void onOpened(long number, long stamp) {
    Moment moment = all.get(number);
    if (moment != null) {
      moment.stamp = stamp;
      updateCeiling();
      moment.strand.wake();
    }
  }

  void onPastCopy(long number, long id, long stamp, int type, Input body) {
    Moment moment = all.get(number);
    if (moment == null) {
      return;
    }
    if (stamp == 0 && !Ids.isBucket(id)) {
      // It was created since, and the thread knows it from outside the heap. A new moment has it.
      moment.lost = true;
    } else {
      Handle handle = cache.handle(id);
      handle.type = type;
      moment.keep(handle, Slots.read(body, cache.handles::refer));
    }
    moment.strand.wake();
  }

  void onLost(long number) {
    Moment moment = all.get(number);
    if (moment != null) {
      moment.lost = true;
      moment.strand.wake();
    }
  }

  private static @Nullable Slots known(Moment moment, Handle handle) {
    Slots copy = handle.goodCopy();
    return copy == Slots.COLLECTED || (copy != null && handle.isAsOldAs(moment.stamp))
        ? copy
        : moment.versions.get(handle);
  }

  private void askToOpen(Moment moment) {
    link.send(stripe -> stripe.openMoment(moment.number));
  }

  private void updateCeiling() {
    long oldest = all.isEmpty() ? Moment.NOT_OPEN : all.values().iterator().next().stamp;
    copies.hideNewerThan(oldest == Moment.NOT_OPEN ? Long.MAX_VALUE : oldest);
  }
}
