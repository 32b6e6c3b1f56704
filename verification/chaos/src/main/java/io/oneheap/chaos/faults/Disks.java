package io.oneheap.chaos.faults;

import io.oneheap.cluster.Directories;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;

/** Harms the directory of a stopped server, with no knowledge of its format. */
public final class Disks {
  private static final int MOST_TORN_BYTES = 4096;

  private Disks() {}

  /** Makes {@code target} a copy of {@code source}. */
  public static void copy(Path source, Path target) {
    Directories.delete(target);
    try (Stream<Path> paths = Files.walk(source)) {
      for (Path path : paths.toList()) {
        Files.copy(path, target.resolve(source.relativize(path)));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** The files that hold anything, by name. */
  public static List<Path> files(Path directory) {
    try (Stream<Path> paths = Files.walk(directory)) {
      return paths.filter(p -> Files.isRegularFile(p) && p.toFile().length() > 0).sorted().toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Flips one bit before the zeros that may pad the file. */
  public static void flipBit(Path file, Random random) {
    edit(
        file,
        (content, usedBytes) -> {
          long offset = random.nextLong(usedBytes);
          content.seek(offset);
          int flipped = content.read() ^ (1 << random.nextInt(Byte.SIZE));
          content.seek(offset);
          content.write(flipped);
        });
  }

  /** Cuts off the last few bytes that were written, as a power cut in mid-write may. */
  public static void tear(Path file, Random random) {
    edit(
        file,
        (content, usedBytes) ->
            content.setLength(
                usedBytes - 1 - random.nextLong(Math.min(usedBytes, MOST_TORN_BYTES))));
  }

  private interface Edit {
    void apply(RandomAccessFile content, long usedBytes) throws IOException;
  }

  private static void edit(Path file, Edit edit) {
    try (RandomAccessFile content = new RandomAccessFile(file.toFile(), "rw")) {
      byte[] bytes = Files.readAllBytes(file);
      int used = bytes.length;
      while (used > 1 && bytes[used - 1] == 0) {
        used--;
      }
      edit.apply(content, used);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
