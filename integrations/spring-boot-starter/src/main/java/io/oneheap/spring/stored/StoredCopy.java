package io.oneheap.spring.stored;

import org.jspecify.annotations.Nullable;

/** An attribute that cannot be shared, as a copy. Its session's lock guards it. */
public final class StoredCopy {
  /** Replaced whole at each change, so the array's identity names a version. */
  private @Nullable Object[] tokens = {};

  /** Needs no lock. */
  public Object version() {
    return tokens;
  }

  public void save(@Nullable Object[] version) {
    tokens = version;
  }

  /** Returns the tokens of a version, in an array that is not shared. */
  public static @Nullable Object[] tokensOf(Object version) {
    return ((Object[]) version).clone();
  }

  /** Returns the name of the outermost object's shape, and loads nothing. */
  public String shapeName() {
    return String.valueOf(tokens[1]);
  }
}
