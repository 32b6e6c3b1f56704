package io.oneheap.node.cache;

import io.oneheap.node.state.Handle;
import io.oneheap.node.state.Slots;
import io.oneheap.node.state.WireLeaf;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the bytes of the node's copies, and chooses which to evict.
 *
 * <p>A handle starts on probation. It moves on to the main queue if there is room, or if it is in
 * regular use, counting its uses before a recent eviction. Otherwise it is evicted. So a scan
 * displaces only probation, and what is rarely used dies young, which costs the JVM's collector
 * nothing. Probation is short, but grows while most of what it evicts comes back. In the main queue
 * each use buys one more round.
 *
 * <p>The cache hears of a use by <i>watching</i> a handle, which hides its clean version: the next
 * read takes the slow path once, and the fast path needs no bookkeeping. The reads that follow
 * closely belong to the same use, so a handle is watched again only after a short delay, and one in
 * regular use only when its turn for eviction comes.
 */
public final class Cache {
  /** Probation always has room for what is fetched ahead of its use, up to a tenth of the cache. */
  private static final int MIN_PROBATION = 4096;

  private static final int REGULAR_USES = 3;

  /** The delay ends after two ticks, or when this many handles, or this share, are in it. */
  private static final int MAX_IN_USE = 1024;

  private static final int IN_USE_SHARE = 50;

  public final Handles handles;
  private final ArrayDeque<Handle> probation = new ArrayDeque<>();
  private final ArrayDeque<Handle> main = new ArrayDeque<>();
  private final EvictionHistory history = new EvictionHistory();
  private final long capacityBytes;

  /** The handles that will be watched again after the delay, oldest first. */
  private final ArrayDeque<Handle> inUse = new ArrayDeque<>();

  private int inUseAtLastTick;

  /** How many handles probation may have, before its bounds are applied. */
  private double probationTarget;

  private long bytes;
  private long evictions;

  public Cache(long capacityBytes, LocalCollector collector) {
    this.handles = new Handles(collector);
    this.capacityBytes = capacityBytes;
  }

  public long bytes() {
    return bytes;
  }

  public long evictions() {
    return evictions;
  }

  public @Nullable Handle peek(long id) {
    return handles.cached(id);
  }

  public Handle handle(long id) {
    Handle handle = handles.find(id);
    admit(handle);
    return handle;
  }

  /** Brings an evicted or new handle in. */
  void admit(Handle handle) {
    if (!handle.isCached()) {
      handles.hold(handle);
      probation.add(handle);
      handle.uses = history.uses(handle.id());
      probationTarget += handle.uses > 0 ? 1 : 0;
      handle.watched = true;
      reweigh(handle);
    }
  }

  /** Admits a handle, and notes a use. */
  public void use(Handle handle) {
    admit(handle);
    if (handle.watched) {
      handle.watched = false;
      handle.uses = (byte) Math.min(REGULAR_USES, handle.uses + 1);
      if (handle.uses < REGULAR_USES) {
        inUse.add(handle);
      } else {
        reweigh(handle);
      }
    }
  }

  /** Recounts a cached handle whose copy has changed. */
  void reweigh(Handle handle) {
    Slots copy = handle.shape();
    WireLeaf leaf = copy == null || handle.uses < REGULAR_USES ? null : copy.wireLeaf();
    if (leaf != null) {
      leaf.settle();
    }
    long weight = Handle.WEIGHT_BYTES + (copy == null ? 0 : copy.weightBytes());
    bytes += weight - handle.cachedBytes;
    handle.cachedBytes = weight;
  }

  public void forEach(Consumer<Handle> action) {
    queues().forEach(queue -> queue.forEach(action));
  }

  public void tick() {
    while (inUseAtLastTick > 0) {
      endOldestUse();
    }
    inUseAtLastTick = inUse.size();
  }

  /** Evicts down to the capacity. {@code letGo} frees a handle's state, or refuses if in use. */
  public void trim(Predicate<Handle> letGo) {
    handles.tidy();
    int count = probation.size() + main.size();
    // Small queues are sized as shares of a full cache at the present average weight.
    double fullCount = (double) count * capacityBytes / Math.max(1, bytes);
    while (inUse.size() > Math.min(MAX_IN_USE, fullCount / IN_USE_SHARE)) {
      endOldestUse();
    }
    double least = Math.min(MIN_PROBATION, fullCount / 10);
    probationTarget = Math.max(least, Math.min(probationTarget, fullCount / 2));
    for (int steps = (REGULAR_USES + 2) * count; bytes > capacityBytes && steps > 0; steps--) {
      boolean onProbation = main.isEmpty() || probation.size() > probationTarget;
      Handle handle = onProbation ? probation.remove() : main.remove();
      boolean idle = handle.watched && handle.uses < (onProbation ? REGULAR_USES : 1);
      if (idle && handle.pins == 0 && letGo.test(handle)) {
        history.add(handle.id(), handle.uses, count);
        evict(handle);
        probationTarget = Math.max(least, probationTarget - (onProbation ? 0.5 : 0));
      } else {
        handle.uses = (byte) Math.max(0, handle.uses - 1);
        watch(handle);
        main.add(handle);
      }
    }
    // Near the bound there is no room: whatever moved on now would displace another handle.
    while (probation.size() > probationTarget && bytes < capacityBytes - capacityBytes / 100) {
      main.add(probation.remove());
    }
  }

  /** Returns a pass over the handles that are cached now. */
  public Pass pass() {
    return new Pass();
  }

  /** Goes once round each queue, a few handles at a time, and so leaves them in their order. */
  public final class Pass {
    private int queue;
    private int left = probation.size();

    /** Evicts each handle whose state {@code letGo} frees. Returns whether the pass has ended. */
    public boolean advance(int steps, Predicate<Handle> letGo) {
      List<ArrayDeque<Handle>> queues = queues();
      for (int step = 0; step < steps; step++) {
        Handle handle = left-- > 0 ? queues.get(queue).poll() : null;
        if (handle == null && ++queue == queues.size()) {
          return true;
        } else if (handle == null) {
          left = queues.get(queue).size();
        } else if (handle.pins == 0 && letGo.test(handle)) {
          evict(handle);
        } else {
          queues.get(queue).add(handle);
        }
      }
      return false;
    }
  }

  private List<ArrayDeque<Handle>> queues() {
    return List.of(probation, main);
  }

  private void endOldestUse() {
    Handle handle = inUse.remove();
    inUseAtLastTick = Math.max(0, inUseAtLastTick - 1);
    if (handle.isCached()) {
      watch(handle);
    }
  }

  private static void watch(Handle handle) {
    handle.watched = true;
    handle.close();
    Slots copy = handle.shape();
    WireLeaf leaf = copy == null ? null : copy.wireLeaf();
    if (leaf != null) {
      leaf.shrink();
    }
  }

  private void evict(Handle handle) {
    bytes -= handle.cachedBytes;
    handle.cachedBytes = 0;
    handle.watched = false;
    handle.close();
    handles.holdWeakly(handle);
    evictions++;
  }
}
