package io.oneheap.stripe.moments;

import static io.oneheap.stripe.moments.KeptVersions.ENTRY_BYTES;

import io.oneheap.protocol.Input;
import io.oneheap.store.ObjectStore;
import io.oneheap.stripe.member.NodeStream;
import io.oneheap.stripe.moments.KeptVersions.Kept;
import io.oneheap.stripe.settings.Capacity;
import io.oneheap.stripe.settings.ServerSettings;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps what the open {@code heap.snapshot} bodies may read, and nothing else. The first batch to
 * change an object after one opens leaves its old version here, so an object costs the same however
 * often it changes. The version goes with the last snapshot that can read it. With none open this
 * costs nothing, and opening or closing one never walks the others.
 *
 * <p>With several stripes, a snapshot's stamp is known only once all have answered its node. Until
 * then every version is kept.
 *
 * <p>It lasts for one view. After that a snapshot has only the store's past, like any moment.
 */
public final class OpenSnapshots {
  /** Past this, or less in a small Java heap, the oldest snapshots are let go. */
  public static final long MAX_BYTES = 128 << 20;

  /** How many versions a request sweeps in its own turn. The others wait for a pass to end. */
  private static final int SWEPT_IN_TURN = 32;

  private static final Comparator<Kept> LATEST_FIRST =
      Comparator.comparingLong(Kept::sinceStamp).reversed();

  private record Snapshot(NodeStream stream, long moment) {}

  /** The snapshots with one stamp. If that is not fixed, it may turn out to be any later one. */
  private static final class Group {
    final long stamp;
    final boolean isFixed;
    final Set<Snapshot> members = new LinkedHashSet<>(2);

    /** The versions that no later snapshot can read. A sweep takes those that these cannot. */
    PriorityQueue<Kept> versions = new PriorityQueue<>(1, LATEST_FIRST);

    Group(long stamp, boolean isFixed) {
      this.stamp = stamp;
      this.isFixed = isFixed;
    }
  }

  final KeptVersions kept;
  final long maxBytes;
  private final ObjectStore store;
  private final boolean isOnlyStripe;
  private final Map<NodeStream, Map<Long, Group>> open = new HashMap<>();
  private final TreeMap<Long, Group> fixed = new TreeMap<>();
  private final TreeMap<Long, Group> unfixed = new TreeMap<>();

  /** The versions that a snapshot whose stamp is not fixed may need. They are in no group. */
  private final PriorityQueue<Kept> unplaced =
      new PriorityQueue<>(Comparator.comparingLong(Kept::untilStamp));

  /** Inherits from the oldest group, and can read nothing. */
  private final Group nobody = new Group(-1, true);

  /** The groups that have inherited versions since they were last swept. */
  private final Set<Group> unswept = new LinkedHashSet<>();

  private long unplacedBytes;
  private long count;

  public OpenSnapshots(ObjectStore store, ServerSettings settings, boolean isStriped) {
    this(store, Math.min(MAX_BYTES, Capacity.workingBytes(settings) / 4), isStriped);
  }

  OpenSnapshots(ObjectStore store, long maxBytes, boolean isStriped) {
    this.isOnlyStripe = !isStriped;
    this.maxBytes = maxBytes;
    this.store = store;
    this.kept = new KeptVersions(store);
  }

  /** No saved batch may have a later stamp than {@code through}. */
  public void open(NodeStream stream, long moment, long through) {
    close(stream, moment);
    join(new Snapshot(stream, moment), through, isOnlyStripe);
    makeRoom(0);
  }

  /** Gives a snapshot its stamp, if it is still open. */
  public void fix(NodeStream stream, long moment, long stamp) {
    Group before = openAt(stream).get(moment);
    if (before != null && !before.isFixed && before.stamp <= stamp) {
      Snapshot snapshot = new Snapshot(stream, moment);
      join(snapshot, stamp, true);
      leave(snapshot, before);
    }
  }

  public void close(NodeStream stream, long moment) {
    Map<Long, Group> own = open.get(stream);
    Group group = own == null ? null : own.remove(moment);
    if (group != null) {
      leave(new Snapshot(stream, moment), group);
    }
  }

  public void closeAll(NodeStream stream) {
    List.copyOf(openAt(stream).keySet()).forEach(moment -> close(stream, moment));
    open.remove(stream);
  }

  /** Returns whether a node has a snapshot open that may show what was replaced by this stamp. */
  public boolean hasOneBefore(@Nullable NodeStream stream, long stamp) {
    return stream != null && openAt(stream).values().stream().anyMatch(one -> one.stamp < stamp);
  }

