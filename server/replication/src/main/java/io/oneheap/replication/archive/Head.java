package io.oneheap.replication.archive;

import io.oneheap.replication.block.Bytes;
import io.oneheap.replication.block.FileNames;
import io.oneheap.replication.block.Preamble;
import io.oneheap.replication.disk.PrivateFiles;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;

/**
 * Says what an archive holds. It is replaced in one step, after all that it names is on disk. So
 * whatever else is there is left over from a killed follower, and whatever is missing is damage.
 *
 * @param follower the random id by which servers know this archive's follower
 * @param maxBytes the operator's bound, or 0 for none
 * @param lastChapter is below {@code firstChapter} until there is a moment
 * @param lastBytes how much of the last chapter counts
 */
record Head(long follower, long maxBytes, long firstChapter, long lastChapter, long lastBytes) {
  static final String FILE = "head";
  static final String DRAFT = FILE + FileNames.DRAFT_SUFFIX;

  private static final int BODY_BYTES = 5 * Long.BYTES + Integer.BYTES;

  static Head empty(long follower) {
    return new Head(follower, 0, 1, 0, 0);
  }

  static Head read(Path directory) throws IOException {
    Path file = directory.resolve(FILE);
    if (!Files.isRegularFile(file)) {
      throw new ArchiveException(
          directory + " is not an archive of `oneheap backup --follow`: it has no file \"head\".");
    }
    try (InputStream in = Files.newInputStream(file)) {
      boolean beginsWell = Preamble.check(in.readNBytes(Preamble.BYTES), file.toString());
      byte[] body = in.readNBytes(BODY_BYTES);
      if (!beginsWell || body.length < BODY_BYTES || !Bytes.isSealed(body)) {
        throw ArchiveException.damaged(file, 0);
      }
      ByteBuffer fields = Bytes.wrap(body);
      return new Head(
          fields.getLong(), fields.getLong(), fields.getLong(), fields.getLong(), fields.getLong());
    }
  }

  void write(Path directory) throws IOException {
    byte[] body = new byte[BODY_BYTES];
    ByteBuffer fields = Bytes.wrap(body).putLong(follower).putLong(maxBytes);
    fields.putLong(firstChapter).putLong(lastChapter).putLong(lastBytes);
    ByteBuffer all = ByteBuffer.allocate(Preamble.BYTES + BODY_BYTES);
    all.put(Preamble.bytes()).put(Bytes.seal(body));
    Path draft = PrivateFiles.create(directory.resolve(DRAFT));
    Files.write(draft, all.array(), StandardOpenOption.DSYNC);
    Files.move(draft, directory.resolve(FILE), StandardCopyOption.ATOMIC_MOVE);
  }

  boolean isEmpty() {
    return lastChapter < firstChapter;
  }

  Head withMaxBytes(long bytes) {
    return new Head(follower, bytes, firstChapter, lastChapter, lastBytes);
  }

  Head withoutFirstChapter() {
    return new Head(follower, maxBytes, firstChapter + 1, lastChapter, lastBytes);
  }

  Head endingAt(long chapter, long bytes) {
    return new Head(follower, maxBytes, firstChapter, chapter, bytes);
  }
}
