package io.oneheap.protocol;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/** Reads a range of bytes. Whatever does not fit the range throws {@link MalformedException}. */
public final class Input {
  private static final byte[] NO_BYTES = {};

  private final byte[] bytes;
  private final int end;
  private int position;

  public Input(byte[] bytes) {
    this(bytes, 0, bytes.length);
  }

  public Input(byte[] bytes, int offset, int length) {
    this.bytes = bytes;
    this.position = offset;
    this.end = offset + length;
  }

  public byte[] array() {
    return bytes;
  }

  /** Returns the offset of the next byte in {@link #array}. */
  public int position() {
    return position;
  }

  public int remaining() {
    return end - position;
  }

  public boolean hasRemaining() {
    return position < end;
  }

  /** Returns an independent reader over what remains. */
  public Input duplicate() {
    return new Input(bytes, position, remaining());
  }

  /** Returns what remains, in an array of its own. */
  public Input copy() {
    return hasRemaining()
        ? new Input(Arrays.copyOfRange(array(), position(), position() + remaining()))
        : new Input(NO_BYTES);
  }

  /** Consumes {@code count} bytes and returns their offset in {@link #array}. */
  public int skip(long count) {
    if (count < 0 || count > remaining()) {
      throw tooFew(count);
    }
    position += (int) count;
    return position - (int) count;
  }

  /** Reads an unsigned byte. */
  public int readByte() {
    if (position >= end) {
      throw tooFew(1);
    }
    return bytes[position++] & 0xFF;
  }

  public boolean readBoolean() {
    return readInt(1) == 1;
  }

  public long readVar() {
    int at = position;
    if (at < end && bytes[at] >= 0) {
      position = at + 1;
      return bytes[at];
    }
    int count = varBytes(bytes, at, end);
    position = at + count;
    return varAt(bytes, at, count);
  }

  // These two take a number of up to eight bytes, such as an id or a stamp, from one word. They are
  // static so that the compiler need not allocate a reader that lives within one method.
  private static int varBytes(byte[] bytes, int at, int end) {
    long word = bytes.length - at < Long.BYTES ? -1 : (long) Output.LONGS.get(bytes, at);
    long lastBytes = ~word & Output.MORE_BITS;
    int count = (Long.numberOfTrailingZeros(lastBytes) >> 3) + 1;
    return lastBytes != 0 && count <= end - at ? count : varBytesOneByOne(bytes, at, end);
  }

  private static long varAt(byte[] bytes, int at, int count) {
    if (count > Long.BYTES || bytes.length - at < Long.BYTES) {
      return varAt(bytes, at);
    }
    long bits = (long) Output.LONGS.get(bytes, at) & (-1L >>> (Long.SIZE - Byte.SIZE * count));
    bits = (bits & 0x007F_007F_007F_007FL) | (bits & 0x7F00_7F00_7F00_7F00L) >>> 1;
    bits = (bits & 0x0000_3FFF_0000_3FFFL) | (bits & 0x3FFF_0000_3FFF_0000L) >>> 2;
    return (bits & 0x0FFF_FFFFL) | (bits & 0x0FFF_FFFF_0000_0000L) >>> 4;
  }

  private static int varBytesOneByOne(byte[] bytes, int at, int end) {
    for (int count = 1; count <= Math.min(Output.MAX_VARINT_BYTES, end - at); count++) {
      if (bytes[at + count - 1] >= 0) {
        return count;
      }
    }
    throw new MalformedException("a number is cut short, or runs past ten bytes");
  }

  /** Reads a number that has been checked. */
  static long varAt(byte[] bytes, int start) {
    long value = 0;
    for (int at = start, shift = 0; ; at++, shift += 7) {
      value |= (long) (bytes[at] & 0x7F) << shift;
      if (bytes[at] >= 0) {
        return value;
      }
    }
  }

  /** Reads a number that must lie between 0 and {@code max}. */
  public int readInt(int max) {
    long value = readVar();
    if (value < 0 || value > max) {
      throw outOfRange(value, max);
    }
    return (int) value;
  }

  /**
   * Reads how many items follow. Each takes a byte at least, which bounds what callers allocate.
   */
  public int readCount(int max) {
    return readInt(Math.min(max, remaining()));
  }

  public <E> E readChoice(E[] choices) {
    return choices[readInt(choices.length - 1)];
  }

  public long readSigned() {
    long value = readVar();
    return (value >>> 1) ^ -(value & 1);
  }

  public long readFixed() {
    return (long) Output.LONGS.get(bytes, skip(Long.BYTES));
  }

  /** Reads a length and returns a reader over that many bytes, which it does not copy. */
  public Input readSized() {
    int length = readCount(Integer.MAX_VALUE);
    return new Input(bytes, skip(length), length);
  }

  public String readText() {
    Input text = readSized();
    return new String(bytes, text.position, text.remaining(), StandardCharsets.UTF_8);
  }

  // Making the messages here keeps the readers small enough for the compiler to inline.
  private MalformedException tooFew(long count) {
    return new MalformedException(count + " bytes wanted, " + remaining() + " left");
  }

  private static MalformedException outOfRange(long value, int max) {
    return new MalformedException(value + " is not between 0 and " + max);
  }
}
