package io.oneheap.runtime;

import io.oneheap.UnshareableException;
import org.jspecify.annotations.Nullable;

/** An enum's constants, by name, so that reordering them changes nothing. */
record EnumKind(Class<?> type) implements ValueKind {
  @Override
  public String name() {
    return type.getName();
  }

  @Override
  public @Nullable Object[] parts(Object value) {
    return new Object[] {((Enum<?>) value).name()};
  }

  @Override
  @SuppressWarnings({"unchecked", "rawtypes"}) // Kinds has checked that it is an enum.
  public Object make(@Nullable Object[] parts) {
    try {
      return Enum.valueOf((Class) type, String.valueOf(parts[0]));
    } catch (IllegalArgumentException e) {
      throw new UnshareableException(
          ("The heap holds %s.%s, but this node's version of the enum has no such constant. Deploy"
                  + " a new constant to every node before any stores it.")
              .formatted(name(), parts[0]));
    }
  }
}
