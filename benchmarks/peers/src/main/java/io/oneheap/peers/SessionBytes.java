package io.oneheap.peers;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.larkspur.Page;
import com.larkspur.Seat;
import com.larkspur.Session;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * A session as bytes: a head with what requests change, and then its {@link Details}. Whatever
 * changed the details would raise their edition, so a head shows whether a cached copy is current.
 *
 * <pre>revision:8 lastSeen:8 step:8 edition:8 cart:8x8 details</pre>
 */
final class SessionBytes {
  static final int LAST_SEEN_AT = 8;
  static final int STEP_AT = 16;
  static final int EDITION_AT = 24;
  static final int CART_AT = 32;
  static final int HEAD_BYTES = 96;
  static final long EMPTY = 0;

  private static final int MOST_BYTES = 20_000;

  private SessionBytes() {}

  /** Encodes a new session, whose cart is empty. */
  static byte[] encode(Session session) {
    ByteBuffer out = ByteBuffer.allocate(MOST_BYTES).putLong(EDITION_AT, 1).position(HEAD_BYTES);
    session.show(
        new Page() {
          @Override
          public void showProgress(long revision, long lastSeenMillis, long step) {}

          @Override
          public void showInCart(Seat seat) {}

          @Override
          public void show(String label, String text) {
            out.put((byte) text.length()).put(text.getBytes(ISO_8859_1));
          }

          @Override
          public void show(String label, long number) {
            out.putLong(number);
          }
        });
    return Arrays.copyOf(out.array(), out.position());
  }

  static byte[] head(byte[] session) {
    return Arrays.copyOf(session, HEAD_BYTES);
  }

  static long edition(byte[] session) {
    return ByteBuffer.wrap(session).getLong(EDITION_AT);
  }

  static void showHead(byte[] session, Page page) {
    ByteBuffer head = ByteBuffer.wrap(session);
    page.showProgress(head.getLong(0), head.getLong(LAST_SEEN_AT), head.getLong(STEP_AT));
    for (int at = CART_AT; at < HEAD_BYTES; at += Long.BYTES) {
      if (head.getLong(at) != EMPTY) {
        page.showInCart(Seat.of(head.getLong(at)));
      }
    }
  }

  static void moveTo(byte[] session, int step, long nowMillis) {
    ByteBuffer head = ByteBuffer.wrap(session);
    head.putLong(0, head.getLong(0) + 1).putLong(LAST_SEEN_AT, nowMillis).putLong(STEP_AT, step);
  }

  /** Returns whether some place in the cart holds this seat's code, or is {@link #EMPTY}. */
  static boolean cartHas(byte[] session, long code) {
    return placeOf(session, code) >= 0;
  }

  /** Puts {@code code} in the place of {@code old}, and returns whether there was one. */
  static boolean replaceInCart(byte[] session, long old, long code) {
    int at = placeOf(session, old);
    if (at >= 0) {
      ByteBuffer.wrap(session).putLong(at, code);
    }
    return at >= 0;
  }

  private static int placeOf(byte[] session, long code) {
    for (int at = CART_AT; at < HEAD_BYTES; at += Long.BYTES) {
      if (ByteBuffer.wrap(session).getLong(at) == code) {
        return at;
      }
    }
    return -1;
  }
}
