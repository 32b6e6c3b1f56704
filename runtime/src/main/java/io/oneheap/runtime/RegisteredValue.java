package io.oneheap.runtime;

import static java.util.Objects.requireNonNull;

import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** An immutable class that the program has said how to write as text. */
record RegisteredValue<T>(
    Class<T> type, Function<? super T, String> toText, Function<String, ? extends T> fromText)
    implements ValueKind {
  /** Tells a node that has not registered the class what is missing. */
  static final String PREFIX = "value ";

  @Override
  public String name() {
    return PREFIX + type.getName();
  }

  @Override
  public @Nullable Object[] parts(Object value) {
    return new Object[] {requireNonNull(toText.apply(type.cast(value)), "toText gave null")};
  }

  @Override
  public Object make(@Nullable Object[] parts) {
    return requireNonNull(fromText.apply((String) requireNonNull(parts[0])), "fromText gave null");
  }
}
