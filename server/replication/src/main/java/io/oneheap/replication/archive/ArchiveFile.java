package io.oneheap.replication.archive;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The name of one of an archive's files.
 *
 * @param stripe a stripe's id, or 0 for a chapter
 * @param number a position in that stripe's log, or the chapter's number
 */
record ArchiveFile(Kind kind, long stripe, long number) {
  private static final Pattern NAME =
      Pattern.compile("(chapter|snapshot|draft|log)(?:-([0-9a-f]{16}))?-([0-7][0-9a-f]{15})");

  /** What a file holds. */
  enum Kind {
    /** Consecutive moments that start from the same snapshots. */
    CHAPTER,
    /** A stripe's state, in the format of a backup. */
    SNAPSHOT,
    /** A snapshot that is being copied. */
    DRAFT,
    /** Whole blocks of a stripe's log. */
    LOG
  }

  static ArchiveFile chapter(long number) {
    return new ArchiveFile(Kind.CHAPTER, 0, number);
  }

  /** Returns those in a directory, by rising number. */
  static List<ArchiveFile> list(Path directory) throws IOException {
    try (Stream<Path> paths = Files.list(directory)) {
      return paths
          .map(path -> NAME.matcher(path.getFileName().toString()))
          .filter(Matcher::matches)
          .map(ArchiveFile::parse)
          .sorted(Comparator.comparingLong(ArchiveFile::number))
          .toList();
    }
  }

  private static ArchiveFile parse(Matcher name) {
    return new ArchiveFile(
        Kind.valueOf(name.group(1).toUpperCase(Locale.ROOT)),
        name.group(2) == null ? 0 : HexFormat.fromHexDigitsToLong(name.group(2)),
        HexFormat.fromHexDigitsToLong(name.group(3)));
  }

  Path in(Path directory) {
    String owner = stripe == 0 ? "" : "-%016x".formatted(stripe);
    return directory.resolve(
        "%s%s-%016x".formatted(kind.name().toLowerCase(Locale.ROOT), owner, number));
  }
}
