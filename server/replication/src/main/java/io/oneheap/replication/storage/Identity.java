package io.oneheap.replication.storage;

import io.oneheap.protocol.Input;
import io.oneheap.protocol.Output;
import io.oneheap.replication.block.Bytes;
import io.oneheap.replication.block.FileNames;
import io.oneheap.replication.block.Preamble;
import io.oneheap.replication.disk.Directory;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;

/**
 * What a server must remember besides its log. The file has two slots, written in turn and in
 * place, so a torn write leaves the other, and a full disk can still vote. Its format version is
 * that of the whole directory. A slot's notes have a checksum of their own, since directories of
 * earlier releases lack them.
 *
 * <pre>
 * preamble:16 edition:8 heap:8 view:8 trust:1 servers:1 crc32c:4
 * edition:8 filesEnd:8 saved:8 latest:3*8 count:8 replaced:count*8 crc32c:4
 * </pre>
 *
 * @param edition counts the writes; 0 if there is no usable file
 * @param heap the heap's id, or 0 for none
 * @param view the highest view promised: this server follows no lower one
 * @param servers how many servers the stripe has, or 0 before the first view
 */
public record Identity(
    long edition, long heap, long view, DiskTrust trust, int servers, Notes notes) {
  public static final String FILE = "identity";
  static final Identity NONE = new Identity(0, 0, 0, DiskTrust.PARTIAL, 0, Notes.NONE);

  private static final String DRAFT = FILE + FileNames.DRAFT_SUFFIX;
  private static final int HEAD_BYTES = Preamble.BYTES + 30;
  private static final int SLOT_BYTES = 4096;
  private static final int NOTES_COUNT_AT = (3 + PeerProcesses.PLACES) * Long.BYTES;

  /** What lets a server see through a directory or a peer that only seems current. */
  public record Notes(LogExtent log, PeerProcesses peers) {
    static final Notes NONE = new Notes(LogExtent.NONE, PeerProcesses.NONE);
    static final Notes UNKNOWN = new Notes(LogExtent.UNKNOWN, PeerProcesses.NONE);
  }

  /** Returns the first identity of a directory whose log, or snapshot, ends at {@code end}. */
  public static Identity first(long heap, long view, DiskTrust trust, long end) {
    return new Identity(
        1, heap, view, trust, 0, new Notes(new LogExtent(end, 0), PeerProcesses.NONE));
  }

  /** Reads the newer intact slot of a file of the given size. */
  static Identity read(Directory directory, long fileBytes) throws IOException {
    int length = (int) Math.min(2 * SLOT_BYTES, fileBytes);
    return length == 0 ? NONE : parse(Bytes.read(directory, FILE, 0, length));
  }

  static Identity parse(byte[] file) throws IOException {
    List<byte[]> slots = new ArrayList<>();
    for (int at = 0; at <= SLOT_BYTES && at < file.length; at += SLOT_BYTES) {
      byte[] slot = Arrays.copyOfRange(file, at, Math.min(at + SLOT_BYTES, file.length));
      if (Preamble.check(slot, FILE)
          && slot.length >= HEAD_BYTES
          && Bytes.isSealed(Arrays.copyOf(slot, HEAD_BYTES))) {
        slots.add(slot);
      }
    }
    if (slots.isEmpty()) {
      return NONE;
    }
    slots.sort(Comparator.comparingLong(Identity::editionOf).reversed());
    Input in = new Input(slots.get(0), Preamble.BYTES, HEAD_BYTES - Preamble.BYTES);
    return new Identity(
        in.readFixed(),
        in.readFixed(),
        in.readFixed(),
        in.readChoice(DiskTrust.values()),
        in.readByte(),
        slots.stream().flatMap(slot -> notesIn(slot).stream()).findFirst().orElse(Notes.UNKNOWN));
  }

  private static long editionOf(byte[] slot) {
    return Bytes.longAt(slot, Preamble.BYTES);
  }

  private static Optional<Notes> notesIn(byte[] slot) {
    byte[] rest = Arrays.copyOfRange(slot, HEAD_BYTES, SLOT_BYTES);
    long count = Bytes.longAt(rest, NOTES_COUNT_AT);
    if (count < 0 || count > PeerProcesses.MAX_REPLACED) {
      return Optional.empty();
    }
    byte[] bytes =
        Arrays.copyOf(rest, NOTES_COUNT_AT + (int) (1 + count) * Long.BYTES + Integer.BYTES);
    Input in = new Input(bytes);
    if (!Bytes.isSealed(bytes) || in.readFixed() != editionOf(slot)) {
      return Optional.empty();
    }
    return Optional.of(
        new Notes(
            new LogExtent(in.readFixed(), in.readFixed()),
            new PeerProcesses(readIds(in, PeerProcesses.PLACES), readIds(in, in.readFixed()))));
  }

  private static List<Long> readIds(Input in, long count) {
    return LongStream.range(0, count).mapToObj(unused -> in.readFixed()).toList();
  }

  /** Makes the file anew, in one step, with this in both slots. */
  public void create(Directory directory) throws IOException {
    ByteBuffer file = ByteBuffer.allocate(2 * SLOT_BYTES).put(0, slot()).put(SLOT_BYTES, slot());
    directory.create(DRAFT);
    directory.write(DRAFT, 0, file);
    directory.force(DRAFT);
    directory.rename(DRAFT, FILE);
    directory.forceNames();
  }

  /** Writes this over the edition before last. */
  void write(Directory directory) throws IOException {
    if (edition == 1) {
      create(directory);
    } else {
      writeSlot(directory);
    }
  }

  /** Writes this edition's slot of a file that exists. */
  void writeSlot(Directory directory) throws IOException {
    directory.write(FILE, edition % 2 * SLOT_BYTES, ByteBuffer.wrap(slot()));
    directory.force(FILE);
  }

  private byte[] slot() {
    Output out = new Output().writeBytes(new Input(Preamble.bytes()));
    out.writeFixed(edition).writeFixed(heap).writeFixed(view).writeChoice(trust).writeByte(servers);
    Output more = new Output().writeFixed(edition);
    more.writeFixed(notes.log().filesEnd()).writeFixed(notes.log().saved());
    notes.peers().latest().forEach(more::writeFixed);
    more.writeFixed(notes.peers().replaced().size());
    notes.peers().replaced().forEach(more::writeFixed);
    return ByteBuffer.allocate(SLOT_BYTES).put(sealed(out)).put(sealed(more)).array();
  }

  private static byte[] sealed(Output out) {
    byte[] bytes = out.toArray();
    return Bytes.seal(Arrays.copyOf(bytes, bytes.length + Integer.BYTES));
  }
}
