package io.oneheap.runtime.types;

import io.oneheap.runtime.jvm.JdkInternals;
import io.oneheap.runtime.jvm.PrivateFields;
import java.lang.invoke.VarHandle;
import java.lang.reflect.Field;
import java.util.AbstractMap.SimpleEntry;
import java.util.AbstractMap.SimpleImmutableEntry;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The key and value of one of the JDK's two map entries, on which libraries build theirs. */
final class EntryState extends JdkState {
  private final List<Field> fields;
  private final List<VarHandle> handles;

  private EntryState(Class<?> type) {
    super(
        type,
        type == SimpleImmutableEntry.class,
        List.of(new Part(type, "key", Object.class), new Part(type, "value", Object.class)));
    fields = parts.stream().map(part -> PrivateFields.field(type, part.name())).toList();
    handles = parts.stream().map(part -> PrivateFields.find(type, part.name())).toList();
  }

  static @Nullable EntryState forClass(Class<?> type) {
    return type == SimpleEntry.class || type == SimpleImmutableEntry.class
        ? new EntryState(type)
        : null;
  }

  @Override
  public @Nullable Object[] read(Object instance) {
    return PrivateFields.read(handles, instance);
  }

  @Override
  public void fill(Object instance, @Nullable Object[] parts) {
    JdkInternals.set(instance, fields.get(0), parts[0]);
    JdkInternals.set(instance, fields.get(1), parts[1]);
  }

  @Override
  public List<Class<?>> classesToDivert() {
    return isFrozen ? List.of() : List.of(type);
  }
}
