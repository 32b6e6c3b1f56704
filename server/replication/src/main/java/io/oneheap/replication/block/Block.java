package io.oneheap.replication.block;

import io.oneheap.protocol.Input;
import io.oneheap.protocol.MalformedException;
import io.oneheap.replication.base.ReplicaSettings;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * A group of records under one checksum: the unit of the log, of snapshots and of mirroring. Its
 * bytes are made once, never change, and go to the disk and the wire as they are.
 *
 * <pre>kind:1 length:4 position:8 view:8 previousView:8 saved:8 payload crc32c:4</pre>
 */
public final class Block {
  /** Holds records, each behind its length. The first ends a record begun in parts, if any. */
  static final int RECORDS = 1;

  /** Holds the next bytes of a record too large for one block. */
  public static final int PART = 2;

  /** Starts a view in the log, voiding the parts just before it, or ends a snapshot. */
  public static final int MARKER = 3;

  static final int HEADER_BYTES = 37;
  public static final int MIN_BYTES = HEADER_BYTES + Integer.BYTES;
  public static final int MAX_BYTES = ReplicaSettings.MAX_BLOCK_BYTES + 2 * MIN_BYTES;

  private static final int LENGTH = 1;
  private static final int POSITION = 5;
  private static final int VIEW = 13;
  private static final int PREVIOUS_VIEW = 21;
  private static final int SAVED = 29;

  private final byte[] bytes;

  private Block(byte[] bytes) {
    this.bytes = bytes;
  }

  /** Fills in the header and the checksum around a payload that is already in {@code bytes}. */
  static Block seal(byte[] bytes, int kind, Point start, long view, long saved) {
    Bytes.wrap(bytes)
        .put((byte) kind)
        .putInt(bytes.length)
        .putLong(start.position())
        .putLong(view)
        .putLong(start.view())
        .putLong(saved);
    return new Block(Bytes.seal(bytes));
  }

  public static boolean isKind(int firstByte) {
    return firstByte >= RECORDS && firstByte <= MARKER;
  }

  /** Returns the length of a block at {@code offset} that claims {@code position}, or else 0. */
  public static int claimedLength(byte[] bytes, int offset, long position) {
    if (bytes.length - offset < MIN_BYTES
        || !isKind(bytes[offset])
        || Bytes.longAt(bytes, offset + POSITION) != position) {
      return 0;
    }
    int length = Bytes.intAt(bytes, offset + LENGTH);
    return length >= MIN_BYTES && length <= MAX_BYTES ? length : 0;
  }

  /** Takes over bytes from a disk or a peer, which must be one whole block at {@code position}. */
  public static Block decode(byte[] bytes, long position) {
    if (bytes.length == 0
        || claimedLength(bytes, 0, position) != bytes.length
        || !Bytes.isSealed(bytes)) {
      throw new MalformedException("no whole block at position " + position);
    }
    Block block = new Block(bytes);
    if (block.kind() == RECORDS) {
      for (Input records = block.payload(); records.hasRemaining(); ) {
        records.skip(records.readVar());
      }
    }
    return block;
  }

  /** Copies out the blocks that lie end to end from a position, up to any that is not intact. */
  public static List<Block> split(Input in, long position) {
    List<Block> blocks = new ArrayList<>();
    try {
      for (long at = position; in.hasRemaining(); ) {
        int offset = in.skip(claimedLength(in.array(), in.position(), at));
        Block block = decode(Arrays.copyOfRange(in.array(), offset, in.position()), at);
        blocks.add(block);
        at = block.end();
      }
      return blocks;
    } catch (MalformedException e) {
      return blocks;
    }
  }

  /** Like {@link #decode}, for the next block of a file. */
  public static Block read(InputStream in, long position) throws IOException {
    byte[] head = in.readNBytes(MIN_BYTES);
    byte[] bytes = Arrays.copyOf(head, claimedLength(head, 0, position));
    int rest = bytes.length - head.length;
    boolean isCutShort = rest > 0 && in.readNBytes(bytes, head.length, rest) < rest;
    return decode(isCutShort ? head : bytes, position);
  }

  public byte[] bytes() {
    return bytes;
  }

  public int kind() {
    return bytes[0];
  }

  public int length() {
    return bytes.length;
  }

  public long position() {
    return Bytes.longAt(bytes, POSITION);
  }

  public long end() {
    return position() + bytes.length;
  }

  public long view() {
    return Bytes.longAt(bytes, VIEW);
  }

  /** Returns how much of the log was saved when this block was made. */
  public long saved() {
    return Bytes.longAt(bytes, SAVED);
  }

  /**
   * Returns whether this block continues a log that ends at {@code end}. Naming the view before it
   * tells it from a block of a tail that was cut off, which may lie at the same position.
   */
  public boolean continues(Point end) {
    return position() == end.position()
        && Bytes.longAt(bytes, PREVIOUS_VIEW) == end.view()
        && (kind() == MARKER ? view() > end.view() : view() == end.view())
        && saved() <= position();
  }

  Input payload() {
    return new Input(bytes, HEADER_BYTES, bytes.length - MIN_BYTES);
  }

  /** Lays blocks end to end, so that one system call writes them. */
  public static ByteBuffer join(List<Block> blocks) {
    if (blocks.size() == 1) {
      return ByteBuffer.wrap(blocks.get(0).bytes());
    }
    int length = 0;
    for (Block block : blocks) {
      length += block.length();
    }
    ByteBuffer joined = ByteBuffer.allocate(length);
    for (Block block : blocks) {
      joined.put(block.bytes());
    }
    return joined.flip();
  }
}
