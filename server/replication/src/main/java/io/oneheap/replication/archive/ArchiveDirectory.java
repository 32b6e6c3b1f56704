package io.oneheap.replication.archive;

import io.oneheap.replication.disk.PrivateFiles;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** An archive's files, for the one process that may change them. It knows the room they take. */
final class ArchiveDirectory implements Closeable {
  private static final String LOCK = "follower.lock";

  /** What a new directory may hold, also after a start that was killed. */
  private static final Set<String> HARMLESS = Set.of(LOCK, Head.DRAFT, "lost+found");

  /** One large force would stall a server that shares this disk. */
  private static final long FORCE_EVERY_BYTES = 4 << 20;

  final Path path;
  private final FileChannel lock;
  private final Map<ArchiveFile, Long> sizes = new HashMap<>();
  private final Map<ArchiveFile, FileChannel> unforced = new HashMap<>();
  private long unforcedBytes;
  private boolean hasNewNames;

  /** Creates the directory if need be, and locks it. */
  ArchiveDirectory(Path path) throws IOException {
    this.path = path;
    if (Files.exists(path) && !Files.exists(path.resolve(Head.FILE)) && !isUnused(path)) {
      throw new ArchiveException(
          path + " is neither an archive nor an empty directory. Name a new directory.");
    }
    Path lockFile = PrivateFiles.create(Files.createDirectories(path).resolve(LOCK));
    this.lock = FileChannel.open(lockFile, StandardOpenOption.WRITE);
    if (lock.tryLock() == null) {
      lock.close();
      throw new ArchiveException(
          "Another follower is writing to " + path + ". Stop it, or name another directory.");
    }
    for (ArchiveFile file : ArchiveFile.list(path)) {
      sizes.put(file, Files.size(file.in(path)));
    }
  }

  private static boolean isUnused(Path path) throws IOException {
    if (!Files.isDirectory(path)) {
      return false;
    }
    try (Stream<Path> files = Files.list(path)) {
      return files.allMatch(file -> HARMLESS.contains(file.getFileName().toString()));
    }
  }

  List<ArchiveFile> files() {
    return List.copyOf(sizes.keySet());
  }

  long bytes(ArchiveFile file) {
    return sizes.getOrDefault(file, 0L);
  }

  long bytesOf(Predicate<ArchiveFile> which) {
    return sizes.keySet().stream().filter(which).mapToLong(this::bytes).sum();
  }

  /** Throws if something else has deleted or shortened a file. */
  void requireWhole(ArchiveFile file) throws ArchiveException {
    if (file.in(path).toFile().length() < bytes(file)) {
      throw new ArchiveException(
          file.in(path)
              + " is missing or cut off, and new moments need it. Follow the heap into a new directory.");
    }
  }

  /** Counts a file that the caller writes. */
  void reserve(ArchiveFile file, long bytes) {
    sizes.put(file, bytes);
  }

  void append(ArchiveFile file, ByteBuffer bytes) throws IOException {
    FileChannel out = unforced.get(file);
    if (out == null) {
      hasNewNames |= !sizes.containsKey(file);
      out = FileChannel.open(PrivateFiles.create(file.in(path)), StandardOpenOption.APPEND);
      unforced.put(file, out);
    }
    if (out.size() != bytes(file)) {
      throw ArchiveException.damaged(file.in(path), out.size());
    }
    sizes.put(file, bytes(file) + bytes.remaining());
    while (bytes.hasRemaining()) {
      unforcedBytes += out.write(bytes);
    }
    if (unforcedBytes >= FORCE_EVERY_BYTES) {
      forceFiles();
    }
  }

  void rename(ArchiveFile from, ArchiveFile to) throws IOException {
    Files.move(from.in(path), to.in(path), StandardCopyOption.ATOMIC_MOVE);
    sizes.put(to, bytes(from));
    sizes.remove(from);
    hasNewNames = true;
  }

  /** Cuts a file down to so many bytes, or deletes it if that leaves none. */
  void truncate(ArchiveFile file, long bytes) throws IOException {
    forceFiles();
    if (bytes <= 0) {
      Files.deleteIfExists(file.in(path));
      sizes.remove(file);
    } else if (bytes < bytes(file)) {
      try (FileChannel out = FileChannel.open(file.in(path), StandardOpenOption.WRITE)) {
        out.truncate(bytes).force(true);
      }
      sizes.put(file, bytes);
    }
  }

  /** Forces all that has been written, and then replaces the head. */
  void commit(Head head) throws IOException {
    forceFiles();
    try (FileChannel names = FileChannel.open(path)) {
      if (hasNewNames) {
        names.force(true);
        hasNewNames = false;
      }
      head.write(path);
      names.force(true);
    }
  }

  private void forceFiles() throws IOException {
    for (FileChannel file : unforced.values()) {
      file.force(false);
    }
    closeFiles();
  }

  private void closeFiles() throws IOException {
    for (FileChannel file : unforced.values()) {
      file.close();
    }
    unforced.clear();
    unforcedBytes = 0;
  }

  @Override
  public void close() throws IOException {
    try (lock) {
      closeFiles();
    }
  }
}
