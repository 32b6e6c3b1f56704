package io.oneheap.runtime;

import io.oneheap.UnshareableException;
import io.oneheap.node.Handle;
import io.oneheap.node.Slots;
import io.oneheap.node.Strand;
import io.oneheap.protocol.Ids;
import java.lang.reflect.Array;
import java.util.AbstractList;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Collections;
import java.util.Deque;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.RandomAccess;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * What woven code calls where an array leaves it. Not for programs.
 *
 * <p>Unwoven code sees only an array's real elements, which are not a shared array's contents. A
 * callee that is known to let go of the array is <i>lent</i> a copy, and its changes are written
 * back. Code that takes it as an {@code Object}, or from a getter, is <i>shown</i> the contents in
 * the real elements. Any other call is refused.
 */
public final class ArrayCalls {
  /** Showing an array up to this long costs less than finding out who the caller is. */
  private static final int SHORT_LENGTH = 1024;

  private static final StackWalker STACK =
      StackWalker.getInstance(StackWalker.Option.RETAIN_CLASS_REFERENCE);

  private record Loan(Object array, Handle handle, Object before, Object copy) {}

  private ArrayCalls() {}

  /** Returns a loan, or null if the array is not shared. */
  public static @Nullable Object lend(@Nullable Object array) {
    Handle handle = Shared.handleOf(array);
    if (array == null || handle == null) {
      return null;
    }
    int length = Array.getLength(array);
    Object before = copyOf(array, handle, 0, length);
    Object copy = newLike(array, length);
    System.arraycopy(before, 0, copy, 0, length);
    return new Loan(array, handle, before, copy);
  }

  public static @Nullable Object argument(@Nullable Object array, @Nullable Object loan) {
    return loan instanceof Loan lent ? lent.copy() : array;
  }

  /** Writes back what the callee changed. */
  public static void settle(@Nullable Object loan) {
    if (loan instanceof Loan lent) {
      Elements elements = Elements.of(lent.array());
      int[] changed =
          IntStream.range(0, Array.getLength(lent.array()))
              .filter(i -> !elements.isSame(lent.before(), lent.copy(), i))
              .toArray();
      write(lent.copy(), changed, lent.handle(), 0);
    }
  }

  /** Swaps a returned copy for its array, as after {@code list.toArray(array)}. */
  public static @Nullable Object result(@Nullable Object result, @Nullable Object loan) {
    return loan instanceof Loan lent && result == lent.copy() ? lent.array() : result;
  }

  public static void refuseIfShared(@Nullable Object array, String callee) {
    if (array != null && Shared.handleOf(array) != null) {
      throw new UnshareableException(
          ("Cannot pass a shared %s to %s, which may keep or change it where OneHeap cannot see."
                  + " Pass array.clone(), and copy any result back with System.arraycopy.")
              .formatted(array.getClass().getTypeName(), callee));
    }
  }

  /** Precedes the return of an array from a method that unwoven code could have called. */
  public static void returning(@Nullable Object array) {
    Identities.Entry entry = Identities.find(array);
    if (array == null || entry == null) {
      return;
    }
    if (Array.getLength(array) <= SHORT_LENGTH && !mayHoldArrays(array)) {
      showElements(array);
    } else if (!callerIsWoven()) {
      show(array);
    }
  }

  private static boolean callerIsWoven() {
    return STACK.walk(
        frames ->
            frames
                .dropWhile(frame -> frame.getDeclaringClass() == ArrayCalls.class)
                .skip(1)
                .limit(1)
                .allMatch(frame -> frame.getDeclaringClass().isAnnotationPresent(Woven.class)));
  }

  /** Shows an array, and all arrays nested in it. Any other value is left alone. */
  public static void show(@Nullable Object value) {
    showElements(value);
    if (value == null || !mayHoldArrays(value)) {
      return;
    }
    Set<Object> seen = Collections.newSetFromMap(new IdentityHashMap<>(2));
    Deque<Object> outers = new ArrayDeque<>(List.of(value));
    while (!outers.isEmpty()) {
      for (Object element : (Object[]) outers.remove()) {
        showElements(element);
        if (element != null && mayHoldArrays(element) && seen.add(element)) {
          outers.add(element);
        }
      }
    }
  }

