package io.oneheap.node.delegation;

import static java.util.Objects.requireNonNull;

import io.oneheap.node.state.Edit;
import io.oneheap.node.state.Handle;
import io.oneheap.node.strand.Drafts;
import io.oneheap.protocol.Composite;
import io.oneheap.protocol.Ids;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * What the holder tells a call's node, as the first value of the answer. A shipped call that is
 * sent back has its cause there instead.
 *
 * <p>Its parts are the types of the objects that the body had to wait for, each an {@code Integer}.
 * Then comes each object that the call wrote, as a {@code Long} and its slots. The last part, if
 * the call reports its reads, has the id and the stamp of each.
 */
final class Receipt {
  /** Hears of one slot that a call wrote, or of {@link Edit#ANY_SLOT}. */
  interface Writes {
    void wrote(long id, int slot);
  }

  private static final int READ_ONLY = 0;
  private static final int SAVED = 1;
  private static final Composite[] BARE = {new Composite(READ_ONLY), new Composite(SAVED)};

  /** Beyond this, an object counts as written whole. */
  private static final int MAX_SLOTS = 32;

  private final Composite value;

  Receipt(Composite value) {
    this.value = value;
  }

  /** {@code written} is null if the caller has no section that could go on to write. */
  static Composite of(
      boolean saved, List<Handle> fetched, @Nullable Drafts written, Long2LongMap reads) {
    int kind = saved ? SAVED : READ_ONLY;
    if (fetched.isEmpty() && written == null && reads.isEmpty()) {
      return BARE[kind];
    }
    List<Object> parts = new ArrayList<>();
    for (Handle handle : fetched) {
      if (!Ids.isBucket(handle.id()) && !parts.contains(handle.type())) {
        parts.add(handle.type());
      }
    }
    if (written != null) {
      written.forEachUndoable(
          (handle, edit) -> {
            int[] slots = edit.undoableSlots();
            parts.add(handle.id());
            for (int slot : slots.length > MAX_SLOTS ? new int[] {Edit.ANY_SLOT} : slots) {
              parts.add(slot);
            }
          });
    }
    if (!reads.isEmpty()) {
      List<Long> pairs = new ArrayList<>(2 * reads.size());
      reads.forEach((id, stamp) -> Collections.addAll(pairs, id, stamp));
      parts.add(new Composite(0, pairs.toArray()));
    }
    return new Composite(kind, parts.toArray());
  }

  /** Returns whether the body wrote, and so the caller's drafts are saved too. */
  boolean isSaved() {
    return value.type() == SAVED;
  }

  void forEachFetchedType(IntConsumer action) {
    value.parts().stream()
        .takeWhile(Integer.class::isInstance)
        .forEach(type -> action.accept((Integer) type));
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

  void forEachRead(BiConsumer<Long, Long> idAndStamp) {
    List<@Nullable Object> parts = value.parts();
    if (!parts.isEmpty() && parts.get(parts.size() - 1) instanceof Composite reads) {
      for (Iterator<@Nullable Object> each = reads.parts().iterator(); each.hasNext(); ) {
        long id = (Long) requireNonNull(each.next());
        long stamp = (Long) requireNonNull(each.next());
        idAndStamp.accept(id, stamp);
      }
    }
  }
}
