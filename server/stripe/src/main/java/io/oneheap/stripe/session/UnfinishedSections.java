package io.oneheap.stripe.session;

import io.oneheap.stripe.member.MemberNode;
import io.oneheap.stripe.metrics.Meters;
import io.oneheap.stripe.metrics.ThrottledLog;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;

/** A node's open sections that have saved part of their work, and where in the program they did. */
final class UnfinishedSections {
  private static final int MAX_SECTIONS = 10_000;

  private final Long2ObjectOpenHashMap<String> sitesByLock = new Long2ObjectOpenHashMap<>(0);

  /** An empty site ends the section. */
  void note(long lock, String site) {
    if (site.isEmpty()) {
      sitesByLock.remove(lock);
    } else if (sitesByLock.size() < MAX_SECTIONS) {
      sitesByLock.put(lock, site);
    }
  }

  /** A check-in declares them afresh. */
  void clear() {
    sitesByLock.clear();
  }

  /** Logs and counts the sections that an expired node will never finish. */
  void report(MemberNode member, ThrottledLog notices, Meters meters) {
    sitesByLock.forEach(
        (lock, site) ->
            notices.warn(
                "Node {} ended inside the lock of @{}, and may have saved only the work up to {}."
                    + " Check that data. heap.atomically keeps such work in one batch.",
                member,
                lock,
                ThrottledLog.printable(site)));
    meters.unfinishedSections += sitesByLock.size();
  }
}
