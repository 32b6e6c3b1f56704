package io.oneheap.runtime.arrays;

import io.oneheap.node.object.Slots;
import io.oneheap.runtime.sharing.Elements;
import io.oneheap.runtime.sharing.Shared;
import java.lang.reflect.Array;
import java.util.AbstractList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.Objects;
import java.util.RandomAccess;
import org.jspecify.annotations.Nullable;

/**
 * What woven code calls in place of {@link Arrays#binarySearch}. In a shared array it reads only
 * the elements that it compares, all from one version. Not for programs.
 */
public final class ArraySearches {
  private ArraySearches() {}

  public static int binarySearch(byte[] array, byte key) {
    return binarySearch(array, 0, array.length, key);
  }

  public static int binarySearch(byte[] array, int from, int to, byte key) {
    return isShared(array)
        ? search(array, from, to, key, null)
        : Arrays.binarySearch(array, from, to, key);
  }

  public static int binarySearch(char[] array, char key) {
    return binarySearch(array, 0, array.length, key);
  }

  public static int binarySearch(char[] array, int from, int to, char key) {
    return isShared(array)
        ? search(array, from, to, key, null)
        : Arrays.binarySearch(array, from, to, key);
  }

  public static int binarySearch(short[] array, short key) {
    return binarySearch(array, 0, array.length, key);
  }

  public static int binarySearch(short[] array, int from, int to, short key) {
    return isShared(array)
        ? search(array, from, to, key, null)
        : Arrays.binarySearch(array, from, to, key);
  }

  public static int binarySearch(int[] array, int key) {
    return binarySearch(array, 0, array.length, key);
  }

  public static int binarySearch(int[] array, int from, int to, int key) {
    return isShared(array)
        ? search(array, from, to, key, null)
        : Arrays.binarySearch(array, from, to, key);
  }

  public static int binarySearch(long[] array, long key) {
    return binarySearch(array, 0, array.length, key);
  }

  public static int binarySearch(long[] array, int from, int to, long key) {
    return isShared(array)
        ? search(array, from, to, key, null)
        : Arrays.binarySearch(array, from, to, key);
  }

  public static int binarySearch(float[] array, float key) {
    return binarySearch(array, 0, array.length, key);
  }

  public static int binarySearch(float[] array, int from, int to, float key) {
    return isShared(array)
        ? search(array, from, to, key, null)
        : Arrays.binarySearch(array, from, to, key);
  }

  public static int binarySearch(double[] array, double key) {
    return binarySearch(array, 0, array.length, key);
  }

  public static int binarySearch(double[] array, int from, int to, double key) {
    return isShared(array)
        ? search(array, from, to, key, null)
        : Arrays.binarySearch(array, from, to, key);
  }

  public static int binarySearch(@Nullable Object[] array, Object key) {
    return binarySearch(array, 0, array.length, key, null);
  }

  public static int binarySearch(@Nullable Object[] array, int from, int to, Object key) {
    return binarySearch(array, from, to, key, null);
  }

  public static int binarySearch(
      @Nullable Object[] array, Object key, @Nullable Comparator<Object> order) {
    return binarySearch(array, 0, array.length, key, order);
  }

  public static int binarySearch(
      @Nullable Object[] array, int from, int to, Object key, @Nullable Comparator<Object> order) {
    return isShared(array)
        ? search(array, from, to, key, order)
        : Arrays.binarySearch(array, from, to, key, order);
  }

  private static boolean isShared(Object array) {
    return ArrayCalls.handleOf(array) != null;
  }

  /** The JDK probes a list in the same order as an array, and orders boxes as it does numbers. */
  private static int search(
      Object array, int from, int to, Object key, @Nullable Comparator<Object> order) {
    if (from > to) {
      throw new IllegalArgumentException("fromIndex(" + from + ") > toIndex(" + to + ")");
    } else if (from < 0 || to > Array.getLength(array)) {
      throw new ArrayIndexOutOfBoundsException(from < 0 ? from : to);
    }
    int found = Collections.binarySearch(new Range(array, from, to), key, order);
    return found >= 0 ? found + from : found - from;
  }

  private static final class Range extends AbstractList<Object> implements RandomAccess {
    private final Object array;
    private final Slots version;
    private final int from;
    private final int to;

    Range(Object array, int from, int to) {
      this.array = array;
      this.version = Shared.read(Objects.requireNonNull(ArrayCalls.handleOf(array)));
      this.from = from;
      this.to = to;
    }

    @Override
    public Object get(int index) {
      return Array.get(Elements.copy(array, version, from + index, 1), 0);
    }

    @Override
    public int size() {
      return to - from;
    }
  }
}
