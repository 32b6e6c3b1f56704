package io.oneheap.node.engine.delegation;

import io.oneheap.node.engine.cache.Cache;
import io.oneheap.node.engine.cache.Copies;
import io.oneheap.node.object.Handle;
import io.oneheap.node.object.Ticks;
import io.oneheap.protocol.Shipment;
import io.oneheap.protocol.Want;
import it.unimi.dsi.fastutil.objects.Object2LongLinkedOpenHashMap;
import java.util.function.Predicate;

/**
 * Drops the copies that came only for a caller's section. They are a part of that caller's data. If
 * this node later wanted all of it, a part would keep the stripe from sending the rest along.
 */
public final class BroughtCopies {
  /** A copy stays this long after its last call came, since the same caller may call again. */
  private static final long KEPT_NANOS = 4 * Ticks.NANOS;

  private final Cache cache;
  private final Copies copies;
  private final Predicate<Handle> letGo;

  /**
   * When each object's last call came, oldest first. They are pinned, or a full cache would evict
   * them.
   */
  private final Object2LongLinkedOpenHashMap<Handle> brought = new Object2LongLinkedOpenHashMap<>();

  /** {@code letGo} frees a handle's copy. */
  public BroughtCopies(Cache cache, Copies copies, Predicate<Handle> letGo) {
    this.cache = cache;
    this.copies = copies;
    this.letGo = letGo;
  }

  /** Hears of a call, ahead of its copies. */
  void note(Shipment shipment, long nowNanos) {
    if (shipment.locks().isEmpty()) {
      return;
    }
    for (Want need : shipment.needs()) {
      Handle handle = cache.handle(need.id());
      if (handle.isBrought || !handle.hasCopy()) {
        handle.pins += handle.isBrought ? 0 : 1;
        handle.isBrought = true;
        brought.putAndMoveToLast(handle, nowNanos);
      }
    }
  }

  /**
   * Takes the time from which calls may still be waiting. If those lost their copies, each would
   * wait for a fetch, and their queue would never clear.
   */
  void dropBefore(long waitingNanos) {
    while (!brought.isEmpty() && waitingNanos - brought.getLong(brought.firstKey()) > KEPT_NANOS) {
      Handle handle = brought.firstKey();
      brought.removeFirstLong();
      handle.isBrought = false;
      handle.pins--;
      if (handle.lock == null && handle.pins == 0 && letGo.test(handle)) {
        copies.refresh(handle);
      }
    }
  }
}
