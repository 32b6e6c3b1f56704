package io.oneheap.runtime.collections.values;

import static java.util.Objects.requireNonNull;

import io.oneheap.runtime.arrays.ArrayCalls;
import io.oneheap.runtime.jvm.PrivateFields;
import io.oneheap.runtime.sharing.Identities;
import io.oneheap.runtime.spi.ArrayView;
import java.lang.invoke.VarHandle;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A result of {@link Arrays#asList}: a value that refers to its array, which holds the state. */
public final class ArrayAsList implements CollectionValue {
  public static final ArrayAsList KIND = new ArrayAsList();

  private static final Class<?> JDK_CLASS = Arrays.asList().getClass();
  private static final VarHandle ARRAY = PrivateFields.find(JDK_CLASS, "a");

  private ArrayAsList() {}

  /** Returns the array whose real elements a call on this list would write, or null if none. */
  public static @Nullable Object unsharedArrayOf(@Nullable Object list) {
    Object array = list != null && list.getClass() == JDK_CLASS ? (Object) ARRAY.get(list) : null;
    return Identities.findArray(array) == null ? array : null;
  }

  @Override
  public boolean covers(Class<?> type) {
    return type == JDK_CLASS || ArrayView.class.isAssignableFrom(type);
  }

  @Override
  public String name() {
    return "java.util.Arrays.asList";
  }

  @Override
  public @Nullable Object[] parts(Object list) {
    return new Object[] {
      list instanceof ArrayView view ? view.oneheapArray() : (Object) ARRAY.get(list)
    };
  }

  @Override
  public Object make(@Nullable Object[] parts) {
    return ArrayCalls.viewOf((Object[]) requireNonNull(parts[0]));
  }
}
