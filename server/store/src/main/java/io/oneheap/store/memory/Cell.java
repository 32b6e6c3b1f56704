package io.oneheap.store.memory;

import io.oneheap.protocol.Body;
import io.oneheap.protocol.Input;
import io.oneheap.protocol.Output;
import java.nio.ByteBuffer;

/**
 * Where one object lies: a header, which is within one slab, and then its body. Good until a cell
 * of its size class is added or removed.
 */
public final class Cell implements BodySource {
  public static final int HEADER_BYTES = 56;

  private static final int ID = 0;
  private static final int STAMP = 8;
  private static final int TYPE = 16;
  private static final int EPOCH = 20;

  /** The body's size, and above it one bit that says it is known to hold no reference. */
  private static final int SIZE = 24;

  private static final int LEAF = 1 << 30;

  /** The mark, and below it one bit for doubt. */
  static final int GARBAGE = 28;

  private static final int LOCKS_SINCE = 32;
  private static final int INNER_LOCK = 40;
  private static final int NEAR_LOCK = 48;
  private static final int HASH = 52;

  private final Region region;
  private final long start;
  private final ByteBuffer buffer;
  private final int header;

  public Cell(Region region, long start) {
    this.region = region;
    this.start = start;
    this.buffer = region.buffer(start);
    this.header = region.index(start);
  }

  long start() {
    return start;
  }

  public long id() {
    return buffer.getLong(header + ID);
  }

  public long stamp() {
    return buffer.getLong(header + STAMP);
  }

  public int type() {
    return buffer.getInt(header + TYPE);
  }

  /** Returns the object's identity hash, or 0 for none. */
  public int hash() {
    return buffer.getInt(header + HASH);
  }

  public void setHash(int hash) {
    buffer.putInt(header + HASH, hash);
  }

  public CommonLocks locks() {
    return new CommonLocks(
        buffer.getLong(header + LOCKS_SINCE),
        buffer.getLong(header + INNER_LOCK),
        buffer.getInt(header + NEAR_LOCK));
  }

  public void setLocks(CommonLocks locks) {
    buffer.putLong(header + LOCKS_SINCE, locks.since());
    buffer.putLong(header + INNER_LOCK, locks.inner());
    buffer.putInt(header + NEAR_LOCK, locks.near());
  }

  /** Returns the number of the last snapshot that has no more need of this cell. */
  public int epoch() {
    return buffer.getInt(header + EPOCH);
  }

  /** Returns the bytes of the body. */
  @Override
  public int size() {
    return buffer.getInt(header + SIZE) & ~LEAF;
  }

  /** Returns whether the body was found to hold no reference, and has not changed since. */
  public boolean isLeaf() {
    return (buffer.getInt(header + SIZE) & LEAF) != 0;
  }

  /** Returns false if the body is packed. */
  public boolean holdsValues() {
    long body = start + HEADER_BYTES;
    return region.buffer(body).get(region.index(body)) == Body.VALUES;
  }

  public void setLeaf() {
    buffer.putInt(header + SIZE, size() | LEAF);
  }

  /** Returns what a marking last left here. It is this server's own, and never saved. */
  public int mark() {
    return buffer.getInt(header + GARBAGE) >>> 1;
  }

  /** Returns whether the next verdict would condemn the object. This is saved. */
  public boolean isDoubted() {
    return (buffer.getInt(header + GARBAGE) & 1) != 0;
  }

  public void setGarbage(int mark, boolean doubted) {
    buffer.putInt(header + GARBAGE, mark << 1 | (doubted ? 1 : 0));
  }

  void setId(long id) {
    buffer.putLong(header + ID, id);
  }

  /** Any change to the body that may add a reference must call this. */
  void setSize(int bodyBytes) {
    buffer.putInt(header + SIZE, bodyBytes);
  }

  public void setEpoch(int epoch) {
    buffer.putInt(header + EPOCH, epoch);
  }

  public void describe(long stamp, int type, int epoch) {
    buffer.putLong(header + STAMP, stamp);
    buffer.putInt(header + TYPE, type);
    setEpoch(epoch);
  }

  @Override
  public void copy(int from, int count, Output to) {
    region.read(start + HEADER_BYTES + from, count, to);
  }

  /** Overwrites part of the body with what remains of {@code bytes}, and consumes it. */
  public void write(int at, Input bytes) {
    int count = bytes.remaining();
    write(at, bytes.array(), bytes.skip(count), count);
  }

  public void write(int at, byte[] bytes, int from, int count) {
    region.write(start + HEADER_BYTES + at, bytes, from, count);
  }

  /** Moves part of the body to another offset. The two may overlap. */
  public void move(int from, int count, int to) {
    region.move(start + HEADER_BYTES + from, count, start + HEADER_BYTES + to);
  }

  /** Copies the header and the first {@code bodyBytes} of the body. */
  public void copyTo(Cell other, int bodyBytes) {
    region.copy(start, HEADER_BYTES + bodyBytes, other.region, other.start);
  }
}
