package io.oneheap.simulator.cluster;

import io.oneheap.node.engine.moments.Page;
import io.oneheap.simulator.model.HeapLayout;
import io.oneheap.simulator.model.LockedCell;
import io.oneheap.simulator.model.ThreadView;
import io.oneheap.simulator.trace.Promise;

/** Checks a page of a scan against what its thread has seen. */
record PageCheck(HeapLayout layout, ThreadView readView, String name) {
  /** In a moment, a page may list too many buckets, since its reader looks into each. */
  void check(Page page, long afterBucket, int limit, boolean inMoment) {
    int listed = 0;
    for (LockedCell bucket : layout.buckets) {
      if (bucket.object > afterBucket && (listed < page.buckets().size() || !page.more())) {
        boolean next =
            listed < page.buckets().size() && page.buckets().get(listed).id() == bucket.object;
        if (!inMoment || (!next && limit > 0)) {
          readView.scanned(bucket, next);
        }
        listed += next ? 1 : 0;
      }
    }
    boolean whole = afterBucket == 0 && !page.more();
    Promise.APPLIED_ONCE.check(
        listed == page.buckets().size() && (inMoment || !whole || page.entries() == listed),
        "%s scanned %s",
        name,
        page);
  }
}
