package io.oneheap.node.engine.cache;

import io.oneheap.node.engine.link.Membership;
import io.oneheap.node.engine.link.Memberships;
import io.oneheap.node.object.Handle;
import io.oneheap.node.object.Slots;
import io.oneheap.node.section.SectionChecks;
import io.oneheap.node.section.Strand;
import io.oneheap.protocol.Ids;
import io.oneheap.protocol.message.WatchMessages;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Hears of saved changes to the objects that the program watches. The stripes tell of every change,
 * this node's own too, so nothing here rests on the cache. A node asks again at its next tick,
 * which bounds what a busy object costs.
 */
public final class Watches {
  /** The node's threads wait meanwhile, so the rest are left to later ticks. */
  private static final int QUESTIONS_PER_TICK = 4096;

  /** Watches some objects, and gathers those that have changed. */
  public static final class Watcher {
    /** For whoever takes this from {@link #nextDue}. */
    public final Runnable whenDue;

    private Set<Handle> changed = Set.of();

    /** A stamp that is at least that of each of those changes. */
    private long floor;

    public Watcher(Runnable whenDue) {
      this.whenDue = whenDue;
    }
  }

  /** An object, or a map's entries, that some watcher has. */
  private static final class Target {
    final Handle handle;
    final List<Watcher> watchers = new ArrayList<>(1);

    /** The last change that they know of, or {@link WatchMessages#ENTRIES}. */
    long stamp;

    /** The set of stripes to ask again. */
    long toAsk;

    /** The set of stripes whose first answer will show that they watch the map. */
    long unconfirmed;

    Target(Handle handle, long stamp) {
      this.handle = handle;
      this.stamp = stamp;
    }

    boolean isMap() {
      return stamp == WatchMessages.ENTRIES;
    }
  }

  private final Memberships memberships;
  private final SectionChecks checks;
  private final Long2ObjectMap<Target> targets = new Long2ObjectOpenHashMap<>();
  private final ArrayDeque<Target> unasked = new ArrayDeque<>();
  private final List<Watcher> due = new ArrayList<>();
  private final Set<Strand> waiting = new LinkedHashSet<>();

  /** By partition, as of the last tick at which anything was watched. */
  private final Membership[] owners = new Membership[Ids.PARTITIONS];

  public Watches(Memberships memberships, SectionChecks checks) {
    this.memberships = memberships;
    this.checks = checks;
  }

  /**
   * Watches an object that has just been read, if it is not watched already. Returns the version
   * whose successors the watcher will hear of. Its references are right, and its numbers may be
   * old.
   */
  public Slots watch(Watcher watcher, Handle object, Slots read) {
    Slots copy = object.shape();
    long stamp = copy == null ? 0 : object.stamp;
    if (join(watcher, object, stamp).stamp > stamp && !object.hasGoodCopy()) {
      tell(watcher, object, memberships.of(object.id()));
    }
    return copy == null ? read : copy;
  }

  /** Watches a concurrent map's entries. It completes once every stripe does. */
  public boolean watchEntries(Strand strand, Watcher watcher, Handle map) {
    long unconfirmed = join(watcher, map, WatchMessages.ENTRIES).unconfirmed;
    if (unconfirmed != 0) {
      waiting.add(strand);
    }
    return checks.finish(strand, checks.mayGoOn(strand, unconfirmed) && unconfirmed == 0);
  }

  private Target join(Watcher watcher, Handle handle, long stamp) {
    Target target = targets.get(handle.id());
    if (target == null) {
      if (targets.isEmpty()) {
        noticeNewOwners();
      }
      target = new Target(handle, stamp);
      targets.put(handle.id(), target);
      target.toAsk = stripesOf(target);
      target.unconfirmed = target.isMap() ? target.toAsk : 0;
      ask(target);
    }
    if (!target.watchers.contains(watcher)) {
      target.watchers.add(watcher);
    }
    return target;
  }

