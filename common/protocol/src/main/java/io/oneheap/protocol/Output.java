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
  private static final int MAX_VARINT_BYTES = 10;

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
    byte[] to = bytes;
    int at = size;
    long rest = value;
    while ((rest & ~0x7FL) != 0) {
      to[at++] = (byte) (rest | 0x80);
      rest >>>= 7;
    }
    to[at] = (byte) rest;
    size = at + 1;
    return this;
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
