package io.oneheap.protocol;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.function.LongConsumer;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Encodes what a slot holds: null, a box, a string, a {@link Ref} or a {@link Composite}. A value
 * is a tag byte and a payload. Equal values give equal bytes, so keys can be hashed from them.
 */
public final class Values {
  /** The whole encoding of null. */
  public static final int NULL = 0;

  private static final int FALSE = 1;
  private static final int TRUE = 2;
  private static final int BYTE = 3;
  private static final int SHORT = 4;
  private static final int CHAR = 5;
  private static final int INT = 6;
  private static final int LONG = 7;
  private static final int FLOAT = 8;
  private static final int WIDE_LONG = 9;
  private static final int DOUBLE = 10;
  static final int LATIN1 = 11;
  private static final int UTF16 = 12;
  private static final int REF = 13;
  public static final int COMPOSITE = 14;

  /** A tag, and 64 bits at seven to a byte. */
  private static final int MAX_NUMBER_BYTES = 11;

  private static final int FEW_PARTS = 8;

  private Values() {}

  public static void write(Output out, @Nullable Object value) {
    if (value == null) {
      out.writeByte(NULL);
    } else if (value instanceof String text) {
      writeString(out, text);
    } else if (value instanceof Long number) {
      writeLong(out, number);
    } else if (value instanceof Integer number) {
      out.writeByte(INT).writeSigned(number);
    } else if (value instanceof Ref ref) {
      out.writeByte(REF).writeVar(ref.id());
    } else if (value instanceof Boolean flag) {
      out.writeByte(flag ? TRUE : FALSE);
    } else if (value instanceof Double number) {
      out.writeByte(DOUBLE).writeFixed(Double.doubleToRawLongBits(number));
    } else if (value instanceof Float number) {
      out.writeByte(FLOAT).writeSigned(Float.floatToRawIntBits(number));
    } else if (value instanceof Byte number) {
      out.writeByte(BYTE).writeSigned(number);
    } else if (value instanceof Short number) {
      out.writeByte(SHORT).writeSigned(number);
    } else if (value instanceof Character character) {
      out.writeByte(CHAR).writeSigned(character);
    } else if (value instanceof Composite composite) {
      out.writeByte(COMPOSITE).writeVar(composite.type()).writeVar(composite.partCount());
      for (int i = 0; i < composite.partCount(); i++) {
        write(out, composite.part(i));
      }
    } else {
      throw new IllegalArgumentException(value.getClass() + " is not a slot's value");
    }
  }

  public static @Nullable Object read(Input in) {
    return read(in, Ref::new);
  }

  /** Reads a value, with whatever {@code refs} gives for each id in it. */
  public static @Nullable Object read(Input in, LongFunction<? extends Ref> refs) {
    return read(in, refs, 0);
  }

  private static @Nullable Object read(Input in, LongFunction<? extends Ref> refs, int depth) {
    int tag = in.readByte();
    return switch (tag) {
      case NULL -> null;
      case FALSE -> false;
      case TRUE -> true;
      case BYTE -> Byte.valueOf((byte) in.readSigned());
      case SHORT -> Short.valueOf((short) in.readSigned());
      case CHAR -> Character.valueOf((char) in.readSigned());
      case INT -> Integer.valueOf((int) in.readSigned());
      case LONG -> Long.valueOf(in.readSigned());
      case FLOAT -> Float.valueOf(Float.intBitsToFloat((int) in.readSigned()));
      case WIDE_LONG -> Long.valueOf(in.readFixed());
      case DOUBLE -> Double.valueOf(Double.longBitsToDouble(in.readFixed()));
      case LATIN1 -> readLatin1(in);
      case UTF16 -> readUtf16(in);
      case REF -> refs.apply(Ids.read(in));
      case COMPOSITE -> readComposite(in, refs, depth);
      default -> throw unknown(tag);
    };
  }

