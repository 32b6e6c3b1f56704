package io.oneheap.chaos.load;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** A small graph that is made for one trip through the queue, and then becomes garbage. */
final class Parcel {
  final long id;

  /** An older parcel that no root reached for a while. */
  final @Nullable Parcel enclosed;

  private final Wrapping wrapping;

  /** Keeps the contents further away than a node fetches ahead. */
  private static final class Wrapping {
    final Map<String, long[]> contents = new ConcurrentHashMap<>();
  }

  Parcel(long id, @Nullable Parcel enclosed) {
    this.id = id;
    this.enclosed = enclosed;
    wrapping = new Wrapping();
    wrapping.contents.put("id", new long[] {id});
  }

  boolean isIntact() {
    long[] inside = wrapping.contents.get("id");
    return inside != null && inside[0] == id && (enclosed == null || enclosed.isIntact());
  }
}
