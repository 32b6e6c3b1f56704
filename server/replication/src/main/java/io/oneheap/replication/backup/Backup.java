package io.oneheap.replication.backup;

import io.oneheap.protocol.Input;
import io.oneheap.protocol.Output;
import io.oneheap.replication.block.Bytes;
import java.io.IOException;
import java.io.InputStream;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The head of a backup file. Each stripe's snapshot follows it, block for block as its server wrote
 * it. The version has a checksum of its own, so that damage is not taken for a newer format.
 *
 * <pre>
 * magic:8 version:4 stripes:4 crc32c:4
 * heap:8 begunMillis:8 (view:8 position:8 bytes:8)* crc32c:4
 * </pre>
 *
 * @param heap the id of the heap that it was taken from
 * @param begun it holds everything that was acknowledged before this
 */
public record Backup(long heap, Instant begun, List<Part> stripes) {
  static final int VERSION = 1;

  private static final long MAGIC = 0x4270_6165_4865_6E4FL; // "OneHeapB"
  private static final int PREAMBLE_BYTES = 20;
  private static final int MAX_STRIPES = 1 << 16;

  /** One stripe's snapshot: its point in that stripe's log, and its length. */
  public record Part(long view, long position, long bytes) {
    void write(Output out) {
      out.writeFixed(view).writeFixed(position).writeFixed(bytes);
    }

    static Part read(Input in) {
      return new Part(in.readFixed(), in.readFixed(), in.readFixed());
    }
  }

  /** Returns the length of the whole file. */
  public long bytes() {
    return headBytes() + stripes.stream().mapToLong(Part::bytes).sum();
  }

  /** Returns the bytes that start the file. */
  public byte[] head() {
    byte[] preamble = new byte[PREAMBLE_BYTES];
    Bytes.wrap(preamble).putLong(MAGIC).putInt(VERSION).putInt(stripes.size());
    Output rest = new Output().writeFixed(heap).writeFixed(begun.toEpochMilli());
    stripes.forEach(part -> part.write(rest));
    return Bytes.wrap(new byte[headBytes()])
        .put(Bytes.seal(preamble))
        .put(Bytes.seal(Arrays.copyOf(rest.toArray(), restBytes(stripes.size()))))
        .array();
  }

  int headBytes() {
    return headBytes(stripes.size());
  }

  static int headBytes(int stripes) {
    return PREAMBLE_BYTES + restBytes(stripes);
  }

  /** Reads a head. The exception's message completes a sentence that names the file. */
  static Backup read(InputStream file) throws IOException {
    byte[] preamble = file.readNBytes(PREAMBLE_BYTES);
    if (preamble.length < Long.BYTES || Bytes.longAt(preamble, 0) != MAGIC) {
      throw new UnfitException("is not a OneHeap backup");
    }
    requireIntact(preamble, PREAMBLE_BYTES);
    int version = Bytes.intAt(preamble, Long.BYTES);
    if (version != VERSION) {
      throw new UnfitException(
          "has backup format %d, and this release reads format %d. Use a newer release"
              .formatted(version, VERSION));
    }
    int count = Bytes.intAt(preamble, Long.BYTES + Integer.BYTES);
    if (count < 1 || count > MAX_STRIPES) {
      throw new UnfitException("is damaged in its header");
    }
    Input rest = new Input(requireIntact(file.readNBytes(restBytes(count)), restBytes(count)));
    long heap = rest.readFixed();
    Instant begun = Instant.ofEpochMilli(rest.readFixed());
    List<Part> stripes = new ArrayList<>();
    while (stripes.size() < count) {
      stripes.add(Part.read(rest));
    }
    return new Backup(heap, begun, List.copyOf(stripes));
  }

  private static int restBytes(int stripes) {
    return (2 + 3 * stripes) * Long.BYTES + Integer.BYTES;
  }

  private static byte[] requireIntact(byte[] bytes, int length) throws UnfitException {
    if (bytes.length < length) {
      throw new UnfitException("is cut off in its header");
    }
    if (!Bytes.isSealed(bytes)) {
      throw new UnfitException("is damaged in its header");
    }
    return bytes;
  }

  /** The file could be read, and is no sound backup. */
  static final class UnfitException extends IOException {
    private static final long serialVersionUID = 1;

    UnfitException(String fault) {
      super(fault);
    }
  }
}
