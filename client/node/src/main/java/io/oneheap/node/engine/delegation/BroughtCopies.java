package io.oneheap.node.engine.delegation;

import io.oneheap.node.engine.cache.Cache;
import io.oneheap.node.engine.cache.Copies;
import io.oneheap.node.object.Handle;
import io.oneheap.protocol.Shipment;
import io.oneheap.protocol.Want;
import it.unimi.dsi.fastutil.longs.Long2LongLinkedOpenHashMap;
import java.util.function.Predicate;

/**
 * Drops the copies that came only for a caller's section. They are a part of that caller's data. If
 * this node later wanted all of it, a part would keep the stripe from sending the rest along.
 */
public final class BroughtCopies {
  /** A copy stays this long after its last call, since the same caller may call again. */
  private static final int KEPT_TICKS = 4;

  private final Cache cache;
  private final Copies copies;
  private final Predicate<Handle> letGo;

  /** The tick of each object's last call, oldest first. */
  private final Long2LongLinkedOpenHashMap brought = new Long2LongLinkedOpenHashMap();

  private long ticks;

  /** {@code letGo} frees a handle's copy. */
  public BroughtCopies(Cache cache, Copies copies, Predicate<Handle> letGo) {
    this.cache = cache;
    this.copies = copies;
    this.letGo = letGo;
  }

  /** Hears of a call, ahead of its copies. */
  void note(Shipment shipment) {
    if (shipment.locks().isEmpty()) {
      return;
    }
    for (Want need : shipment.needs()) {
      Handle handle = cache.peek(need.id());
      if (handle == null || !handle.hasCopy() || brought.containsKey(need.id())) {
        brought.putAndMoveToLast(need.id(), ticks);
        cache.handle(need.id()).isBrought = true;
      }
    }
  }

  void tick() {
    ticks++;
    while (!brought.isEmpty() && ticks - brought.get(brought.firstLongKey()) > KEPT_TICKS) {
      Handle handle = cache.peek(brought.firstLongKey());
      brought.removeFirstLong();
      if (handle != null) {
        handle.isBrought = false;
        if (handle.lock == null && handle.pins == 0 && letGo.test(handle)) {
          copies.refresh(handle);
        }
      }
    }
  }
}
