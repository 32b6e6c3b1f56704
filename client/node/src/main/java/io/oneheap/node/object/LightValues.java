package io.oneheap.node.object;

import io.oneheap.protocol.TextComposites;
import org.jspecify.annotations.Nullable;

/**
 * A value is <i>light</i> if the runtime can make it straight from its bytes, and no program can
 * tell two such copies apart. A node then need keep only the bytes. Thread-safe.
 */
public final class LightValues {
  private static volatile @Nullable Maker maker;

  /** Takes a flat composite: see {@link TextComposites}. It neither waits nor takes a lock. */
  public interface Maker {
    /** Once this is true for some bytes, it stays so. */
    boolean isLight(byte[] bytes, int at);

    /** Returns a light value's Java object, or null if it must be decoded as any other. */
    @Nullable Object make(byte[] bytes, int at);
  }

  private LightValues() {}

  public static void makeWith(Maker making) {
    maker = making;
  }

  /** Checks a value. Returns how many bytes it takes, or 0 unless it is light. */
  static int sizeAt(byte[] bytes, int at) {
    int size = TextComposites.sizeAt(bytes, at);
    Maker known = maker;
    return size > 0 && known != null && known.isLight(bytes, at) ? size : 0;
  }

  static @Nullable Object make(byte[] bytes, int at) {
    Maker known = maker;
    return known == null ? null : known.make(bytes, at);
  }
}
