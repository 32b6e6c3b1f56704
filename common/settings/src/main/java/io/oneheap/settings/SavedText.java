package io.oneheap.settings;

import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;

/** Decodes a file that a person's editor has saved. */
public final class SavedText {
  private SavedText() {}

  /** Takes UTF-8, or UTF-16 with its byte order mark, and drops such marks. */
  public static String decode(byte[] bytes) {
    boolean hasWideMark = bytes.length > 0 && (bytes[0] & 0xFE) == 0xFE;
    return new String(bytes, hasWideMark ? UTF_16 : UTF_8).replace("\uFEFF", "");
  }
}
