package io.oneheap.store.memory;

import io.oneheap.protocol.Input;
import io.oneheap.protocol.Output;

/** Where one object lies: a header, then its body. Good until any cell is removed. */
public record Cell(Region region, long start) implements BodySource {
  public static final int HEADER_BYTES = 56;

  private static final int ID = 0;
  private static final int STAMP = 8;
  private static final int TYPE = 16;
  private static final int EPOCH = 20;

  /** The body's size, and above it one bit that says it is known to hold no reference. */
  private static final int SIZE = 24;

  private static final int LEAF = 1 << 30;

  /** The mark, and below it one bit for doubt. */
  private static final int GARBAGE = 28;

  private static final int LOCKS_SINCE = 32;
  private static final int INNER_LOCK = 40;
  private static final int NEAR_LOCK = 48;
  private static final int HASH = 52;

  public long id() {
    return region.getLong(start + ID);
  }

  public long stamp() {
    return region.getLong(start + STAMP);
  }

  public int type() {
    return region.getInt(start + TYPE);
  }

  /** Returns the object's identity hash, or 0 for none. */
  public int hash() {
    return region.getInt(start + HASH);
  }

  public void setHash(int hash) {
    region.putInt(start + HASH, hash);
  }

  public CommonLocks locks() {
    return new CommonLocks(
        region.getLong(start + LOCKS_SINCE),
        region.getLong(start + INNER_LOCK),
        region.getInt(start + NEAR_LOCK));
  }

  public void setLocks(CommonLocks locks) {
    region.putLong(start + LOCKS_SINCE, locks.since());
    region.putLong(start + INNER_LOCK, locks.inner());
    region.putInt(start + NEAR_LOCK, locks.near());
  }

  /** Returns the number of the last snapshot that has no more need of this cell. */
  public int epoch() {
    return region.getInt(start + EPOCH);
  }

  /** Returns the bytes of the body. */
  @Override
  public int size() {
    return region.getInt(start + SIZE) & ~LEAF;
  }

  /** Returns whether the body was found to hold no reference, and has not changed since. */
  public boolean isLeaf() {
    return (region.getInt(start + SIZE) & LEAF) != 0;
  }

  public void setLeaf() {
    region.putInt(start + SIZE, size() | LEAF);
  }

  /** Returns what a marking last left here. It is this server's own, and never saved. */
  public int mark() {
    return region.getInt(start + GARBAGE) >>> 1;
  }

  /** Returns whether the next verdict would condemn the object. This is saved. */
  public boolean isDoubted() {
    return (region.getInt(start + GARBAGE) & 1) != 0;
  }

  public void setGarbage(int mark, boolean doubted) {
    region.putInt(start + GARBAGE, mark << 1 | (doubted ? 1 : 0));
  }

  void setId(long id) {
    region.putLong(start + ID, id);
  }

  /** Any change to the body that may add a reference must call this. */
  void setSize(int bodyBytes) {
    region.putInt(start + SIZE, bodyBytes);
  }

  public void setEpoch(int epoch) {
    region.putInt(start + EPOCH, epoch);
  }

  public void describe(long stamp, int type, int epoch) {
    region.putLong(start + STAMP, stamp);
    region.putInt(start + TYPE, type);
    setEpoch(epoch);
  }

  @Override
  public void copy(int from, int count, Output to) {
    region.read(start + HEADER_BYTES + from, count, to);
  }

  /** Overwrites part of the body with what remains of {@code bytes}, and consumes it. */
  public void write(int at, Input bytes) {
    region.write(start + HEADER_BYTES + at, bytes);
  }

  /** Copies the header and the first {@code bodyBytes} of the body. */
  public void copyTo(Cell other, int bodyBytes) {
    region.copy(start, HEADER_BYTES + bodyBytes, other.region, other.start);
  }
}
