package io.oneheap.runtime.collections.values;

import static java.util.Objects.requireNonNull;

import io.oneheap.runtime.arrays.ArrayCalls;
import io.oneheap.runtime.jvm.PrivateFields;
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

  /** Follows a call that may have written to a list's array while another thread shared it. */
  public static void written(Object list) {
    if (list.getClass() == JDK_CLASS) {
      ArrayCalls.written((Object) ARRAY.get(list));
    }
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
