package io.oneheap.stripe.settings;

import io.oneheap.protocol.Ids;
import io.oneheap.protocol.Input;
import io.oneheap.protocol.Output;
import io.oneheap.protocol.message.ListNews;
import io.oneheap.protocol.net.StripeId;
import io.oneheap.protocol.net.StripeList;
import io.oneheap.protocol.net.Topology;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A server's list of stripes, from what its stripe has saved, its own id and its settings. */
public final class KnownStripes {
  private @Nullable StripeList saved;
  private @Nullable Topology settings;
  private @Nullable StripeList list;
  private long ownId;

  /** How many stripes the settings may place. They say nothing of one that is added later. */
  private int placedBySettings = Topology.MAX_STRIPES;

  private boolean isCaughtUp;

  /** The stripes that have left the heap. They take no list again, and so can never come back. */
  private final LongSet removed = new LongLinkedOpenHashSet();

  /** A removed stripe keeps these addresses. Its settings may name one that a server has left. */
  private @Nullable Topology lastListed;

  /**
   * Precedes {@link #list}. A server on an empty disk learns its id later, and has 0 until then.
   */
  public void identify(long id, Topology given) {
    ownId = id;
    settings = given;
    save(saved);
  }

  public void save(@Nullable StripeList next) {
    if (next == null) {
      removed.clear();
    } else if (saved != null && next.edition() > saved.edition()) {
      saved.ids().stream()
          .filter(id -> !next.ids().contains(id))
          .mapToLong(id -> id)
          .forEach(removed::add);
    }
    saved = next;
    if (settings == null) {
      return;
    } else if (next == null) {
      list = StripeList.founding(ownId, settings);
    } else if (next.ids().contains(ownId)) {
      placedBySettings = isCaughtUp ? Math.min(placedBySettings, next.count()) : placedBySettings;
      list = next.seenWith(settings.first(Math.min(settings.count(), placedBySettings)));
      lastListed = list.topology();
    } else {
      list = StripeList.unknown(next.edition(), lastListed == null ? settings : lastListed);
    }
  }

  /** The server has applied all that was saved before it started. */
  public void caughtUp() {
    isCaughtUp = true;
    int present = list().isKnown() ? list().count() : StripeId.stripe(ownId) + 1;
    placedBySettings = Math.min(placedBySettings, present);
  }

  public boolean isCaughtUp() {
    return isCaughtUp;
  }

  public boolean wasRemoved(long id) {
    return removed.contains(id);
  }

  /** Writes what follows the list in a snapshot. */
  public void writeRemoved(Output out) {
    removed.forEach((long id) -> out.writeFixed(id));
  }

  public void restoreRemoved(Input in) {
    while (in.hasRemaining()) {
      removed.add(in.readFixed());
    }
  }

  public long ownId() {
    return ownId;
  }

  /** Returns the same object until the list changes. */
  public StripeList list() {
    return Objects.requireNonNull(list);
  }

  /** Returns null if the list has never been edited, as far as this stripe knows. */
  public @Nullable StripeList saved() {
    return saved;
  }

  /** Returns whether this stripe owns an object or a lock. */
  public boolean owns(long id) {
    return ownId >= 0 || StripeId.ownsAtFirst(ownId, Ids.partition(id));
  }

  /** Returns the set of the places that a later list gives to a stripe which is new to the heap. */
  public long newPlacesIn(StripeList later) {
    long places = 0;
    for (long id : later.ids()) {
      if (StripeId.isAdded(id) && (saved == null || !saved.ids().contains(id))) {
        places |= 1L << StripeId.stripe(id);
      }
    }
    return places;
  }

  /** Returns what to tell a server that has some edition. */
  public ListNews newsFor(long edition, boolean releasesLast) {
    long own = list().edition();
    return new ListNews(own, releasesLast, edition < own ? saved : null);
  }
}
