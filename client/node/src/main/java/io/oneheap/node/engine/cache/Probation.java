package io.oneheap.node.engine.cache;

import io.oneheap.node.object.Handle;
import io.oneheap.node.object.Standing;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * The cached handles that have yet to earn a place, oldest first. Each of the {@link Bundles} has
 * one entry.
 *
 * <p>All that is here survives the JVM's young collections, so it is short. It grows while most of
 * what it evicts comes back.
 */
final class Probation {
  private static final int MIN_SIZE = 512;

  /** There is room for what is fetched ahead of its use: two ticks' arrivals, up to this many. */
  private static final int MAX_RECENT_ARRIVALS = 4096;

  private final ArrayDeque<Handle> queue = new ArrayDeque<>();

  /** Those that were in use at their turn. They queue again at the next tick. */
  private final ArrayDeque<Handle> aside = new ArrayDeque<>();

  /** The copies that have come since the last one that was asked for. */
  private final List<Handle> unasked = new ArrayList<>();

  // Sizes count members too.
  private int size;
  private int sizeAside;
  private double target;
  private double least;
  private int arrivals;
  private int arrivalsInLastTick;

  /** It falls slowly. Each swing of the size would let some in, and then force others out. */
  private double recent;

  int size() {
    return size + sizeAside;
  }

  boolean isEmpty() {
    return queue.isEmpty();
  }

  boolean isOverfull() {
    return size > target;
  }

  /** {@code fullCount} is how many handles a full cache has, at their present average weight. */
  void bound(double fullCount) {
    recent = Math.max(recent, Math.min(MAX_RECENT_ARRIVALS, arrivals + arrivalsInLastTick));
    least = Math.min(Math.max(MIN_SIZE, recent), fullCount / 10);
    target = Math.max(least, Math.min(target, fullCount / 2));
  }

  /** Hears that this many evicted objects had better have stayed. */
  void cameBack(int count) {
    target += count;
  }

  void evicted(int count) {
    target = Math.max(least, target - 0.5 * count);
  }

  void arrive(Handle handle) {
    arrivals++;
    add(handle);
  }

  void add(Handle handle) {
    handle.standing = Standing.ON_PROBATION;
    queue.add(handle);
    size += Bundles.sizeOf(handle);
  }

  Handle remove() {
    Handle handle = queue.remove();
    size -= Bundles.sizeOf(handle);
    return handle;
  }

  void setAside(Handle handle) {
    handle.standing = Standing.ASIDE;
    aside.add(handle);
    sizeAside += Bundles.sizeOf(handle);
  }

  void addUnasked(Handle handle) {
    handle.standing = Standing.UNASKED;
    unasked.add(handle);
  }

  /** Makes the unasked copies the members of one that was asked for. Returns how many it did. */
  int bundleUnder(Handle root) {
    boolean hasEntry = root.standing == Standing.ON_PROBATION || root.standing == Standing.ASIDE;
    if (unasked.isEmpty() || !hasEntry || root.members != null) {
      return 0;
    }
    Handle[] members = new Handle[unasked.size()];
    for (int i = 0; i < members.length; i++) {
      members[i] = unasked.get(i);
      members[i].standing = Standing.MEMBER;
    }
    unasked.clear();
    root.members = members;
    root.isSpared = false;
    resize(root, members.length);
    // What comes with a grant is used at once, so it needs no room to wait in.
    arrivals += root.lock == null ? members.length : 0;
    return members.length;
  }

  /** Passes on the unasked copies that no bundle has taken. */
  void releaseUnasked(Consumer<Handle> to) {
    if (!unasked.isEmpty()) {
      unasked.forEach(to);
      unasked.clear();
    }
  }

  /** Hears that a handle which is still here has gained or lost members. */
  void resize(Handle root, int gained) {
    if (root.standing == Standing.ASIDE) {
      sizeAside += gained;
    } else {
      size += gained;
    }
  }

  void tick() {
    arrivalsInLastTick = arrivals;
    arrivals = 0;
    recent *= 0.99;
    while (!aside.isEmpty()) {
      add(aside.remove());
    }
    sizeAside = 0;
  }

  void forEach(Consumer<Handle> action) {
    unasked.forEach(action);
    for (ArrayDeque<Handle> entries : List.of(queue, aside)) {
      for (Handle handle : entries) {
        action.accept(handle);
        if (handle.members != null) {
          List.of(handle.members).forEach(action);
        }
      }
    }
  }
}
