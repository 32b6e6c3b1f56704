package io.oneheap.protocol;

import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An immutable value with no identity, such as an enum constant: a type and its parts. */
public final class Composite {
  private final int type;
  private final @Nullable Object[] parts;
  private volatile @Nullable Object instance;

  /** Keeps {@code parts}, each of which is a {@linkplain Values value}. */
  public Composite(int type, @Nullable Object... parts) {
    this.type = type;
    this.parts = parts;
  }

  public int type() {
    return type;
  }

  public List<@Nullable Object> parts() {
    return Collections.unmodifiableList(Arrays.asList(parts));
  }

  public int partCount() {
    return parts.length;
  }

  public @Nullable Object part(int index) {
    return parts[index];
  }

  /** Returns the Java object that a node has made from this, so that it does so only once. */
  public @Nullable Object instance() {
    return instance;
  }

  /** Returns the first instance that this was ever given. */
  public synchronized Object instance(Object made) {
    Object first = instance;
    if (first != null) {
      return first;
    }
    instance = made;
    return made;
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof Composite that && type == that.type && Arrays.equals(parts, that.parts);
  }

  @Override
  public int hashCode() {
    return 31 * type + Arrays.hashCode(parts);
  }

  @Override
  public String toString() {
    return type + ":" + parts();
  }
}
