package io.oneheap.node.engine.cache;

import io.oneheap.node.object.Handle;
import it.unimi.dsi.fastutil.ints.IntArrayFIFOQueue;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Holds evicted handles weakly, many to one weak reference. A reference for each would be one more
 * object for the JVM's collector to move, and most of these handles are dead already.
 *
 * <p>The reference is to an array of the members, and each member refers to that array. So a group
 * is collected only if all its members are. After one collection every group is broken up, so that
 * a live handle keeps no others.
 */
final class HandleGroups {
  /** Larger groups need fewer references, but more of them have a live member. */
  static final int SIZE = 64;

  /** Hears of each member of a group that is broken up. It may have left the group long since. */
  interface Members {
    void release(int membership, int place);
  }

  /** These are reused, so that a group adds only its reference to a collection's work. */
  private static final class Group {
    final long[] ids = new long[SIZE];
    final int[] places = new int[SIZE];
    int count;
  }

  private final List<Group> groups = new ArrayList<>();

  /** By group. They are apart from the groups, so that the collector finds them side by side. */
  private final List<WeakReference<@Nullable Handle[]>> references = new ArrayList<>();

  // Numbers of groups. The last in use takes new members.
  private final IntArrayFIFOQueue inUse = new IntArrayFIFOQueue();
  private final IntArrayFIFOQueue spare = new IntArrayFIFOQueue();

  /** How many of the oldest groups in use have been through a collection. */
  private int tested;

  private final LocalCollector collector;

  HandleGroups(LocalCollector collector) {
    this.collector = collector;
  }

  /** Returns the handle's membership, which is never 0. */
  int add(Handle handle) {
    Group last = inUse.size() > tested ? groups.get(inUse.lastInt()) : null;
    @Nullable Handle[] members =
        last == null || last.count == SIZE ? null : references.get(inUse.lastInt()).get();
    if (members == null) {
      members = open();
    }
    Group group = groups.get(inUse.lastInt());
    members[group.count] = handle;
    group.ids[group.count] = handle.id();
    group.places[group.count] = handle.place;
    handle.group = members;
    return membership(inUse.lastInt(), group.count++);
  }

  /** Returns a member, or null if its group has been collected. */
  @Nullable Handle get(int membership) {
    @Nullable Handle[] members = references.get(numberOf(membership)).get();
    return members == null ? null : members[membership % SIZE];
  }

  boolean isAlive(int membership) {
    return !references.get(numberOf(membership)).refersTo(null);
  }

  long idOf(int membership) {
    return groups.get(numberOf(membership)).ids[membership % SIZE];
  }

  static void remove(int membership, Handle member) {
    if (member.group != null) {
      member.group[membership % SIZE] = null;
      member.group = null;
    }
  }

  void noticeCollection() {
    if (collector.hasRun()) {
      tested = inUse.size();
    }
  }

  /** Breaks up the oldest group, if it has been through a collection. */
  void breakUpOldest(Members members) {
    if (tested == 0) {
      return;
    }
    int number = inUse.firstInt();
    Group group = groups.get(number);
    for (int i = 0; i < group.count; i++) {
      members.release(membership(number, i), group.places[i]);
    }
    tested--;
    spare.enqueue(inUse.dequeueInt());
  }

  private @Nullable Handle[] open() {
    noticeCollection();
    if (spare.isEmpty()) {
      groups.add(new Group());
      references.add(new WeakReference<>(null));
      spare.enqueue(groups.size() - 1);
    }
    @Nullable Handle[] members = new Handle[SIZE];
    groups.get(spare.firstInt()).count = 0;
    references.set(spare.firstInt(), collector.watchGroup(members));
    inUse.enqueue(spare.dequeueInt());
    return members;
  }

  private static int membership(int number, int index) {
    return (number + 1) * SIZE + index;
  }

  private static int numberOf(int membership) {
    return membership / SIZE - 1;
  }
}
