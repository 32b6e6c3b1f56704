package io.oneheap.node.engine.cache;

import io.oneheap.node.object.Handle;
import io.oneheap.node.object.NotedUses;
import io.oneheap.node.object.RecentVersions;
import io.oneheap.node.object.SlotSource;
import io.oneheap.node.object.Slots;
import io.oneheap.node.object.Ticks;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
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
 * <p>The cache hears of a use by <i>watching</i> a handle: the next read is noted, and the others
 * need no bookkeeping. The reads that follow closely belong to the same use, so a handle is watched
 * again only after a short delay. Once more uses would change nothing, it is watched only when its
 * turn for eviction comes.
 */
public final class Cache {
  /**
   * Probation has room for what is fetched ahead of its use: the arrivals of two ticks, within
   * these bounds, up to a tenth of the cache.
   */
  private static final int MIN_PROBATION = 1024;

  private static final int MAX_RECENT_ARRIVALS = 4096;

  /** The rounds of the main queue that a handle can have in hand. */
  private static final int MAX_ROUNDS = 3;

  /** A copy is decoded for good after this many uses, each close to the last. */
  private static final int DECODING_USES = 6;

  private static final int CLOSE_TICKS = (int) (4_000_000_000L / Ticks.NANOS);

  /** The delay ends after two ticks, or when this many handles, or this share, are in it. */
  private static final int MAX_IN_USE = 768;

  private static final int IN_USE_SHARE = 50;

  /** The node's threads wait during a trim, so one that has more to do goes on at the next tick. */
  private static final int MAX_TRIM_STEPS = 1 << 16;

  public final Handles handles;
  public final NotedUses noted = new NotedUses();
  private final ArrayDeque<Handle> probation = new ArrayDeque<>();
  private final ArrayDeque<Handle> main = new ArrayDeque<>();
  private final EvictionHistory history = new EvictionHistory();
  private final RecentVersions versions = new RecentVersions();
  private final AdmissionBudget budget;
  private final long capacityBytes;

  /** The handles that will be watched again after the delay, oldest first. */
  private final ArrayDeque<Handle> inUse = new ArrayDeque<>();

  /** The number of this node's last report to the heap's collector. */
  public int report;

  private int inUseAtLastTick;
  private int arrivals;
  private int arrivalsInLastTick;
  private int ticks;
  private boolean isTrimCutShort;

  /** How many handles probation may have, before its bounds are applied. */
  private double probationTarget;

  private long bytes;
  private long evictions;

