package io.oneheap.runtime.types;

import static java.util.Objects.requireNonNull;

import io.oneheap.BatchRefusedException;
import io.oneheap.protocol.TypeTableFormat;
import io.oneheap.runtime.jvm.Installation;
import io.oneheap.runtime.jvm.OtherVersion;
import io.oneheap.runtime.jvm.Renames;
import io.oneheap.runtime.spi.ExecutorThread;
import io.oneheap.runtime.spi.ValueKind;
import java.lang.reflect.Field;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * An enum's constants, by name, so that reordering them changes nothing.
 *
 * @param heapNames by the name in this node's code
 */
public record EnumKind(Class<?> type, Map<String, String> heapNames) implements ValueKind {
  static EnumKind of(Class<?> type) {
    List<String> constants =
        Arrays.stream(type.getFields()).filter(Field::isEnumConstant).map(Field::getName).toList();
    return new EnumKind(type, Installation.get().renames().ofMembers(type, constants));
  }

  @Override
  public String name() {
    return type.getName();
  }

  /** Lists the constants in the heap, so that {@code oneheap set} can refuse a misspelt one. */
  @SuppressWarnings("EmptyCatch")
  void listIn(TypeTable types, String heapName) {
    try {
      types.register(
          heapName,
          heapNames.values().stream()
              .sorted()
              .map(constant -> new TypeTableFormat.Field(constant, TypeTableFormat.ENUM_CONSTANT))
              .toList());
    } catch (BatchRefusedException full) {
      // The program needs no list, and a full store must still be usable.
    }
  }

  public String heapNameOf(Enum<?> constant) {
    return requireNonNull(heapNames.get(constant.name()));
  }

  @Override
  public @Nullable Object[] parts(Object value) {
    return new Object[] {heapNameOf((Enum<?>) value)};
  }

  @Override
  public Object make(@Nullable Object[] parts) {
    ExecutorThread.using(type);
    for (Object constant : type.getEnumConstants()) {
      if (heapNameOf((Enum<?>) constant).equals(parts[0])) {
        return constant;
      }
    }
    throw OtherVersion.refusal(
        ("The heap holds %s.%s, but this node's version of the enum has no such constant. Deploy"
                + " a new constant to every node before any stores it, and list a renamed one in %s.")
            .formatted(name(), parts[0], Renames.FILE));
  }
}