  /** Brings a shared array's real elements up to the version that this thread reads. */
  public static void showElements(@Nullable Object array) {
    Identities.Entry entry = Identities.find(array);
    if (array == null || entry == null || !array.getClass().isArray()) {
      return;
    }
    Slots version = Shared.read(entry.handle());
    if (entry.shown != version) {
      Object copy = newLike(array, version.length());
      Elements.of(array).load(version, 0, version.length(), copy);
      synchronized (entry) {
        System.arraycopy(copy, 0, array, 0, version.length());
        entry.shown = version;
      }
    }
  }

  private static boolean mayHoldArrays(Object value) {
    return value instanceof Object[]
        && (value.getClass() == Object[].class || value.getClass().getComponentType().isArray());
  }

  public static void arraycopy(Object source, int from, Object target, int to, int count) {
    Handle sourceHandle = Shared.handleOf(source);
    Handle targetHandle = Shared.handleOf(target);
    if (sourceHandle == null && targetHandle == null) {
      System.arraycopy(source, from, target, to, count);
    } else {
      copyShared(source, sourceHandle, from, target, targetHandle, to, count);
    }
  }

  private static void copyShared(
      Object source,
      @Nullable Handle sourceHandle,
      int from,
      Object target,
      @Nullable Handle targetHandle,
      int to,
      int count) {
    System.arraycopy(source, from, target, to, 0); // The JVM checks the types and both starts.
    if (count < 0
        || count > Math.min(Array.getLength(source) - from, Array.getLength(target) - to)) {
      throw new ArrayIndexOutOfBoundsException("arraycopy: cannot copy " + count + " elements");
    }
    Object values = sourceHandle == null ? source : copyOf(source, sourceHandle, from, count);
    int start = sourceHandle == null ? from : 0;
    if (targetHandle == null) {
      System.arraycopy(values, start, target, to, count);
    } else {
      Object checked = newLike(target, count);
      System.arraycopy(values, start, checked, 0, count);
      write(checked, IntStream.range(0, count).toArray(), targetHandle, to);
    }
  }

  @SuppressWarnings("AvoidObjectArrays") // It stands in for Arrays.asList.
  public static List<@Nullable Object> asList(@Nullable Object[] array) {
    return Shared.handleOf(array) == null ? Arrays.asList(array) : new SharedArrayList(array);
  }

  private static Object copyOf(Object array, Handle handle, int from, int count) {
    Object copy = newLike(array, count);
    Elements.of(array).load(Shared.read(handle), from, count, copy);
    return copy;
  }

  private static Object newLike(Object array, int length) {
    return Array.newInstance(array.getClass().getComponentType(), length);
  }

  /** Writes some elements of a local array to the slots {@code offset} further on. */
  private static void write(Object local, int[] indexes, Handle handle, int offset) {
    if (indexes.length == 0) {
      return;
    }
    String label = ArrayKind.labelOf(local);
    Strand strand = Shared.writer(label);
    Elements elements = Elements.of(local);
    @Nullable Object[] values = new Object[indexes.length];
    if (local instanceof Object[] references) {
      Arrays.setAll(values, i -> references[indexes[i]]);
      values = Shared.encodeAll(values, Ids.partition(handle.id()), label);
    } else {
      Arrays.setAll(values, i -> elements.bits(local, indexes[i]));
    }
    for (int i = 0; i < indexes.length; i++) {
      Shared.node().set(strand, handle, offset + indexes[i], values[i]);
    }
  }

  private static final class SharedArrayList extends AbstractList<@Nullable Object>
      implements RandomAccess {
    private final @Nullable Object[] array;

    SharedArrayList(@Nullable Object[] array) {
      this.array = array;
    }

    @Override
    public int size() {
      return array.length;
    }

    @Override
    public @Nullable Object get(int index) {
      return ArrayAccess.load(array, index);
    }

    @Override
    public @Nullable Object set(int index, @Nullable Object value) {
      Object old = get(index);
      ArrayAccess.store(array, index, value);
      return old;
    }
  }
}
