package io.oneheap.store.batch;

import io.oneheap.protocol.Input;
import io.oneheap.protocol.Limits;
import io.oneheap.protocol.Refusal;
import io.oneheap.store.memory.Cells;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A batch's whole effect, measured before any of it happens. A small batch's rewrites are kept. A
 * large one's are worked out a second time instead, one by one, so that they never pile up.
 */
public final class BatchPlan {
  /** A few bytes of a batch can pad an object to the limit, so its length does not bound this. */
  private static final long MAX_GROWTH_BYTES = 2L * Limits.BATCH_BYTES;

  private static final int MAX_KEPT_BYTES = 1 << 20;
  private static final int REWRITE_BYTES = 256;

  private final Input changes;
  private final Planner planner;
  private final Room room;
  private final List<Rewrite> kept = new ArrayList<>();
  private final boolean fits;
  private long plannedBytes;
  private long bodyGrowthBytes;
  private long storeGrowthBytes;

  public BatchPlan(Input changes, Planner planner, Room room) {
    this.changes = changes;
    this.planner = planner;
    this.room = room;
    this.fits = planner.plan(changes, this::measure);
  }

  private boolean measure(Rewrite rewrite) {
    plannedBytes +=
        REWRITE_BYTES + (rewrite.restsOnScratch() ? MAX_KEPT_BYTES : rewrite.javaBytes());
    if (plannedBytes <= MAX_KEPT_BYTES) {
      kept.add(rewrite);
    }
    storeGrowthBytes +=
        rewrite.storeGrowthBytes(
            room == Room.FULL_BEFORE_FORMAT_5 ? Cells::costBytesBeforeFormat5 : Cells::costBytes);
    bodyGrowthBytes += Math.max(0, rewrite.bodyGrowthBytes());
    return bodyGrowthBytes <= MAX_GROWTH_BYTES;
  }

  public @Nullable Refusal refusal() {
    if (!fits) {
      return Refusal.OBJECT_TOO_LARGE;
    }
    return room != Room.FREE && storeGrowthBytes > 0 ? Refusal.STORE_FULL : null;
  }

  public long storeGrowthBytes() {
    return storeGrowthBytes;
  }

  /** {@code commit} may change the store: no rewrite depends on another's object. */
  public void forEach(Consumer<Rewrite> commit) {
    if (plannedBytes <= MAX_KEPT_BYTES) {
      kept.forEach(commit);
    } else {
      planner.plan(
          changes,
          rewrite -> {
            commit.accept(rewrite);
            return true;
          });
    }
  }
}
