package io.oneheap.node.engine.cache;

import io.oneheap.node.object.Handle;
import io.oneheap.node.section.Strand;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One request ahead of a walk, and the copies that it has brought. */
public final class Lot {
  final long request;
  public final Trail trail;
  final List<Handle> brought = new ArrayList<>();

  /** By stripe, the places in {@link #wanted} of what it was asked for. */
  int[][] places = {};

  /** In the walk's order. Null stands for an element that needs no copy. */
  @Nullable Handle[] wanted = {};

  /** How many elements, from the first on, the stripes have dealt with. */
  int served;

  /** The set of stripes that have yet to answer. */
  long awaited;

  long bytes;
  int usedAtTick;
  boolean isReleased;

  /** The strand that reads it, and that strand's faults when it began to. */
  @Nullable Strand reader;

  int faultsBefore;

  Lot(long request, Trail trail) {
    this.request = request;
    this.trail = trail;
  }

  @Override
  public String toString() {
    return "lot " + request;
  }
}
