package io.oneheap.peers;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.larkspur.Page;
import java.nio.ByteBuffer;

/** The 10 KB of a session that requests only read, decoded: 12 parts of 20 texts and 10 numbers. */
final class Details {
  private static final int PARTS = 12;
  private static final int TEXTS = 20;
  private static final int NUMBERS = 10;

  /** On the Java heap: each text is a reference, a string and an array of 36 letters on average. */
  static final int HEAP_BYTES = PARTS * (TEXTS * (4 + 24 + 56) + NUMBERS * Long.BYTES);

  private final long edition;
  private final String[] texts = new String[PARTS * TEXTS];
  private final long[] numbers = new long[PARTS * NUMBERS];

  Details(byte[] session) {
    edition = SessionBytes.edition(session);
    ByteBuffer in = ByteBuffer.wrap(session).position(SessionBytes.HEAD_BYTES);
    for (int part = 0; part < PARTS; part++) {
      for (int i = part * TEXTS; i < (part + 1) * TEXTS; i++) {
        int length = in.get();
        texts[i] = new String(session, in.position(), length, ISO_8859_1);
        in.position(in.position() + length);
      }
      for (int i = part * NUMBERS; i < (part + 1) * NUMBERS; i++) {
        numbers[i] = in.getLong();
      }
    }
  }

  long edition() {
    return edition;
  }

  void showOn(Page page) {
    for (int part = 0; part < PARTS; part++) {
      for (int i = part * TEXTS; i < (part + 1) * TEXTS; i++) {
        page.show("text", texts[i]);
      }
      for (int i = part * NUMBERS; i < (part + 1) * NUMBERS; i++) {
        page.show("number", numbers[i]);
      }
    }
  }
}
