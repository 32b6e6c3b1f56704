package io.oneheap.runtime.fields;

import static java.util.Objects.requireNonNull;

import io.oneheap.UnshareableException;
import io.oneheap.protocol.TypeTableFormat;
import io.oneheap.runtime.jvm.OtherVersion;
import io.oneheap.runtime.jvm.Renames;
import io.oneheap.runtime.spi.Woven;
import io.oneheap.runtime.types.JdkState;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Gives a class's fields their names in the heap. Of several with one name, the topmost has it
 * bare, and the others after their class's. A release can change which field a name means, so a
 * doubtful match throws.
 */
final class FieldNames {
  /** One field, or one part of the JDK's state. It is listed if the renames have a line for it. */
  private record Named(JdkState.Part part, String label, boolean isCaptured, boolean isListed) {
    String nameInCode() {
      return label.substring(label.indexOf('#') + 1);
    }
  }

  private final Renames renames;
  private final List<Named> all = new ArrayList<>();

  FieldNames(Renames renames, Field[] fields, JdkState jdkState) {
    this.renames = renames;
    for (Field field : fields) {
      Class<?> declarer = field.getDeclaringClass();
      List<String> siblings = List.of(declarer.getAnnotation(Woven.class).fields());
      String name = requireNonNull(renames.ofMembers(declarer, siblings).get(field.getName()));
      all.add(
          new Named(
              new JdkState.Part(declarer, name, field.getType()),
              declarer.getName() + "#" + field.getName(),
              isCaptured(field),
              renames.ofMember(declarer, field.getName()) != null));
    }
    jdkState.parts.forEach(part -> all.add(new Named(part, part.name(), false, true)));
  }

  /** Compilers differ on whether to keep an enclosing instance that is not used. */
  private static boolean isCaptured(Field field) {
    return field.isSynthetic()
        && Modifier.isFinal(field.getModifiers())
        && !field.getName().startsWith("this$");
  }

  /**
   * Returns the fields as the type table lists them, in order.
   *
   * @param stored the type's fields so far
   */
  List<TypeTableFormat.Field> match(List<TypeTableFormat.Field> stored) {
    Set<String> known =
        stored.stream().map(TypeTableFormat.Field::name).collect(Collectors.toSet());
    Map<String, Named> bare = new HashMap<>();
    List<TypeTableFormat.Field> wanted = new ArrayList<>();
    for (Named each : all) {
      String name = each.part.name();
      String longName = renames.ofType(each.part.declarer().getName()) + "." + name;
      Named above = bare.putIfAbsent(name, each);
      if (above != null && known.contains(name) && !known.contains(longName)) {
        throw doubt(
            "%s and %s have one name, and the heap has one field for the two"
                .formatted(above.label, each.label),
            "Give the one that is new another name, in the code or");
      } else if (above == null && known.contains(longName) && !each.isListed) {
        throw doubt(
            each.label + " used to hide a field of the same name",
            "List %s = %s".formatted(each.label, longName));
      } else if (each.isCaptured && !known.isEmpty() && !known.contains(name) && !each.isListed) {
        throw doubt(
            "%s holds a captured variable, which the stored objects lack. They have %s"
                .formatted(each.label, known),
            "List %s = its first name, or = %s if null or zero will do,"
                .formatted(each.label, name));
      }
      String type = renames.ofType(each.part.type().getTypeName());
      wanted.add(new TypeTableFormat.Field(above == null ? name : longName, type));
    }
    List<TypeTableFormat.Field> unclaimed = new ArrayList<>(stored);
    unclaimed.removeIf(each -> wanted.stream().anyMatch(ours -> ours.name().equals(each.name())));
    unclaimed.remove(TypeTableFormat.IDENTITY_HASH);
    for (int i = 0; i < all.size() && !unclaimed.isEmpty(); i++) {
      requireNoMistakenLine(all.get(i), wanted.get(i), known, unclaimed);
    }
    return wanted;
  }

  /** Throws if a line seems meant to give a field the slot of one that this version lacks. */
  private void requireNoMistakenLine(
      Named field,
      TypeTableFormat.Field inHeap,
      Set<String> known,
      List<TypeTableFormat.Field> unclaimed) {
    List<String> candidates =
        unclaimed.stream()
            .filter(each -> each.type().equals(inHeap.type()))
            .map(TypeTableFormat.Field::name)
            .toList();
    if (!field.isListed) {
      renames
          .strayLinesFor(field.part.declarer(), field.nameInCode())
          .forEach(
              (key, first) -> {
                if (candidates.contains(first)) {
                  throw doubt(
                      "the line for %s fits no class, and the heap has %s where this class has %s"
                          .formatted(key, first, field.label),
                      "List %s = %s, or = %s if they are not the same field,"
                          .formatted(field.label, first, field.nameInCode()));
                }
              });
    } else if (!candidates.isEmpty()
        && !field.part.name().equals(field.nameInCode())
        && !known.contains(inHeap.name())
        && !known.contains(field.nameInCode())) {
      throw doubt(
          "%s is listed as %s, which the heap has never had. It has %s"
              .formatted(field.label, field.part.name(), candidates),
          "Give the field's first name, or delete its line if it is new to this heap,");
    }
  }

  private static UnshareableException doubt(String flaw, String remedy) {
    return OtherVersion.refusal(
        "Cannot match this version's fields with the heap's: %s. %s in %s."
            .formatted(flaw, remedy, Renames.FILE));
  }
}
