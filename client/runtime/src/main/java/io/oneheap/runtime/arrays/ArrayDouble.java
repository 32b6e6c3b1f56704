package io.oneheap.runtime.arrays;

import static java.util.Objects.requireNonNullElse;

import io.oneheap.node.object.Handle;
import io.oneheap.node.object.Slots;
import io.oneheap.runtime.jvm.WeakIdentityMap;
import io.oneheap.runtime.sharing.Elements;
import java.lang.ref.WeakReference;
import java.lang.reflect.Array;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * An unshared array that stands in for a shared one in one stream's {@linkplain OwnCall calls}. It
 * serves later calls too, since a stream may keep the buffer that it has wrapped. Thread-safe.
 *
 * @param before what the elements held when they were last in step with the shared array
 */
record ArrayDouble(Object elements, Object before) {
  /** A double lasts only while a buffer or a call holds its elements. */
  private record Kept(WeakReference<Object> elements, Object before) {}

  /** By stream, and then by shared array. */
  private static final WeakIdentityMap<WeakIdentityMap<Kept>> KEPT =
      new WeakIdentityMap<>(gone -> {});

  static @Nullable ArrayDouble find(Object stream, Object array) {
    WeakIdentityMap<Kept> byArray = KEPT.get(stream);
    Kept kept = byArray == null ? null : byArray.get(array);
    Object elements = kept == null ? null : kept.elements.get();
    return kept == null || elements == null ? null : new ArrayDouble(elements, kept.before);
  }

  /** Makes the double, unless the stream has one. */
  static ArrayDouble of(Object stream, Object array, Handle handle) {
    ArrayDouble found = find(stream, array);
    if (found != null) {
      return found;
    }
    int length = Array.getLength(array);
    Object before = ArrayCalls.copyOf(array, handle, 0, length);
    Object elements = ArrayCalls.slice(before, 0, length);
    synchronized (KEPT) {
      found = find(stream, array);
      if (found != null) {
        return found;
      }
      WeakIdentityMap<Kept> first = new WeakIdentityMap<>(gone -> {});
      requireNonNullElse(KEPT.putIfAbsent(stream, first), first)
          .put(array, new Kept(new WeakReference<>(elements), before));
    }
    return new ArrayDouble(elements, before);
  }

  /** Copies a range from the shared array, but for changes that are yet to be written back. */
  ArrayDouble refresh(Slots version, int from, int to) {
    if (from < to) {
      Object now = Elements.copy(elements, version, from, to - from);
      Elements type = Elements.of(elements);
      synchronized (before) {
        Object old = ArrayCalls.slice(before, from, to - from);
        for (int i = from; i < to; i++) {
          // It stores only what is new, since a channel may be filling the elements.
          if (!type.isSame(old, now, i - from) && type.isSame(before, elements, i)) {
            System.arraycopy(now, i - from, elements, i, 1);
            System.arraycopy(now, i - from, before, i, 1);
          }
        }
      }
    }
    return this;
  }

  boolean hasChanges(int from, int to) {
    synchronized (before) {
      if (from < to && elements instanceof byte[] bytes) {
        return !Arrays.equals(bytes, from, to, (byte[]) before, from, to);
      }
      Elements type = Elements.of(elements);
      return IntStream.range(from, to).anyMatch(i -> !type.isSame(before, elements, i));
    }
  }

  /** Writes the changes in a range to the shared array. */
  void writeBack(Handle handle, int from, int to) {
    Object old;
    Object now;
    synchronized (before) {
      old = ArrayCalls.slice(before, from, to - from);
      now = ArrayCalls.slice(elements, from, to - from);
      System.arraycopy(now, 0, before, from, to - from);
    }
    ArrayCalls.writeChanges(old, now, handle, from);
  }
}
