package io.oneheap.cluster;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.oneheap.replication.disk.FileDirectory;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;

/**
 * The ids that one heap has while its stripes get a new one in turn. The note lies beside their
 * directories, so that a recovery which was cut short can be repeated.
 */
record RecoveryNote(Path data) {
  private static final String FILE = "recovering";

  boolean areOneHeap(long heap, long other) throws IOException {
    return heap == other || (text().contains(line(heap)) && text().contains(line(other)));
  }

  /** Adds to what an earlier try has noted, and forces that to disk. */
  void add(long oldHeap, long newHeap) throws IOException {
    String before = text();
    try (FileDirectory directory = FileDirectory.open(data)) {
      if (before.isEmpty()) {
        directory.create(FILE);
      }
      byte[] lines = (line(oldHeap) + line(newHeap)).getBytes(ISO_8859_1);
      directory.write(FILE, before.length(), ByteBuffer.wrap(lines));
      directory.force(FILE);
      directory.forceNames();
    }
  }

  void delete() throws IOException {
    Files.deleteIfExists(data.resolve(FILE));
  }

  private String text() throws IOException {
    Path file = data.resolve(FILE);
    return Files.exists(file) ? Files.readString(file, ISO_8859_1) : "";
  }

  private static String line(long heap) {
    return HexFormat.of().toHexDigits(heap) + "\n";
  }
}
