package io.oneheap.spring.stored;

import static java.util.Objects.requireNonNull;

import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** An attribute that cannot be shared, as a copy. Its session's lock guards it. */
public final class StoredCopy {
  /** Replaced whole at each change, so the array's identity names a version. */
  private @Nullable Object[] tokens = {};

  /** Needs no lock. It is slow, since an array that leaves woven code is loaded whole. */
  public Object version() {
    return tokens;
  }

  /** Returns whether that is the latest version. */
  @SuppressWarnings("ReferenceEquality")
  public boolean isAt(Object version) {
    return tokens == version;
  }

  /** Returns a test of whether another version has been saved since this call. */
  public BooleanSupplier changedFromNow() {
    Object now = tokens;
    return () -> !isAt(now);
  }

  public void save(@Nullable Object[] version) {
    tokens = version;
  }

  /** Reads the tokens, which counts as a use for the node's cache. */
  public void keepCached() {
    requireNonNull(tokens[0]);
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