  public Cache(long capacityBytes, LocalCollector collector) {
    this.handles = new Handles(collector);
    this.budget = new AdmissionBudget(capacityBytes);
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
      handle.isSpared = false;
      handle.isBrought = false;
      handle.isInMain = false;
      arrivals++;
      reweigh(handle);
    }
  }

  /** Admits a handle, and notes a use. */
  public void use(Handle handle) {
    admit(handle);
    if (handle.watched) {
      handle.watched = false;
      countUse(handle);
    }
  }

  private void countUse(Handle handle) {
    int counted = handle.isBrought ? 0 : 1;
    handle.uses = (byte) Math.min(AdmissionBudget.MANY_USES, handle.uses + counted);
    int before = ticks - handle.usedAtTick <= CLOSE_TICKS ? handle.closeUses : 0;
    handle.closeUses = (byte) Math.min(DECODING_USES, before + counted);
    handle.usedAtTick = ticks;
    if (handle.pins == 0) { // A waiter would take a new version for a change.
      decodeIfBusy(handle);
    }
    if (isShortOfUses(handle) || isEncoded(handle)) {
      inUse.add(handle);
    }
  }

  /** Gives a cached handle a new copy. The caller has raised {@link Handle#since}. */
  void store(Handle handle, @Nullable Slots copy) {
    if (copy != null) {
      handle.unlinkedCopy = null;
    }
    // A copy that is soon evicted takes its versions with it.
    if (copy == null
        || !handle.isLasting
        || handle.isReadWhole
        || !handle.copyInPlace(copy, versions)) {
      boolean isFirst = !handle.hasCopy();
      handle.copy(copy);
      if (isFirst && handle.isInMain) {
        expectReferencesToLast(handle);
      }
      decodeIfBusy(handle);
      if (isEncoded(handle) && !isShortOfUses(handle)) {
        handle.watched = true; // Its uses count again.
      }
    }
    reweigh(handle);
  }

  /**
   * Notes that a reader wants whole versions of an object, so it had better not change in place.
   */
  public void keepWhole(Handle handle) {
    if (handle.isMutable()) {
      handle.isReadWhole = true;
      handle.copy(handle.copy());
      reweigh(handle);
    }
  }

  private void decodeIfBusy(Handle handle) {
    if (handle.closeUses == DECODING_USES && isEncoded(handle)) {
      handle.copy(Objects.requireNonNull(handle.copy()).decoded());
      reweigh(handle);
    }
  }

  private static boolean isEncoded(Handle handle) {
    Slots copy = handle.shape();
    return copy != null && copy.isEncoded();
  }

  private static boolean isShortOfUses(Handle handle) {
    return handle.uses < (handle.isInMain ? MAX_ROUNDS : AdmissionBudget.MANY_USES);
  }

  /** Recounts a cached handle whose copy has changed. */
  private void reweigh(Handle handle) {
    SlotSource copy = handle.source();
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
    arrivalsInLastTick = arrivals;
    arrivals = 0;
    ticks++;
    isTrimCutShort = false;
    budget.tick();
    versions.clear();
    handles.tick();
  }

  /** Evicts down to the capacity. {@code letGo} frees a handle's state, or refuses if in use. */
  public void trim(Predicate<Handle> letGo) {
    for (Handle used; (used = noted.next()) != null; ) {
      if (used.isCached()) {
        countUse(used);
      }
    }
    handles.tidy();
    int count = probation.size() + main.size();
    // Small queues are sized as shares of a full cache at the present average weight.
    double fullCount = (double) count * capacityBytes / Math.max(1, bytes);
    while (inUse.size() > Math.min(MAX_IN_USE, fullCount / IN_USE_SHARE)) {
      endOldestUse();
    }
    int recent = Math.min(MAX_RECENT_ARRIVALS, arrivals + arrivalsInLastTick);
    double least = Math.min(Math.max(MIN_PROBATION, recent), fullCount / 10);
    probationTarget = Math.max(least, Math.min(probationTarget, fullCount / 2));
    long enough = (MAX_ROUNDS + 3L) * count;
    for (int step = 0; step < enough && !isTrimCutShort; step++) {
      isTrimCutShort = step == MAX_TRIM_STEPS;
      if (probation.size() > probationTarget || (bytes > capacityBytes && main.isEmpty())) {
        boolean evicted = endProbation(probation.remove(), letGo);
        probationTarget = Math.max(least, probationTarget - (evicted ? 0.5 : 0));
      } else if (bytes > capacityBytes) {
        Handle handle = main.remove();
        if (handle.uses > 0 || !evictIfIdle(handle, letGo)) {
          startRound(handle);
        }
      } else {
        break;
      }
    }
  }

  /** Returns whether the handle was evicted. */
  private boolean endProbation(Handle handle, Predicate<Handle> letGo) {
    if (hasRoom()) {
      addToMain(handle);
    } else if (handle.uses >= budget.usesNeeded()) {
      budget.spend(handle.cachedBytes);
      startRound(handle);
    } else if (evictIfIdle(handle, letGo)) {
      return true;
    } else if (handle.isSpared) {
      startRound(handle);
    } else {
      handle.isSpared = true;
      probation.add(handle);
    }
    return false;
  }

  /** Near the bound there is no room: whatever is added would displace another handle. */
  private boolean hasRoom() {
    return bytes < capacityBytes - capacityBytes / 100;
  }

  private void startRound(Handle handle) {
    handle.uses = (byte) Math.max(0, Math.min(MAX_ROUNDS, handle.uses) - 1);
    handle.watched = true;
    addToMain(handle);
  }

  private void addToMain(Handle handle) {
    if (!handle.isInMain) {
      expectReferencesToLast(handle);
    }
    handle.isLasting = true;
    handle.isInMain = true;
    main.add(handle);
  }

  /** What a lasting copy refers to stays alive, and would keep a whole group alive with it. */
  private void expectReferencesToLast(Handle handle) {
    Slots copy = handle.shape();
    if (copy != null) {
      copy.references().forEach(handles::expectToLast);
    }
  }

  private boolean evictIfIdle(Handle handle, Predicate<Handle> letGo) {
    boolean idle = handle.watched && handle.pins == 0 && letGo.test(handle);
    if (idle) {
      history.add(handle.id(), handle.uses, probation.size() + main.size());
      evict(handle);
    }
    return idle;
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
      handle.watched = true;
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