  /**
   * Returns how many bytes a string, a box or null takes. It returns 0 for anything else, also for
   * what is malformed or does not fit in the array.
   */
  public static int sizeOfPlain(byte[] bytes, int at) {
    int left = bytes.length - at;
    int tag = left > 0 ? bytes[at] : REF;
    long size;
    if (tag == LATIN1 && left > 1 && bytes[at + 1] >= 0) {
      size = 2L + bytes[at + 1];
    } else if (tag == WIDE_LONG || tag == DOUBLE) {
      size = 1 + Long.BYTES;
    } else if (tag < NULL || tag >= REF) {
      return 0;
    } else if (tag <= TRUE) {
      return 1;
    } else {
      int end = at + 1;
      while (end < bytes.length && bytes[end] < 0) {
        end++;
      }
      size = end - at + 1L;
      if (size > Math.min(left, MAX_NUMBER_BYTES)) {
        return 0;
      } else if (tag >= LATIN1) {
        long chars = Input.varAt(bytes, at + 1);
        size += chars < 0 || chars > left ? left : tag == UTF16 ? 2 * chars : chars;
      }
    }
    return size <= left ? (int) size : 0;
  }

  /**
   * Checks a value that may take up to {@code most} bytes. Returns how many it does, or 0 if it is
   * or holds a reference.
   */
  public static int sizeUnlessItRefers(byte[] bytes, int at, int most) {
    int size = sizeOfPlain(bytes, at);
    return size > 0 && size <= most ? size : sizeUnlessItRefers(new Input(bytes, at, most));
  }

  private static int sizeUnlessItRefers(Input value) {
    int start = value.position();
    boolean[] refers = {false};
    skip(value, id -> refers[0] = true, 0);
    return refers[0] ? 0 : value.position() - start;
  }

  /** Reads the bits of a box that has been checked, as an integer's or a float's. Null gives 0. */
  public static long bitsAt(byte[] bytes, int at) {
    int tag = bytes[at];
    if (tag == WIDE_LONG || tag == DOUBLE) {
      return (long) Output.LONGS.get(bytes, at + 1);
    } else if (tag <= TRUE) {
      return tag == TRUE ? 1 : 0;
    }
    long zigzag = Input.varAt(bytes, at + 1);
    return (zigzag >>> 1) ^ -(zigzag & 1);
  }

  /** Reads a value that has been checked. The commonest need no {@link Input}. */
  public static @Nullable Object readAt(byte[] bytes, int at) {
    if (bytes[at] == LATIN1 && bytes[at + 1] >= 0) {
      return latin1(bytes, at + 2, bytes[at + 1]);
    } else if (bytes[at] == WIDE_LONG) {
      return (long) Output.LONGS.get(bytes, at + 1);
    }
    return read(new Input(bytes, at, bytes.length - at));
  }

  /** Checks and consumes one value without building it. */
  public static void skip(Input in) {
    skip(in, id -> {}, 0);
  }

  /** Checks and consumes one value, and reports each id that it refers to. */
  public static void skip(Input in, LongConsumer refs) {
    skip(in, refs, 0);
  }

  /** Does {@link #skip} for several values, and is quicker at it. */
  public static void skipMany(Input in, int count, LongConsumer refs) {
    byte[] bytes = in.array();
    int at = in.position();
    for (int left = count; left > 0; left--) {
      int size = sizeOfPlain(bytes, at);
      at += size;
      if (size == 0) {
        in.skip(at - in.position());
        skip(in, refs, 0);
        at = in.position();
      }
    }
    in.skip(at - in.position());
  }

  /** Returns the place after some values that have been checked. The commonest need no call. */
  public static int skipChecked(byte[] bytes, int start, int count) {
    int at = start;
    for (int left = count; left > 0; left--) {
      int tag = bytes[at];
      if (tag == LATIN1 && bytes[at + 1] >= 0) {
        at += 2 + bytes[at + 1];
      } else if (tag == WIDE_LONG) {
        at += 1 + Long.BYTES;
      } else if (tag == REF || tag == LONG || tag == INT) {
        do {
          at++;
        } while (bytes[at] < 0);
        at++;
      } else {
        at = endOf(bytes, at);
      }
    }
    return at;
  }

