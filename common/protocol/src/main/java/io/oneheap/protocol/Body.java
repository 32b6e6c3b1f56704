package io.oneheap.protocol;

import java.util.function.LongConsumer;

/**
 * The encoding of an object's slots: a width, a length, then the slots. With width 0 each slot is a
 * {@linkplain Values value}. With width 1, 2, 4 or 8 the body is <i>packed</i>, as for an array of
 * primitives: each slot is that many bytes, lowest first.
 */
public final class Body {
  /** The width of a body that holds values. */
  public static final int VALUES = 0;

  private Body() {}

  public static void writeHeader(Output out, int width, int length) {
    out.writeVar(width).writeVar(length);
  }

  public static int readWidth(Input in) {
    int width = in.readInt(Long.BYTES);
    if (Integer.bitCount(width) > 1) {
      throw new MalformedException(width + " is not a slot width");
    }
    return width;
  }

  public static int readLength(Input in) {
    return in.readCount(Limits.OBJECT_SLOTS);
  }

  /** Checks and consumes a whole body, and reports each id that it refers to. */
  public static void skip(Input in, LongConsumer refs) {
    int width = readWidth(in);
    int length = readLength(in);
    if (width == VALUES) {
      Values.skipMany(in, length, refs);
    } else {
      in.skip((long) width * length);
    }
    if (in.hasRemaining()) {
      throw new MalformedException("bytes follow a body's last slot");
    }
  }
}
