package io.oneheap.node;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the bytes of the node's copies, and chooses which to evict.
 *
 * <p>A handle starts in a short queue, where the burst of reads that loaded it does not count as
 * use. It is then <i>watched</i> on probation. If it is used there it moves to the main queue, and
 * otherwise it is evicted, so a scan displaces only probation. Watching hides the handle's clean
 * version: the next read takes the slow path once, and the fast path needs no bookkeeping.
 *
 * <p>An object that comes back soon after its eviction goes straight to the main queue. Without
 * that, a working set larger than probation could never displace an old one.
 */
final class Cache {
  private static final int FRESH_SHARE = 50;
  private static final int PROBATION_SHARE = 10;

  final Handles handles;
  private final ArrayDeque<Handle> fresh = new ArrayDeque<>();
  private final ArrayDeque<Handle> probation = new ArrayDeque<>();
  private final ArrayDeque<Handle> main = new ArrayDeque<>();
  private final long capacityBytes;

  /** The ids of recent evictions, each overwriting whichever had its place. */
  private long[] ghosts = new long[1];

  private long bytes;
  private long evictions;

  Cache(long capacityBytes, LocalCollector collector) {
    this.handles = new Handles(collector);
    this.capacityBytes = capacityBytes;
  }

  long bytes() {
    return bytes;
  }

  long evictions() {
    return evictions;
  }

  @Nullable Handle peek(long id) {
    return handles.cached(id);
  }

  Handle handle(long id) {
    Handle handle = handles.find(id);
    admit(handle);
    return handle;
  }

  /** Notes a use, and brings an evicted or new handle in. */
  void use(Handle handle) {
    handle.watched = false;
    admit(handle);
  }

  /** Recounts a cached handle whose copy has changed. */
  void reweigh(Handle handle) {
    long weight = Handle.WEIGHT_BYTES + (handle.copy == null ? 0 : handle.copy.weightBytes());
    bytes += weight - handle.cachedBytes;
    handle.cachedBytes = weight;
  }

  void forEach(Consumer<Handle> action) {
    queues().forEach(queue -> queue.forEach(action));
  }

  /** Evicts down to the capacity. {@code letGo} frees a handle's state, or refuses if in use. */
  void trim(Predicate<Handle> letGo) {
    handles.forgetCollected();
    int count = fresh.size() + probation.size() + main.size();
    // Small queues are sized as shares of a full cache at the present average weight.
    double fullCount = (double) count * capacityBytes / Math.max(1, bytes);
    while (fresh.size() > fullCount / FRESH_SHARE) {
      watch(fresh.remove(), probation);
    }
    for (int steps = 3 * count; bytes > capacityBytes && steps > 0; steps--) {
      boolean fromProbation = main.isEmpty() || probation.size() > fullCount / PROBATION_SHARE;
      Handle handle = fromProbation ? probation.poll() : main.poll();
      if (handle == null) {
        watch(fresh.remove(), probation);
      } else if (handle.watched && handle.pins == 0 && letGo.test(handle)) {
        evict(handle, count);
      } else {
        watch(handle, main);
      }
    }
  }

  /** Returns a pass over the handles that are cached now. */
  Pass pass() {
    return new Pass();
  }

  /** Goes once round each queue, a few handles at a time, and so leaves them in their order. */
  final class Pass {
    private int queue;
    private int left = fresh.size();

    /** Evicts each handle whose state {@code letGo} frees. Returns whether the pass has ended. */
    boolean advance(int steps, Predicate<Handle> letGo) {
      List<ArrayDeque<Handle>> queues = queues();
      for (int step = 0; step < steps; step++) {
        Handle handle = left-- > 0 ? queues.get(queue).poll() : null;
        if (handle == null && ++queue == queues.size()) {
          return true;
        } else if (handle == null) {
          left = queues.get(queue).size();
        } else if (handle.pins == 0 && letGo.test(handle)) {
          handle.clean = null;
          evict(handle, 0);
        } else {
          queues.get(queue).add(handle);
        }
      }
      return false;
    }
  }

  private List<ArrayDeque<Handle>> queues() {
    return List.of(fresh, probation, main);
  }

  private void admit(Handle handle) {
    if (!handle.isCached()) {
      handles.hold(handle);
      (ghosts[ghostIndex(handle)] == handle.id() ? main : fresh).add(handle);
      reweigh(handle);
    }
  }

  private static void watch(Handle handle, ArrayDeque<Handle> queue) {
    handle.watched = true;
    handle.clean = null;
    queue.add(handle);
  }

  private int ghostIndex(Handle handle) {
    return (int) HashCommon.mix(handle.id()) & (ghosts.length - 1);
  }

  private void evict(Handle handle, int cachedCount) {
    if (ghosts.length < cachedCount / 2) {
      ghosts = new long[Integer.highestOneBit(cachedCount)];
    }
    ghosts[ghostIndex(handle)] = handle.id();
    bytes -= handle.cachedBytes;
    handle.cachedBytes = 0;
    handle.watched = false;
    handles.holdWeakly(handle);
    evictions++;
  }
}
