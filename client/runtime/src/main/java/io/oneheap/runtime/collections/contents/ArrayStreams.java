package io.oneheap.runtime.collections.contents;

import io.oneheap.node.object.Handle;
import io.oneheap.runtime.arrays.ArrayAccess;
import io.oneheap.runtime.sharing.Shared;
import java.lang.reflect.Array;
import java.util.Spliterator;
import java.util.stream.BaseStream;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.jspecify.annotations.Nullable;

/**
 * Streams over shared arrays. Like the JDK's, they load each element as they reach it, and so see
 * what their own stages write. Not for programs.
 */
public final class ArrayStreams {
  private static final int OF_ARRAYS =
      Spliterator.ORDERED | Spliterator.IMMUTABLE | Spliterator.SIZED | Spliterator.SUBSIZED;

  private ArrayStreams() {}

  /** Replaces the stream or the spliterator that the JDK has made, if its array is shared. */
  public static Object following(Object made, Object array, int from, int to) {
    Handle handle = Shared.handleOf(array);
    if (handle == null) {
      return made;
    }
    BaseStream<?, ?> stream = of(array, handle, from, Math.min(to, Array.getLength(array)));
    // Only a parallel stream's spliterator splits.
    return made instanceof Spliterator ? stream.parallel().spliterator() : stream;
  }

  static Stream<@Nullable Object> ofObjects(
      @Nullable Object[] array, Handle handle, int from, int to) {
    return indexes(from, to, () -> Shared.prefetch(Shared.read(handle), from, to))
        .map(i -> ArrayAccess.load(array, i));
  }

  private static BaseStream<?, ?> of(Object array, Handle handle, int from, int to) {
    if (array instanceof Object[] objects) {
      return ofObjects(objects, handle, from, to);
    }
    Stream<Integer> indexes = indexes(from, to, () -> {});
    if (array instanceof int[] ints) {
      return indexes.mapToInt(i -> ArrayAccess.load(ints, i));
    }
    return array instanceof long[] longs
        ? indexes.mapToLong(i -> ArrayAccess.load(longs, i))
        : indexes.mapToDouble(i -> ArrayAccess.load((double[]) array, i));
  }

  private static Stream<Integer> indexes(int from, int to, Runnable atStart) {
    return StreamSupport.stream(
        LateSpliterators.<Integer>of(
            () -> {
              atStart.run();
              return IntStream.range(from, to).spliterator();
            },
            OF_ARRAYS),
        false);
  }
}
