package io.oneheap.stripe.commit;

import it.unimi.dsi.fastutil.longs.LongList;
import java.util.List;

/** Sees every batch and part just before it would be logged, and may have it wait. */
public interface CoverCheck {
  long CLEAR = -1;

  /**
   * Recalls the covers that a change to these objects, under these locks, would break. Returns for
   * how many nanoseconds the oldest such recall has gone unanswered, or else {@link #CLEAR}.
   */
  long recall(LongList ids, List<Long> locks);
}
