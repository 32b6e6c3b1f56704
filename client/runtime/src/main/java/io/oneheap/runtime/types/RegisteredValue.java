package io.oneheap.runtime.types;

import static java.util.Objects.requireNonNull;

import io.oneheap.UnshareableException;
import io.oneheap.runtime.jvm.OwnCode;
import io.oneheap.runtime.spi.ValueKind;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** An immutable class that the program has said how to write as text. */
public record RegisteredValue<T>(
    Class<T> type, Function<? super T, String> toText, Function<String, ? extends T> fromText)
    implements ValueKind {
  /** Tells a node that has not registered the class what is missing. */
  static final String PREFIX = "value ";

  @Override
  public String name() {
    return PREFIX + Kinds.heapNameOf(type);
  }

  @Override
  public @Nullable Object[] referents(Object value) {
    return new Object[0];
  }

  @Override
  public @Nullable Object[] parts(Object value) {
    Object[] parts = {textOf(value)};
    Object copy;
    try {
      copy = make(parts);
    } catch (RuntimeException e) {
      throw notReadBack(parts[0], "fromText throws " + e);
    }
    // A class with no equals of its own can be judged only by its text.
    boolean same =
        OwnCode.hashesByIdentity(value.getClass())
            ? copy.getClass() == value.getClass() && textOf(copy).equals(parts[0])
            : value.equals(copy);
    if (!same) {
      throw notReadBack(parts[0], "fromText gives another value");
    }
    return parts;
  }

  private String textOf(Object value) {
    return requireNonNull(toText.apply(type.cast(value)), "toText gave null");
  }

  private UnshareableException notReadBack(Object text, String flaw) {
    return new UnshareableException(
        "Its text is \"%s\", for which %s. Correct the functions given to Heap.registerValue for %s."
            .formatted(text, flaw, type.getName()));
  }

  @Override
  public Object make(@Nullable Object[] parts) {
    return requireNonNull(fromText.apply((String) requireNonNull(parts[0])), "fromText gave null");
  }
}
