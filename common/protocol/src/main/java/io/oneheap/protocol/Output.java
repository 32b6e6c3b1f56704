package io.oneheap.protocol;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/** A growing array of bytes in the encodings that {@link Input} reads. */
public final class Output {
  static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  static final int MAX_VARINT_BYTES = 10;

  /** In each byte of a number, the bit that says that another follows. */
  static final long MORE_BITS = 0x8080_8080_8080_8080L;

  private byte[] bytes;
  private int size;
  private int limit = Integer.MAX_VALUE;

  /** Cuts {@link #writeWithin} short. */
  private static final class Full extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  public Output() {
    this(64);
  }

  public Output(int capacity) {
    bytes = new byte[capacity];
  }

  public int size() {
    return size;
  }

  /** Returns the backing array, which is good until the next write. */
  public byte[] array() {
    return bytes;
  }

  public byte[] toArray() {
    return Arrays.copyOf(bytes, size);
  }

  /** Returns a reader over what is written so far, good until the next write. */
  public Input toInput() {
    return new Input(bytes, 0, size);
  }

  /** Empties this for reuse, and lets go of an array that one large message grew. */
  public void clear() {
    size = 0;
    if (bytes.length > 4 * Limits.FRAME_TARGET_BYTES) {
      bytes = new byte[Limits.FRAME_TARGET_BYTES];
    }
  }

  /** Empties this, and has it go on in another array. */
  public void restartIn(byte[] other) {
    bytes = other;
    size = 0;
  }

  /**
   * Runs some writes, and returns whether the size is then within a limit. They are cut short soon
   * after it, since one value that is repeated may be far larger encoded than in memory.
   */
  public boolean writeWithin(int limitBytes, Runnable writes) {
    limit = limitBytes + MAX_VARINT_BYTES;
    try {
      writes.run();
      return size <= limitBytes;
    } catch (Full e) {
      return false;
    } finally {
      limit = Integer.MAX_VALUE;
    }
  }

  /** Appends {@code count} bytes for the caller to fill in {@link #array}; returns their offset. */
  public int reserve(int count) {
    ensure(count);
    size += count;
    return size - count;
  }

  public Output writeByte(int value) {
    ensure(1);
    bytes[size++] = (byte) value;
    return this;
  }

  public Output writeBoolean(boolean value) {
    return writeByte(value ? 1 : 0);
  }

  /** Writes seven bits a byte, lowest first. Negative numbers take ten bytes. */
  public Output writeVar(long value) {
    ensure(MAX_VARINT_BYTES);
    if (value >>> 7 == 0) {
      bytes[size++] = (byte) value;
    } else {
      size = putVar(bytes, size, value);
    }
    return this;
  }

  /** Writes a whole word, since a loop's end would be mispredicted. Returns the number's end. */
  private static int putVar(byte[] to, int at, long value) {
    long bits = (value & 0x0FFF_FFFFL) | (value & 0x00FF_FFFF_F000_0000L) << 4;
    bits = (bits & 0x0000_3FFF_0000_3FFFL) | (bits & 0x0FFF_C000_0FFF_C000L) << 2;
    bits = (bits & 0x007F_007F_007F_007FL) | (bits & 0x3F80_3F80_3F80_3F80L) << 1;
    if (value >>> 56 != 0) {
      LONGS.set(to, at, bits | MORE_BITS);
      to[at + Long.BYTES] = (byte) (value >>> 56); // The sign says whether a tenth byte follows.
      to[at + Long.BYTES + 1] = (byte) (value >>> 63);
      return at + Long.BYTES + (value < 0 ? 2 : 1);
    }
    int last = (Long.SIZE - 1 - Long.numberOfLeadingZeros(bits)) >> 3;
    LONGS.set(to, at, bits | (MORE_BITS & ((1L << (Byte.SIZE * last)) - 1)));
    return at + last + 1;
  }

  /** Writes a constant's position, so an enum on the wire or on disk may only be appended to. */
  @SuppressWarnings("EnumOrdinal")
  public Output writeChoice(Enum<?> choice) {
    return writeVar(choice.ordinal());
  }

  /** Writes a number that is short when near zero on either side. */
  public Output writeSigned(long value) {
    return writeVar((value << 1) ^ (value >> 63));
  }

  /** Writes eight bytes, lowest first. */
  public Output writeFixed(long value) {
    int at = reserve(Long.BYTES);
    LONGS.set(bytes, at, value);
    return this;
  }

  public Output writeBytes(byte[] source, int offset, int count) {
    int at = reserve(count);
    System.arraycopy(source, offset, bytes, at, count);
    return this;
  }

  /** Writes what remains of {@code source}, without consuming it. */
  public Output writeBytes(Input source) {
    return writeBytes(source.array(), source.position(), source.remaining());
  }

  /** Writes a length and then what remains of {@code source}, without consuming it. */
  public Output writeSized(Input source) {
    return writeVar(source.remaining()).writeBytes(source);
  }

  /** Writes a name or a message for people. A program's strings go through {@link Values}. */
  public Output writeText(String text) {
    return writeSized(new Input(text.getBytes(StandardCharsets.UTF_8)));
  }

  private void ensure(int count) {
    if (bytes.length - size < count) {
      grow(count);
    }
  }

  private void grow(int count) {
    int needed = Math.addExact(size, count);
    if (needed > limit) {
      throw new Full();
    }
    bytes = Arrays.copyOf(bytes, Math.max(needed, Math.min(limit, bytes.length * 2)));
  }
}