  public void beforeBatch(Input changes, long stamp) {
    if (count == 0) {
      return;
    }
    LongList changed = new LongArrayList();
    ObjectStore.addChanged(changes, changed);
    for (long id : changed.toLongArray()) {
      long since = kept.keptUntil(id);
      if (mayBeRead(since, stamp)) {
        makeRoom(ENTRY_BYTES + store.bodyBytes(id));
        if (mayBeRead(since, stamp)) {
          place(kept.keep(id, since, stamp));
        }
      }
    }
  }

  /** Reports the body of each old version, since what it refers to is no garbage. */
  public void forEachBody(Consumer<Input> action) {
    kept.forEachBody(action);
  }

  long oldestStamp() {
    return Math.min(firstStamp(fixed), firstStamp(unfixed));
  }

  /** Returns whether a snapshot is open at a stamp. Its forks ask under numbers of their own. */
  boolean has(long stamp) {
    return fixed.containsKey(stamp);
  }

  private Map<Long, Group> openAt(NodeStream stream) {
    return open.getOrDefault(stream, Map.of());
  }

  private void join(Snapshot snapshot, long stamp, boolean isFixed) {
    Group group = (isFixed ? fixed : unfixed).computeIfAbsent(stamp, at -> new Group(at, isFixed));
    group.members.add(snapshot);
    open.computeIfAbsent(snapshot.stream, first -> new HashMap<>()).put(snapshot.moment, group);
    count++;
  }

  private void leave(Snapshot snapshot, Group group) {
    count--;
    group.members.remove(snapshot);
    if (group.members.isEmpty() && group.isFixed) {
      fixed.remove(group.stamp);
      handDown(group);
    } else if (group.members.isEmpty()) {
      unfixed.remove(group.stamp);
    }
    sweep(SWEPT_IN_TURN);
  }

  private void handDown(Group ended) {
    Group heir = Objects.requireNonNullElse(lastBefore(ended.stamp), nobody);
    PriorityQueue<Kept> left = ended.versions;
    // Only the shorter queue moves, so no version moves often.
    if (left.size() > heir.versions.size()) {
      left.addAll(heir.versions);
      heir.versions = left;
    } else {
      heir.versions.addAll(left);
    }
    unswept.remove(ended);
    unswept.add(heir);
  }

  /** Looks for versions that no open snapshot can read, and forgets up to so many. */
  void sweep(int most) {
    for (int left = most; left > 0 && hasSweeping(); left--) {
      if (unswept.isEmpty()) {
        unplacedBytes -= unplaced.element().bytes();
        place(unplaced.remove());
        continue;
      }
      Group group = unswept.iterator().next();
      if (!group.versions.isEmpty() && group.versions.element().sinceStamp() > group.stamp) {
        kept.forget(group.versions.remove());
      } else {
        unswept.remove(group);
      }
    }
  }

  private boolean hasSweeping() {
    return !unswept.isEmpty()
        || (!unplaced.isEmpty() && unplaced.element().untilStamp() <= firstStamp(unfixed));
  }

  private void place(Kept version) {
    Group reader = lastBefore(version.untilStamp());
    if (firstStamp(unfixed) < version.untilStamp()) {
      unplaced.add(version);
      unplacedBytes += version.bytes();
    } else if (reader != null && reader.stamp >= version.sinceStamp()) {
      reader.versions.add(version);
    } else {
      kept.forget(version);
    }
  }

  private boolean mayBeRead(long sinceStamp, long untilStamp) {
    Group reader = lastBefore(untilStamp);
    return (reader != null && reader.stamp >= sinceStamp)
        || Math.max(sinceStamp, firstStamp(unfixed)) < untilStamp;
  }

  private @Nullable Group lastBefore(long stamp) {
    Map.Entry<Long, Group> last = fixed.lowerEntry(stamp);
    return last == null ? null : last.getValue();
  }

  /** Lets the oldest snapshots go: of those that await their stamps, if they take the most room. */
  private void makeRoom(long comingBytes) {
    while (count > 0 && kept.bytes() + comingBytes + ENTRY_BYTES * count > maxBytes) {
      if (hasSweeping()) {
        sweep(1);
        continue;
      }
      boolean takesUnfixed = fixed.isEmpty() || unplacedBytes > kept.bytes() / 2;
      Snapshot oldest =
          (takesUnfixed ? unfixed : fixed).firstEntry().getValue().members.iterator().next();
      close(oldest.stream, oldest.moment);
    }
  }

  private static long firstStamp(NavigableMap<Long, Group> groups) {
    return groups.isEmpty() ? Long.MAX_VALUE : groups.firstKey();
  }
}
