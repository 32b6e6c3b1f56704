package io.oneheap.runtime.fields;

import io.oneheap.protocol.Composite;
import io.oneheap.protocol.TypeTableFormat;
import io.oneheap.runtime.jvm.Installation;
import io.oneheap.runtime.jvm.Packages;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * Says what an empty slot means for each of a class's fields. If the type table has the field as
 * {@linkplain TypeTableFormat.Field#isAlwaysFilled always filled}, the object's maker lacked it,
 * and it has its {@link InitialValue}. Otherwise it is null or zero. Thread-safe. Not for programs.
 */
public final class AddedFields {
  private static final ClassValue<Map<Field, InitialValue>> IN_COPIES =
      new ClassValue<>() {
        @Override
        protected Map<Field, InitialValue> computeValue(Class<?> type) {
          return new ConcurrentHashMap<>();
        }
      };

  private final Class<?> type;
  private final Field[] fields;

  /** By field number, like the next. */
  private final boolean[] isAlwaysFilled;

  private final AtomicReferenceArray<@Nullable InitialValue> initialValues;
  private final @Nullable Composite storedNull;

  AddedFields(Class<?> type, Field[] fields, int[] slots, List<TypeTableFormat.Field> stored) {
    this.type = type;
    this.fields = fields;
    initialValues = new AtomicReferenceArray<>(fields.length);
    isAlwaysFilled = new boolean[slots.length];
    boolean storesNulls = false;
    for (int number = 0; number < fields.length; number++) {
      isAlwaysFilled[number] = stored.get(slots[number]).isAlwaysFilled();
      storesNulls |= isAlwaysFilled[number] && !fields[number].getType().isPrimitive();
    }
    storedNull = storesNulls ? StoredNull.slotValue() : null;
  }

  /**
   * Marks those of the wanted fields that are to be always filled, if the heap lacks them. Any
   * field may get an initializer later, and meet objects of a version that lacked it.
   */
  static List<TypeTableFormat.Field> mark(
      Class<?> type, Field[] fields, List<TypeTableFormat.Field> wanted) {
    if (Packages.isOwnStored(type)) {
      return wanted; // These test for what an earlier release left out.
    }
    List<TypeTableFormat.Field> marked = new ArrayList<>(wanted);
    for (int number = 0; number < fields.length; number++) {
      if (Modifier.isTransient(fields[number].getModifiers())) {
        continue; // An older object may have had it, with another value that was not stored.
      }
      TypeTableFormat.Field field = wanted.get(number);
      marked.set(number, new TypeTableFormat.Field(field.name(), field.type(), true));
    }
    return marked;
  }

  /** Returns the value of a field that the stored copy of a session's attribute lacks. */
  public static @Nullable Object valueInCopy(Class<?> type, Field field) {
    InitialValue value = IN_COPIES.get(type).get(field);
    if (value == null) {
      value = InitialValue.of(field, type);
      IN_COPIES.get(type).put(field, value);
    }
    // A library's class is made for serialization, which leaves a new field at null or zero.
    boolean isOwn = Installation.get().packages().contain(field.getDeclaringClass());
    return (value instanceof InitialValue.Refused && !isOwn
            ? InitialValue.nullOrZero(field)
            : value)
        .make();
  }

  /** Has an older object's field throw, since it may be an unlisted rename. */
  void doubt(Field field, String question) {
    initialValues.set(List.of(fields).indexOf(field), new InitialValue.Doubted(question));
  }

  /** Returns the slot value for a null. */
  @Nullable Object nullFor(int number) {
    return isAlwaysFilled[number] ? storedNull : null;
  }

  boolean isAlwaysFilled(int number) {
    return isAlwaysFilled[number];
  }

  /** Not under a lock, since it may run a class's static initializer. */
  InitialValue initialValue(int number) {
    if (initialValues.get(number) == null) {
      Field field = fields[number];
      initialValues.compareAndSet(
          number,
          null,
          isAlwaysFilled[number] ? InitialValue.of(field, type) : InitialValue.nullOrZero(field));
    }
    return Objects.requireNonNull(initialValues.get(number));
  }
}