  private static int endOf(byte[] bytes, int at) {
    Input value = new Input(bytes, at, bytes.length - at);
    skip(value);
    return value.position();
  }

  private static void skip(Input in, LongConsumer refs, int depth) {
    int tag = in.readByte();
    switch (tag) {
      case NULL, FALSE, TRUE -> {}
      case BYTE, SHORT, CHAR, INT, LONG, FLOAT -> in.readVar();
      case WIDE_LONG, DOUBLE -> in.skip(Long.BYTES);
      case LATIN1 -> in.skip(in.readCount(Integer.MAX_VALUE));
      case UTF16 -> in.skip(2L * in.readCount(Integer.MAX_VALUE));
      case REF -> refs.accept(Ids.read(in));
      case COMPOSITE -> {
        in.readInt(Integer.MAX_VALUE);
        for (int parts = readPartCount(in, depth); parts > 0; parts--) {
          skip(in, refs, depth + 1);
        }
      }
      default -> throw unknown(tag);
    }
  }

  /**
   * Consumes one value. Returns its bits if it is a {@code Long}, as packed slots are, or else 0.
   */
  public static long readBits(Input in) {
    int at = in.position();
    skip(in);
    return in.array()[at] == LONG || in.array()[at] == WIDE_LONG ? bitsAt(in.array(), at) : 0;
  }

  private static void writeLong(Output out, long number) {
    boolean fitsEightVarintBytes = number == (number << 8) >> 8;
    if (fitsEightVarintBytes) {
      out.writeByte(LONG).writeSigned(number);
    } else {
      out.writeByte(WIDE_LONG).writeFixed(number);
    }
  }

  /** Keeps every char, unpaired surrogates too, which UTF-8 would replace. */
  private static void writeString(Output out, String text) {
    int length = text.length();
    int allBits = 0;
    for (int i = 0; i < length; i++) {
      allBits |= text.charAt(i);
    }
    if (allBits <= 0xFF) {
      out.writeByte(LATIN1).writeSized(new Input(text.getBytes(StandardCharsets.ISO_8859_1)));
      return;
    }
    out.writeByte(UTF16).writeVar(length);
    for (int i = 0; i < length; i++) {
      out.writeByte(text.charAt(i)).writeByte(text.charAt(i) >> 8);
    }
  }

  private static String readLatin1(Input in) {
    int length = in.readCount(Integer.MAX_VALUE);
    return latin1(in.array(), in.skip(length), length);
  }

  @SuppressWarnings("deprecation") // This constructor is right for Latin-1, and only copies.
  private static String latin1(byte[] bytes, int at, int length) {
    return DecodedStrings.mark(new String(bytes, 0, at, length), TextSample.of(bytes, at, length));
  }

  private static String readUtf16(Input in) {
    char[] chars = new char[in.readCount(Integer.MAX_VALUE)];
    for (int i = 0; i < chars.length; i++) {
      chars[i] = (char) (in.readByte() | in.readByte() << 8);
    }
    String text = new String(chars);
    return DecodedStrings.mark(text, TextSample.of(text));
  }

  private static Composite readComposite(Input in, LongFunction<? extends Ref> refs, int depth) {
    int type = in.readInt(Integer.MAX_VALUE);
    int count = readPartCount(in, depth);
    // Grows as parts arrive, since each level of nesting could claim all the input that is left.
    @Nullable Object[] parts = new Object[Math.min(count, FEW_PARTS)];
    for (int i = 0; i < count; i++) {
      parts = i < parts.length ? parts : Arrays.copyOf(parts, Math.min(count, 2 * i));
      parts[i] = read(in, refs, depth + 1);
    }
    return new Composite(type, parts);
  }

  private static int readPartCount(Input in, int depth) {
    if (depth >= Limits.VALUE_DEPTH) {
      throw new MalformedException("values nest more than " + Limits.VALUE_DEPTH + " deep");
    }
    return in.readCount(Integer.MAX_VALUE);
  }

  private static MalformedException unknown(int tag) {
    return new MalformedException("unknown value tag " + tag);
  }
}
