package io.oneheap.runtime.fields;

import io.oneheap.protocol.TypeTableFormat.Field;
import io.oneheap.runtime.jvm.Installation;
import io.oneheap.runtime.sharing.CarriedFields;
import io.oneheap.runtime.sharing.CarriedFields.Unknown;
import io.oneheap.runtime.types.JoinedHeap;
import io.oneheap.runtime.types.Kinds;
import io.oneheap.runtime.types.TypeTable;
import java.lang.invoke.MethodType;
import java.lang.ref.SoftReference;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Finds slots for the fields that an object of a session's copy has from another release, should
 * the program share it. A copy has only their names, so each release lists the types of the fields
 * that it copies. That is an entry of its own in the type table, since a copy's field may change
 * its type. Thread-safe. Not for programs.
 */
public final class CopiedFields {
  private static final Set<String> PRIMITIVES =
      Set.of("boolean", "byte", "char", "short", "int", "long", "float", "double");

  private CopiedFields() {}

  /** Lists a class's fields, by their stored names. Throws if one may be an unlisted rename. */
  public static void describe(Class<?> type, Map<String, Class<?>> fields) {
    if (Kinds.of(type) instanceof Layout) {
      List<Field> listed = new ArrayList<>();
      fields.forEach((name, of) -> listed.add(new Field(name + " " + heapName(of), heapName(of))));
      TypeTable types = JoinedHeap.get().types();
      new DroppedFields(entryOf(type), types.watch(entryOf(type)).fields(), listed)
          .requireNoUnlistedRename(each -> fieldNamed(type, bareName(each.name())), false);
      types.register(entryOf(type), listed);
    }
  }

  /** Finds a field by its name in today's code, so a renamed one is null. */
  private static java.lang.reflect.@Nullable Field fieldNamed(
      @Nullable Class<?> type, String name) {
    return type == null
        ? null
        : Arrays.stream(type.getDeclaredFields())
            .filter(field -> field.getName().equals(name))
            .findFirst()
            .orElseGet(() -> fieldNamed(type.getSuperclass(), name));
  }

  /** Takes the type off a name in such a list. Any other name stays as it is. */
  static String bareName(String listed) {
    return listed.contains(" ") ? listed.substring(0, listed.lastIndexOf(' ')) : listed;
  }

  /** Keeps them softly, since a value may lead back to the object. A copy in use holds them too. */
  public static void keep(Object instance, List<@Nullable Object> namesAndValues) {
    SoftReference<List<@Nullable Object>> kept = new SoftReference<>(namesAndValues);
    Class<?> type = instance.getClass();
    CarriedFields.keep(instance, () -> withSlots(type, kept.get()));
  }

  private static List<Unknown> withSlots(Class<?> type, @Nullable List<@Nullable Object> pairs) {
    if (pairs == null || !(Kinds.of(type) instanceof Layout layout)) {
      return List.of();
    }
    layout.register(); // The class's own fields are the first, and these are added ones.
    TypeTable types = JoinedHeap.get().types();
    List<Unknown> fields = new ArrayList<>();
    for (int i = 0; i < pairs.size(); i += 2) {
      Object value = pairs.get(i + 1);
      Field field = find(type, String.valueOf(pairs.get(i)), value);
      if (field != null) {
        int slot = types.register(heapName(type), List.of(field)).slots().get(0);
        boolean isFilled = types.watch(heapName(type)).fields().get(slot).isAlwaysFilled();
        fields.add(
            new Unknown(field.name(), value, slot, isFilled ? StoredNull.slotValue() : null));
      }
    }
    return fields;
  }

  /** Returns null for a field that was removed before any node listed the class. */
  private static @Nullable Field find(Class<?> type, String name, @Nullable Object value) {
    Field latest = null;
    for (Field each : JoinedHeap.get().types().watch(entryOf(type)).fields()) {
      if (each.name().startsWith(name + " ") && fits(each.type(), value)) {
        latest = new Field(name, each.type(), true);
      }
    }
    return latest;
  }

  private static boolean fits(String type, @Nullable Object value) {
    return !PRIMITIVES.contains(type)
        || (value != null
            && MethodType.methodType(value.getClass())
                .unwrap()
                .returnType()
                .getName()
                .equals(type));
  }

  private static String entryOf(Class<?> type) {
    return "copies of " + heapName(type);
  }

  private static String heapName(Class<?> type) {
    return Installation.get().renames().ofType(type.getTypeName());
  }
}
