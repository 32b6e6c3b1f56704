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
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.Stream;

/**
 * Says what an archive holds. It is replaced in one step, after all that it names is on disk. So
 * whatever else is there is left over from a killed follower, and whatever is missing is damage.
 *
 * @param follower the random id by which servers know this archive's follower
 * @param maxBytes the operator's bound, or 0 for none
 * @param lastChapter is below {@code firstChapter} until there is a moment
 * @param lastBytes how much of the last chapter counts
 * @param earlierBytes the lengths of the chapters before the last, newest first. They follow the
 *     rest under a seal of their own. Release 0.3.0 ignores and drops them, so some may be missing
 */
record Head(
    long follower,
    long maxBytes,
    long firstChapter,
    long lastChapter,
    long lastBytes,
    List<Long> earlierBytes) {
  static final String FILE = "head";
  static final String DRAFT = FILE + FileNames.DRAFT_SUFFIX;

  private static final int BODY_BYTES = 5 * Long.BYTES + Integer.BYTES;

  static Head empty(long follower) {
    return new Head(follower, 0, 1, 0, 0, List.of());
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
          fields.getLong(),
          fields.getLong(),
          fields.getLong(),
          fields.getLong(),
          fields.getLong(),
          readLengths(in.readAllBytes(), file));
    }
  }

  private static List<Long> readLengths(byte[] tail, Path file) throws ArchiveException {
    if (tail.length > 0 && (tail.length % Long.BYTES != Integer.BYTES || !Bytes.isSealed(tail))) {
      throw ArchiveException.damaged(file, Preamble.BYTES + BODY_BYTES);
    }
    ByteBuffer lengths = Bytes.wrap(tail);
    return Stream.generate(lengths::getLong).limit(tail.length / Long.BYTES).toList();
  }

  void write(Path directory) throws IOException {
    byte[] body = new byte[BODY_BYTES];
    ByteBuffer fields = Bytes.wrap(body).putLong(follower).putLong(maxBytes);
    fields.putLong(firstChapter).putLong(lastChapter).putLong(lastBytes);
    byte[] tail = new byte[earlierBytes.size() * Long.BYTES + Integer.BYTES];
    earlierBytes.forEach(Bytes.wrap(tail)::putLong);
    ByteBuffer all = ByteBuffer.allocate(Preamble.BYTES + BODY_BYTES + tail.length);
    all.put(Preamble.bytes()).put(Bytes.seal(body)).put(Bytes.seal(tail));
    Path draft = PrivateFiles.create(directory.resolve(DRAFT));
    Files.write(draft, all.array(), StandardOpenOption.DSYNC);
    Files.move(draft, directory.resolve(FILE), StandardCopyOption.ATOMIC_MOVE);
  }

  boolean isEmpty() {
    return lastChapter < firstChapter;
  }

  /** Returns how long a chapter must be, if that is known. */
  OptionalLong bytesOf(long chapter) {
    int age = Math.toIntExact(lastChapter - chapter);
    return age > earlierBytes.size()
        ? OptionalLong.empty()
        : OptionalLong.of(age == 0 ? lastBytes : earlierBytes.get(age - 1));
  }

  Head withMaxBytes(long bytes) {
    return new Head(follower, bytes, firstChapter, lastChapter, lastBytes, earlierBytes);
  }

  Head withoutFirstChapter() {
    return new Head(follower, maxBytes, firstChapter + 1, lastChapter, lastBytes, earlierBytes);
  }

  Head endingAt(long chapter, long bytes) {
    Stream<Long> ended = chapter == lastChapter ? Stream.empty() : Stream.of(lastBytes);
    List<Long> earlier =
        Stream.concat(ended, earlierBytes.stream()).limit(chapter - firstChapter).toList();
    return new Head(follower, maxBytes, firstChapter, chapter, bytes, earlier);
  }
}
