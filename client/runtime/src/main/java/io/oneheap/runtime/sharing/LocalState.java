package io.oneheap.runtime.sharing;

import io.oneheap.UnshareableException;
import io.oneheap.runtime.jvm.JdkInternals;
import io.oneheap.runtime.spi.KindWithFields;
import io.oneheap.runtime.types.Kinds;
import java.lang.ref.WeakReference;
import java.lang.reflect.Field;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What an instance's local fields held when {@link KeptInstances} released it. */
final class LocalState {
  static final LocalState NONE = new LocalState(List.of());

  private final List<Value> values;

  /** An object is held weakly: it may lead back to the instance, which would never be freed. */
  private static final class Value extends WeakReference<Object> {
    final Field field;

    @SuppressWarnings("unused")
    private final @Nullable Object numberOrString;

    Value(Map.Entry<Field, Object> held) {
      super(held.getValue());
      field = held.getKey();
      numberOrString = Shared.isSlotValue(held.getValue()) ? held.getValue() : null;
    }
  }

  private LocalState(List<Value> values) {
    this.values = values;
  }

  static LocalState of(Object instance) {
    return Kinds.of(instance.getClass()) instanceof KindWithFields kind
        ? new LocalState(kind.localState(instance).entrySet().stream().map(Value::new).toList())
        : NONE;
  }

  void copyTo(Object shell) {
    for (Value each : values) {
      Object value = each.get();
      if (value == null) {
        throw lost(shell, "has freed what its local field " + each.field.getName() + " held");
      }
      JdkInternals.set(shell, each.field, value);
    }
  }

  static UnshareableException lost(Object shell, String loss) {
    return new UnshareableException(
        ("This node cannot use this %s again until it restarts. For a while no root reached it, so"
                + " the JVM %s. Keep such an object linked from a root, or keep a reference to it.")
            .formatted(shell.getClass().getTypeName(), loss));
  }
}
