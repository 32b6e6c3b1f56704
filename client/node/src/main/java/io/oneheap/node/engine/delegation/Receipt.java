package io.oneheap.node.engine.delegation;

import static java.util.Objects.requireNonNull;

import io.oneheap.node.object.Edit;
import io.oneheap.node.object.Handle;
import io.oneheap.node.section.LineOrder;
import io.oneheap.node.section.ShippedReads;
import io.oneheap.protocol.Composite;
import io.oneheap.protocol.Ids;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * What the holder tells a call's node, as the first value of the answer. A shipped call that is
 * sent back has its cause there instead.
 *
 * <p>Its parts are the types of the objects that the body had to wait for, each an {@code Integer}.
 * Then comes each stripe that the call wrote to, as a {@code Byte}, apart from its lock's. Then
 * comes each object that the call wrote, as a {@code Long} and its slots. The last part, if the
 * call reports its reads, has the id and the stamp of each, and the {@link ShippedReads#bitOf bits}
 * of the slots that later calls of the run have written. From level 2 on, a section that prints has
 * the ids of its {@link LineOrder} ahead of that part, which is then always there.
 */
final class Receipt {
  /** Hears of one slot that a call wrote, or of {@link Edit#ANY_SLOT}. */
  interface Writes {
    void wrote(long id, int slot);
  }

  /** Hears of one object that a call read. */
  interface Reads {
    void read(long id, long stamp, long overtaken);
  }

  private static final int READ_ONLY = 0;
  private static final int SAVED = 1;
  private static final Composite[] BARE = {new Composite(READ_ONLY), new Composite(SAVED)};

  // The types of the parts that name inner locks.
  private static final int BARRED_LOCKS = 1;
  private static final int PASSED_LOCKS = 2;

  /** Beyond this, an object counts as written whole. */
  private static final int MAX_SLOTS = 32;

  private final Composite value;

  Receipt(Composite value) {
    this.value = value;
  }

  /**
   * @param written the slots of each object, or none if the caller has no section that could go on
   * @param later what the run has written since. The caller is not told that it wrote those slots.
   */
  static Composite of(
      boolean saved,
      List<Handle> fetched,
      LineOrder ordering,
      long otherStripes,
      Long2ObjectMap<int[]> written,
      Long2LongMap reads,
      LaterWrites later) {
    int kind = saved ? SAVED : READ_ONLY;
    if (fetched.isEmpty()
        && ordering.isEmpty()
        && otherStripes == 0
        && written.isEmpty()
        && reads.isEmpty()) {
      return BARE[kind];
    }
    List<Object> parts = new ArrayList<>();
    for (Handle handle : fetched) {
      if (!Ids.isBucket(handle.id()) && !parts.contains(handle.type())) {
        parts.add(handle.type());
      }
    }
    for (long left = otherStripes; left != 0; left &= left - 1) {
      parts.add((byte) Long.numberOfTrailingZeros(left));
    }
    written.forEach(
        (id, slots) -> {
          parts.add(id);
          addLasting(parts, id, slots, later);
        });
    addLocks(parts, BARRED_LOCKS, ordering.barred());
    addLocks(parts, PASSED_LOCKS, ordering.passed());
    if (!reads.isEmpty() || !ordering.isEmpty()) {
      List<Long> triples = new ArrayList<>(3 * reads.size());
      reads.forEach((id, stamp) -> Collections.addAll(triples, id, stamp, later.bitsOf(id)));
      parts.add(new Composite(0, triples.toArray()));
    }
    return new Composite(kind, parts.toArray());
  }

  private static void addLocks(List<Object> parts, int type, List<Handle> locks) {
    if (!locks.isEmpty()) {
      parts.add(new Composite(type, locks.stream().map(Handle::id).toArray()));
    }
  }

  private static void addLasting(List<Object> parts, long id, int[] slots, LaterWrites later) {
    boolean allLast = true;
    for (int slot : slots) {
      if (later.has(id, slot)) {
        allLast = false;
      } else if (slots.length <= MAX_SLOTS) {
        parts.add(slot);
      }
    }
    if (allLast && slots.length > MAX_SLOTS) {
      parts.add(Edit.ANY_SLOT);
    }
  }

  /** Returns whether the body wrote, and so the caller's drafts are saved too. */
  boolean isSaved() {
    return value.type() == SAVED;
  }

  void forEachFetchedType(IntConsumer action) {
    List<@Nullable Object> parts = value.parts();
    for (int i = 0; i < parts.size() && parts.get(i) instanceof Integer type; i++) {
      action.accept(type);
    }
  }

  /** Returns the set of stripes that the call wrote to, apart from its lock's. */
  long otherStripes() {
    long stripes = 0;
    for (Object part : value.parts()) {
      stripes |= part instanceof Byte stripe ? 1L << stripe : 0;
    }
    return stripes;
  }

  LongSet writtenIds() {
    LongSet ids = new LongLinkedOpenHashSet(2);
    for (Object part : value.parts()) {
      if (part instanceof Long id) {
        ids.add((long) id);
      }
    }
    return ids;
  }

  void forEachWrite(Writes writes) {
    long id = 0;
    for (Object part : value.parts()) {
      if (part instanceof Long next) {
        id = next;
      } else if (part instanceof Integer slot && id != 0) {
        writes.wrote(id, slot);
      }
    }
  }

  /** Reports {@link LineOrder#barred}. */
  void forEachBarredLock(LongConsumer action) {
    forEachLock(BARRED_LOCKS, action);
  }

  /** Reports {@link LineOrder#passed}. */
  void forEachPassedLock(LongConsumer action) {
    forEachLock(PASSED_LOCKS, action);
  }

  private void forEachLock(int type, LongConsumer action) {
    for (Object part : value.parts()) {
      if (part instanceof Composite locks && locks.type() == type) {
        locks.parts().forEach(id -> action.accept((Long) requireNonNull(id)));
      }
    }
  }

  void forEachRead(Reads to) {
    List<@Nullable Object> parts = value.parts();
    if (!parts.isEmpty() && parts.get(parts.size() - 1) instanceof Composite reads) {
      for (Iterator<@Nullable Object> each = reads.parts().iterator(); each.hasNext(); ) {
        long id = (Long) requireNonNull(each.next());
        long stamp = (Long) requireNonNull(each.next());
        to.read(id, stamp, (Long) requireNonNull(each.next()));
      }
    }
  }
}
