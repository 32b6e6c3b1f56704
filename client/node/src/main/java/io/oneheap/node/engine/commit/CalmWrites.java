package io.oneheap.node.engine.commit;

import io.oneheap.node.engine.link.Memberships;
import io.oneheap.node.object.Handle;
import io.oneheap.node.section.Strand;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Has a thread that changes calm objects announce that, and wait before it publishes. This decides
 * only speed: the stripe would hold the batch back itself, and with it all the node's later ones.
 */
public final class CalmWrites {
  /** The announcement may take longer on its way than the batch. */
  private static final long SLACK_NANOS = 2_000_000;

  private final Memberships memberships;

  /** When each wait ends, in the order of their beginnings. */
  private final Map<Strand, Long> dueNanos = new LinkedHashMap<>();

  CalmWrites(Memberships memberships) {
    this.memberships = memberships;
  }

  /** Returns whether the strand's drafts may leave; if not, it is woken when they may. */
  public boolean mayLeave(Strand strand) {
    for (int i = 0; i < strand.drafts.size() && !strand.section.hasAnnounced; i++) {
      if (strand.drafts.handle(i).isCalm) {
        strand.section.hasAnnounced = true;
        strand.drafts.handles().forEach(this::announce);
        dueNanos.remove(strand);
        long calmNanos = memberships.of(strand.drafts.handle(i).id()).calmNanos();
        dueNanos.put(strand, memberships.nowNanos() + calmNanos + SLACK_NANOS);
      }
    }
    strand.section.hasAnnounced = strand.section.hasAnnounced && dueNanos.containsKey(strand);
    return !strand.section.hasAnnounced;
  }

  private void announce(Handle handle) {
    if (handle.isCalm) {
      handle.isCalm = false;
      memberships.linkOf(handle.id()).send(stripe -> stripe.willChange(handle.id()));
    }
  }

  /** Call it after each frame and each tick. */
  public void endDueWaits() {
    if (dueNanos.isEmpty()) {
      return;
    }
    long now = memberships.nowNanos();
    for (Iterator<Map.Entry<Strand, Long>> all = dueNanos.entrySet().iterator(); all.hasNext(); ) {
      Map.Entry<Strand, Long> first = all.next();
      if (now - first.getValue() < 0) {
        return;
      }
      first.getKey().wake();
      all.remove();
    }
  }
}
