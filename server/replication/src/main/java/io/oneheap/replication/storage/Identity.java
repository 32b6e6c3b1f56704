package io.oneheap.replication.storage;

import io.oneheap.protocol.Input;
import io.oneheap.protocol.Output;
import io.oneheap.replication.block.Bytes;
import io.oneheap.replication.block.FileNames;
import io.oneheap.replication.block.Preamble;
import io.oneheap.replication.disk.Directory;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * What a server must remember besides its log. The file has two slots, written in turn and in
 * place, so a torn write leaves the other, and a full disk can still vote. Its format version is
 * that of the whole directory.
 *
 * <pre>preamble:16 edition:8 heap:8 view:8 trust:1 servers:1 crc32c:4</pre>
 *
 * @param edition counts the writes; 0 if there is no usable file
 * @param heap the heap's id, or 0 for none
 * @param view the highest view promised: this server follows no lower one
 * @param servers how many servers the stripe has, or 0 before the first view
 */
public record Identity(long edition, long heap, long view, DiskTrust trust, int servers) {
  static final String FILE = "identity";
  static final Identity NONE = new Identity(0, 0, 0, DiskTrust.PARTIAL, 0);

  private static final String DRAFT = FILE + FileNames.DRAFT_SUFFIX;
  private static final int SLOT_BYTES = Preamble.BYTES + 30;
  private static final int SLOT_SPACING_BYTES = 4096;
  private static final int FILE_BYTES = SLOT_SPACING_BYTES + SLOT_BYTES;

  /** Reads the newer intact slot of a file of the given size. */
  static Identity read(Directory directory, long fileBytes) throws IOException {
    Identity newest = NONE;
    for (int at = 0; at <= SLOT_SPACING_BYTES && at < fileBytes; at += SLOT_SPACING_BYTES) {
      byte[] slot = Bytes.read(directory, FILE, at, (int) Math.min(SLOT_BYTES, fileBytes - at));
      if (Preamble.check(slot, FILE) && slot.length == SLOT_BYTES && Bytes.isSealed(slot)) {
        Input in = new Input(slot, Preamble.BYTES, SLOT_BYTES - Preamble.BYTES);
        Identity found =
            new Identity(
                in.readFixed(),
                in.readFixed(),
                in.readFixed(),
                in.readChoice(DiskTrust.values()),
                in.readByte());
        newest = found.edition > newest.edition ? found : newest;
      }
    }
    return newest;
  }

  /** Makes the file anew, in one step, with this in both slots. */
  public void create(Directory directory) throws IOException {
    ByteBuffer file =
        ByteBuffer.allocate(FILE_BYTES).put(0, slot()).put(SLOT_SPACING_BYTES, slot());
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
    directory.write(FILE, edition % 2 * SLOT_SPACING_BYTES, ByteBuffer.wrap(slot()));
    directory.force(FILE);
  }

  private byte[] slot() {
    Output out = new Output().writeBytes(new Input(Preamble.bytes()));
    out.writeFixed(edition).writeFixed(heap).writeFixed(view).writeChoice(trust).writeByte(servers);
    return Bytes.seal(Arrays.copyOf(out.toArray(), SLOT_BYTES));
  }
}
