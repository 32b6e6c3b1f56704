package io.oneheap.admin.inspect;

import io.oneheap.protocol.TypeTableFormat;
import io.oneheap.protocol.TypeTableFormat.Field;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A copy of the heap's {@linkplain TypeTableFormat type table}, for showing objects. */
final class Types {
  private static final Map<String, String> PRIMITIVES =
      Map.of(
          "Z", "boolean", "B", "byte", "C", "char", "S", "short", "I", "int", "J", "long", "F",
          "float", "D", "double");

  private final List<@Nullable Object> slots;

  Types(List<@Nullable Object> slots) {
    this.slots = slots;
  }

  /** Returns a type's name as Java source writes it. */
  String name(int type) {
    return slot(TypeTableFormat.nameSlot(type)) instanceof String name
        ? asInSource(name.replace(TypeTableFormat.WITH_HASH, ""))
        : "type " + type;
  }

  /** Returns how many of an object's slots come before its identity hash. */
  int slotsInUse(Stored object) {
    String name = String.valueOf(slot(TypeTableFormat.nameSlot(object.type())));
    if (name.endsWith(TypeTableFormat.WITH_HASH)) {
      return object.length() - TypeTableFormat.hashSlots(object.width());
    } else if (name.startsWith("java.util.concurrent.atomic.Atomic")) {
      return 1;
    }
    return name.equals("java.lang.Object") ? 0 : object.length();
  }

  /** Returns a class's fields by slot, or none for an array or a collection. */
  List<Field> fields(int type) {
    return TypeTableFormat.decode(slot(TypeTableFormat.fieldsSlot(type)));
  }

  List<String> constantsOf(String name) {
    for (int type = 1; TypeTableFormat.nameSlot(type) < slots.size(); type++) {
      if (name.equals(slot(TypeTableFormat.nameSlot(type)))) {
        return fields(type).stream()
            .filter(field -> field.type().equals(TypeTableFormat.ENUM_CONSTANT))
            .map(Field::name)
            .toList();
      }
    }
    return List.of();
  }

  private @Nullable Object slot(int slot) {
    return slot < slots.size() ? slots.get(slot) : null;
  }

  private static String asInSource(String name) {
    int dimensions = name.lastIndexOf('[') + 1;
    if (!name.startsWith("[")) {
      return name;
    }
    String element = name.substring(dimensions);
    return PRIMITIVES.getOrDefault(element, element.replaceAll("^L|;$", ""))
        + "[]".repeat(dimensions);
  }
}
