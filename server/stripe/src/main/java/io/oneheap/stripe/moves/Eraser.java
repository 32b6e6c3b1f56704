package io.oneheap.stripe.moves;

import io.oneheap.store.Transit;
import io.oneheap.store.memory.CellWalk;
import io.oneheap.stripe.commit.SavedPartitions;
import io.oneheap.stripe.settings.GarbageSettings;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import org.jspecify.annotations.Nullable;

/** Walks over the store, and logs the removal of what other stripes own, a few slices at a time. */
final class Eraser {
  private static final long MAX_UNSAVED_BYTES = 8 << 20;

  private final Features active;
  private final LongArrayList found = new LongArrayList();
  private @Nullable CellWalk walk;
  private boolean awaitsLog;

  Eraser(Features active) {
    this.active = active;
  }

  /** Does one tick's work. */
  void proceed() {
    GarbageSettings pace = active.settings().garbage();
    Transit transit = active.saved().store().transit();
    for (int left = pace.slicesPerTick();
        left > 0 && !awaitsLog && active.log().unsavedBytes() < MAX_UNSAVED_BYTES;
        left--) {
      walk = walk == null ? transit.find(transit.hidden(), found::add) : walk;
      boolean hasEnded = walk.advance(pace.stepsPerSlice());
      if (!found.isEmpty()) {
        active.log().append(out -> SavedPartitions.erase(out, found.toLongArray()));
        found.clear();
      }
      if (hasEnded) {
        rest();
        awaitsLog = true;
        active.log().afterConfirmation(() -> awaitsLog = false);
      }
    }
  }

  /** Has the next work begin a new walk. */
  void rest() {
    walk = null;
  }
}
