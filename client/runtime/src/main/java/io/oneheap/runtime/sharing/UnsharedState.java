package io.oneheap.runtime.sharing;

import java.lang.reflect.Array;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Date;
import java.util.EnumSet;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** What the unshared objects in some {@link PlainData} held at one time. */
final class UnsharedState {
  /** A rendering may print little of what it could reach, and should not pay for the rest. */
  private static final int MAX_VALUES = 50_000;

  private final List<@Nullable Object> values = new ArrayList<>();
  private long valuesMet;

  private UnsharedState() {}

  /** Returns null if there is too much, or if some of it cannot be seen. */
  static @Nullable UnsharedState of(Object top) {
    UnsharedState state = new UnsharedState();
    return PlainData.walk(top, state::add) ? state : null;
  }

  boolean isStillThatOf(Object top) {
    UnsharedState now = of(top);
    return now != null
        && now.values.size() == values.size()
        && IntStream.range(0, values.size())
            .allMatch(i -> isSame(values.get(i), now.values.get(i)));
  }

  private static boolean isSame(@Nullable Object one, @Nullable Object other) {
    return one == other || (one != null && Shared.isSlotValue(one) && one.equals(other));
  }

  private boolean add(Object object, Collection<?> parts) {
    int count = object.getClass().isArray() ? Array.getLength(object) : parts.size();
    if (PlainData.isInHeap(object)) {
      return true;
    }
    valuesMet += count;
    if (valuesMet > MAX_VALUES || PlainData.isView(object)) {
      return false;
    } else if (object.getClass().isArray()) {
      IntStream.range(0, count).forEach(i -> values.add(Array.get(object, i)));
    } else if (object instanceof Date date) {
      values.add(date.toInstant().toEpochMilli());
    } else if (object instanceof EnumSet<?> constants) {
      addAll(constants);
    } else if (!PlainData.hasNoUnsharedState(object)) {
      addAll(parts);
    }
    return true;
  }

  private void addAll(Collection<?> parts) {
    values.add(parts.size());
    values.addAll(parts);
  }
}
