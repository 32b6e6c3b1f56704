package io.oneheap.node.engine.delegation;

import io.oneheap.node.engine.cache.Cache;
import io.oneheap.node.object.Creation;
import io.oneheap.node.object.Handle;
import io.oneheap.protocol.Answers;
import io.oneheap.protocol.Composite;
import io.oneheap.protocol.Input;
import io.oneheap.protocol.Output;
import io.oneheap.protocol.Values;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A call's arguments or its answer, as slot values and as bytes. See {@link Answers}. */
final class Parcels {
  static final @Nullable Object[] DECLINED = {};

  private Parcels() {}

  /** Adds values to a parcel, and returns whether they fit. */
  static boolean write(Output out, @Nullable Object[] values) {
    return out.writeWithin(
        Answers.PARCEL_BYTES,
        () -> {
          for (Object value : values) {
            Values.write(out, value);
          }
        });
  }

  /** Each reference becomes a handle at once, so that the node reports it from here on. */
  static @Nullable Object[] read(Input parcel, Cache cache) {
    List<@Nullable Object> values = new ArrayList<>(4);
    while (parcel.hasRemaining()) {
      values.add(Values.read(parcel, cache.handles::refer));
    }
    return values.toArray();
  }

  /** Puts a delegated call's arguments behind the ids of its caller's write locks. */
  static @Nullable Object[] withLocks(@Nullable List<Long> locks, @Nullable Object[] arguments) {
    @Nullable Object[] values = new Object[arguments.length + 1];
    values[0] = locks == null ? null : new Composite(0, locks.toArray());
    System.arraycopy(arguments, 0, values, 1, arguments.length);
    return values;
  }

  /** Consumes the start of such a parcel. */
  static @Nullable List<Long> readLocks(Input parcel, Cache cache) {
    Composite locks = (Composite) Values.read(parcel, cache.handles::refer);
    return locks == null ? null : locks.parts().stream().map(Long.class::cast).toList();
  }

  static void forEachHandle(@Nullable Object[] values, Consumer<Handle> action) {
    for (Object value : values) {
      forEachHandleIn(value, action);
    }
  }

  static void forEachHandleIn(@Nullable Object value, Consumer<Handle> action) {
    if (value instanceof Handle handle) {
      action.accept(handle);
    } else if (value instanceof Composite composite) {
      composite.parts().forEach(part -> forEachHandleIn(part, action));
    }
  }

  static boolean anyHandle(@Nullable Object[] values, Predicate<Handle> test) {
    boolean[] found = {false};
    forEachHandle(values, handle -> found[0] |= test.test(handle));
    return found[0];
  }

  /** Returns those objects among the values that the stripe may not have yet. */
  static List<Handle> unsavedIn(@Nullable Object[] values) {
    List<Handle> unsaved = new ArrayList<>(0);
    forEachHandle(values, unsaved::add);
    unsaved.removeIf(handle -> handle.creation == Creation.SAVED);
    return unsaved;
  }
}
