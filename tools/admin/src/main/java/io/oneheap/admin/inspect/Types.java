package io.oneheap.admin.inspect;

import io.oneheap.protocol.Composite;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The heap's type table, as nodes write it: for each type an owner, a name and its fields. */
final class Types {
  private static final int ENTRY_SLOTS = 3;
  private static final int NAME = 1;
  private static final int FIELDS = 2;

  private static final Map<String, String> PRIMITIVES =
      Map.of(
          "Z", "boolean", "B", "byte", "C", "char", "S", "short", "I", "int", "J", "long", "F",
          "float", "D", "double");

  /** A field, with the name of its declared type. */
  record Field(String name, String type) {}

  private final List<@Nullable Object> slots;

  Types(List<@Nullable Object> slots) {
    this.slots = slots;
  }

  /** Returns a type's name as Java source writes it. */
  String name(int type) {
    return part(type, NAME) instanceof String name ? asInSource(name) : "type " + type;
  }

  /** Returns a class's fields by slot, or none for an array or a collection. */
  List<Field> fields(int type) {
    List<Field> fields = new ArrayList<>();
    if (part(type, FIELDS) instanceof Composite list) {
      for (int i = 0; i + 1 < list.parts().size(); i += 2) {
        fields.add(
            new Field(
                String.valueOf(list.parts().get(i)), String.valueOf(list.parts().get(i + 1))));
      }
    }
    return fields;
  }

  private @Nullable Object part(int type, int part) {
    long slot = (type - 1L) * ENTRY_SLOTS + part;
    return type > 0 && slot < slots.size() ? slots.get((int) slot) : null;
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