  public void unwatch(Watcher watcher, Handle handle) {
    Target target = targets.get(handle.id());
    if (target != null && target.watchers.remove(watcher) && target.watchers.isEmpty()) {
      targets.remove(handle.id());
      target.toAsk = 0;
      for (Membership member : memberships.all()) {
        if ((stripesOf(target) & member.bit()) != 0) {
          member.link.send(stripe -> stripe.unwatch(handle.id()));
        }
      }
    }
  }

  /** Returns the watchers that have something new for {@link #takeChanged}, or null to wait. */
  public @Nullable List<Watcher> nextDue(Strand strand) {
    if (due.isEmpty()) {
      waiting.add(strand);
      return null;
    }
    List<Watcher> taken = List.copyOf(due);
    due.clear();
    return taken;
  }

  /** Returns the objects that have changed. The strand's later reads show those changes. */
  public Set<Handle> takeChanged(Strand strand, Watcher watcher) {
    Set<Handle> changed = watcher.changed;
    watcher.changed = Set.of();
    strand.readView().raiseFloor(watcher.floor);
    return changed;
  }

  public void onChanged(Membership from, long id, long stamp) {
    Target target = targets.get(id);
    if (target == null) {
      return;
    }
    askLater(target, from.bit());
    if ((target.unconfirmed & from.bit()) != 0) {
      target.unconfirmed &= ~from.bit();
      wakeWaiting();
    } else if (stamp > target.stamp) {
      target.stamp = target.isMap() ? target.stamp : stamp;
      target.watchers.forEach(watcher -> tell(watcher, target.handle, from));
    }
  }

  /** Its buckets' new owners are asked again, and tell of any change meanwhile. */
  public void onRemoved(Membership stripe) {
    targets.values().forEach(target -> target.unconfirmed &= ~stripe.bit());
    wakeWaiting();
  }

  /** A stripe keeps a watch only for as long as the connection. */
  public void onWelcome(Membership from) {
    targets.values().forEach(target -> askLater(target, from.bit()));
  }

  public void tick() {
    if (!targets.isEmpty() && noticeNewOwners()) {
      targets.values().forEach(target -> askLater(target, memberships.everyStripe()));
    }
    for (int left = QUESTIONS_PER_TICK; left > 0 && !unasked.isEmpty(); left--) {
      ask(unasked.remove());
    }
  }

  /** Returns whether any partition has moved to another stripe. */
  private boolean noticeNewOwners() {
    boolean hasMoved = false;
    for (int partition = 0; partition < owners.length; partition++) {
      Membership owner = memberships.of(Ids.of(Ids.WELL_KNOWN_SERIALS, partition));
      if (owners[partition] != owner) {
        owners[partition] = owner;
        hasMoved = true;
      }
    }
    return hasMoved;
  }

  private void tell(Watcher watcher, Handle changed, Membership stripe) {
    if (watcher.changed.isEmpty()) {
      watcher.changed = new LinkedHashSet<>();
      due.add(watcher);
      wakeWaiting();
    }
    watcher.changed.add(changed);
    watcher.floor = Math.max(watcher.floor, stripe.timeline.through());
  }

  private void wakeWaiting() {
    waiting.forEach(Strand::wake);
    waiting.clear();
  }

  private long stripesOf(Target target) {
    return target.isMap() ? memberships.everyStripe() : memberships.of(target.handle.id()).bit();
  }

  private void askLater(Target target, long stripes) {
    long added = stripes & stripesOf(target);
    if (target.toAsk == 0 && added != 0) {
      unasked.add(target);
    }
    target.toAsk |= added;
  }

  private void ask(Target target) {
    for (Membership member : memberships.all()) {
      if ((target.toAsk & member.bit()) != 0) {
        member.link.send(stripe -> stripe.watch(target.handle.id(), target.stamp));
      }
    }
    target.toAsk = 0;
  }
}
