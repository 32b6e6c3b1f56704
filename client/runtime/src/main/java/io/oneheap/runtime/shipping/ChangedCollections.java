package io.oneheap.runtime.shipping;

import static java.util.Objects.requireNonNull;

import io.oneheap.node.object.Creation;
import io.oneheap.node.object.Handle;
import io.oneheap.runtime.sharing.Shared;
import io.oneheap.runtime.spi.ExecutorThread;
import io.oneheap.runtime.spi.Iterated;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The collections that another node has changed for a call. An iterator shows only its own thread's
 * changes, so the caller must count these as its own.
 */
final class ChangedCollections {
  private final Map<Long, Boolean> resizedById = new HashMap<>();

  void add(Handle collection, boolean resized) {
    // The caller of a shipped section has no iterator on a new one.
    if (collection.creation != Creation.PRIVATE || ExecutorThread.speculating() != null) {
      resizedById.merge(collection.id(), resized, Boolean::logicalOr);
    }
  }

  /** Returns the answer, followed by each id with its flag, and by their number. */
  @Nullable Object[] appendTo(@Nullable Object[] answer, Parcel parcel) throws Parcel.CannotSend {
    List<@Nullable Object> values = new ArrayList<>(Arrays.asList(answer));
    for (Map.Entry<Long, Boolean> change : resizedById.entrySet()) {
      values.add(parcel.plain(change.getKey()));
      values.add(parcel.plain(change.getValue()));
    }
    values.add(parcel.plain(resizedById.size()));
    return values.toArray();
  }

  /** Notes the appended changes as the current thread's, and returns the answer alone. */
  static @Nullable Object[] takeFrom(@Nullable Object[] values) {
    int last = values.length - 1;
    int first = last - 2 * (Integer) requireNonNull(values[last]);
    for (int i = first; i < last; i += 2) {
      noteAsOwn((Long) requireNonNull(values[i]), (Boolean) requireNonNull(values[i + 1]));
    }
    return Arrays.copyOf(values, first);
  }

  /** Notes these changes as the current thread's. */
  void noteAsOwn() {
    resizedById.forEach(ChangedCollections::noteAsOwn);
  }

  private static void noteAsOwn(long id, boolean resized) {
    if (Shared.node().handle(id).instance() instanceof Iterated iterated) {
      iterated.oneheapChanged(resized);
    }
  }

  void clear() {
    resizedById.clear();
  }

  boolean has(Handle collection) {
    return resizedById.containsKey(collection.id());
  }
}
