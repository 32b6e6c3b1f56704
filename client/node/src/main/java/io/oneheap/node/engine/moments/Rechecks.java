package io.oneheap.node.engine.moments;

import io.oneheap.node.engine.cache.Cache;
import io.oneheap.node.engine.cache.Copies;
import io.oneheap.node.engine.link.Memberships;
import io.oneheap.node.object.Handle;
import io.oneheap.node.section.ReadView;
import io.oneheap.node.section.Recheck;
import io.oneheap.node.section.Strand;

/**
 * Finds out whether what a moment has shown has really changed. A stripe's stream cannot tell: it
 * also invalidates a copy that was merely evicted, and its record is short and ends with its
 * connection. A moment that owes its thread a signalled write must not stay behind for that.
 */
final class Rechecks {
  private static final int OBJECTS_AT_ONCE = 256;

  private final Memberships memberships;
  private final Cache cache;
  private final Copies copies;

  Rechecks(Memberships memberships, Cache cache, Copies copies) {
    this.memberships = memberships;
    this.cache = cache;
    this.copies = copies;
  }

  /**
   * Lets the strand's moment reach the present, or pins it if an object has changed. Returns false
   * if that needs a wait, after which the strand is woken.
   */
  boolean settle(Strand strand) {
    ReadView view = strand.readView();
    Recheck recheck = view.shown.recheck(memberships.stamps.highest());
    if (!memberships.haveReached(view.shown.stripes(), recheck.stamp(), strand.waiter)) {
      return false;
    }
    do {
      if (awaitsCopy(strand, recheck)) {
        return false;
      } else if (!recheck.asked().stream().allMatch(handle -> isUnchanged(strand, handle))) {
        view.pin();
        return true;
      }
    } while (askForMore(recheck));
    view.shown.endRecheck(recheck.stamp());
    return true;
  }

  private boolean askForMore(Recheck recheck) {
    recheck.asked().clear();
    while (recheck.asked().size() < OBJECTS_AT_ONCE && recheck.unasked().hasNext()) {
      recheck.asked().add(cache.handle(recheck.unasked().nextLong()));
    }
    copies.fetch(recheck.asked());
    return !recheck.asked().isEmpty();
  }

  private boolean awaitsCopy(Strand strand, Recheck recheck) {
    for (Handle handle : recheck.asked()) {
      if (copies.isFetching(handle)) {
        copies.fetchFor(strand, handle);
        strand.fetchingId = 0; // It needs only to be woken.
        return true;
      }
    }
    return false;
  }

  /** A handle keeps its stamp if its copy is evicted again. An undecided part has none yet. */
  private boolean isUnchanged(Strand strand, Handle handle) {
    ReadView view = strand.readView();
    return strand.inherited.since(handle) <= view.stamp
        && !handle.hasOverlays
        && !memberships.inDoubt.contains(handle.id())
        && (view.shown.stripes() & memberships.of(handle.id()).bit()) != 0;
  }
}
