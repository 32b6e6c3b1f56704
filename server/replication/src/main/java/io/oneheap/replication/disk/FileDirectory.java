package io.oneheap.replication.disk;

import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A real directory, locked against other servers until it is closed. Thread-safe. */
public final class FileDirectory implements Directory, Closeable {
  private static final String LOCK_FILE = "lock";

  // Closing any channel on a file drops the whole process's lock on it, so a second user in this
  // process must be turned away before it opens the lock file.
  private static final Set<Path> LOCKED = ConcurrentHashMap.newKeySet();

  private final Path path;
  private final FileChannel lock;
  private final Map<String, FileChannel> channels = new HashMap<>(); // Guarded by this.

  /** The files that have been opened, by their present names. Changed under this, as they open. */
  private final Map<String, FileSamples> expected = new ConcurrentHashMap<>();

  /** Renames and deletions share it, so that the search for lost files meets none halfway. */
  private final ReadWriteLock names = new ReentrantReadWriteLock();

  /** A file that somebody else has deleted or replaced. Writes to it would still succeed. */
  private volatile @Nullable String lost;

  /** Only one caller hears of a failed sync, so no other may sync until that is noted. */
  private final Object syncing = new Object();

  /** The system may drop what a failed sync left unwritten, and the next would then succeed. */
  private volatile @Nullable IOException failedSync;

  private FileDirectory(Path path, FileChannel lock) {
    this.path = path;
    this.lock = lock;
  }

  /** Opens and locks a directory, which it makes if there is none. */
  public static FileDirectory open(Path directory) throws IOException {
    Path path = makeDurably(directory.toAbsolutePath()).toRealPath();
    if (!LOCKED.add(path)) {
      throw inUse(path);
    }
    try {
      restrict(path);
      return new FileDirectory(path, lock(path));
    } catch (IOException e) {
      LOCKED.remove(path);
      throw e;
    }
  }

  /** Returns whether a server or a command has this directory open. */
  public static boolean isInUse(Path directory) throws IOException {
    Path file = directory.resolve(LOCK_FILE);
    if (!Files.exists(file)) {
      return false;
    } else if (LOCKED.contains(directory.toRealPath())) {
      return true;
    }
    try (FileChannel channel = FileChannel.open(file, READ)) {
      return channel.tryLock(0, Long.MAX_VALUE, true) == null;
    }
  }

  private static Path makeDurably(Path path) throws IOException {
    Path parent = path.getParent();
    if (parent != null && !Files.isDirectory(path)) {
      makeDurably(parent);
      PrivateFiles.giveToOwnerOfDirectory(Files.createDirectories(path));
      try (FileChannel channel = FileChannel.open(parent, READ)) {
        channel.force(true);
      }
    }
    return path;
  }

  /** A directory that holds others may have other users. Its files are private all the same. */
  private static void restrict(Path path) throws IOException {
    try (Stream<Path> entries = Files.list(path)) {
      if (entries.noneMatch(Files::isDirectory)) {
        PrivateFiles.restrict(path);
      }
    }
  }

  private static FileChannel lock(Path path) throws IOException {
    FileChannel channel = FileChannel.open(PrivateFiles.create(path.resolve(LOCK_FILE)), WRITE);
    try {
      if (channel.tryLock() == null) {
        throw inUse(path);
      }
      return channel;
    } catch (IOException e) {
      channel.close();
      throw e;
    }
  }

  private static IOException inUse(Path path) {
    return new IOException(
        path + " is in use by another server. Stop that one, or give each its own directory.");
  }

  @Override
  public SortedMap<String, Long> list() throws IOException {
    SortedMap<String, Long> sizes = new TreeMap<>();
    try (DirectoryStream<Path> files = Files.newDirectoryStream(path, Files::isRegularFile)) {
      for (Path file : files) {
        sizes.put(file.getFileName().toString(), Files.size(file));
      }
    }
    sizes.remove(LOCK_FILE);
    return sizes;
  }

  @Override
  public void read(String file, long offset, ByteBuffer target) throws IOException {
    FileChannel channel = channel(file);
    long base = offset - target.position();
    while (target.hasRemaining()) {
      if (channel.read(target, base + target.position()) < 0) {
        throw new EOFException(path.resolve(file) + " ends too soon");
      }
    }
  }

  @Override
  public void create(String file) throws IOException {
    delete(file);
    PrivateFiles.create(path.resolve(file));
  }

  @Override
  public void write(String file, long offset, ByteBuffer source) throws IOException {
    FileChannel channel;
    FileSamples samples;
    synchronized (this) {
      channel = channel(file);
      samples = expected.getOrDefault(file, new FileSamples());
    }
    samples.write(channel, offset, source);
  }

  @Override
  public void force(String file) throws IOException {
    requireWhole();
    channel(file).force(false); // fdatasync, which covers a change of size.
  }

  @Override
  public void rename(String from, String to) throws IOException {
    names.readLock().lock();
    try {
      Files.move(path.resolve(from), path.resolve(to), StandardCopyOption.ATOMIC_MOVE);
      synchronized (this) {
        expected.put(to, Objects.requireNonNullElseGet(expected.remove(from), FileSamples::new));
      }
    } finally {
      names.readLock().unlock();
    }
    closeChannel(from);
    closeChannel(to);
  }

  @Override
  public void delete(String file) throws IOException {
    names.readLock().lock();
    try {
      GradualDeletion.delete(path.resolve(file));
      synchronized (this) {
        expected.remove(file);
      }
    } finally {
      names.readLock().unlock();
    }
    closeChannel(file);
  }

  @Override
  public void forceNames() throws IOException {
    // A failure to open it, as when descriptors run out, loses nothing and may be tried again.
    try (FileChannel channel = FileChannel.open(path, READ)) {
      synchronized (syncing) {
        try {
          channel.force(true);
        } catch (IOException e) {
          failedSync = e;
        }
      }
    }
    requireWhole();
  }

  @Override
  public long freeBytes() throws IOException {
    lookForLostFiles();
    requireWhole();
    return path.toFile().getUsableSpace(); // A FileStore would need a spare file descriptor.
  }

  private void lookForLostFiles() {
    if (lost == null && names.writeLock().tryLock()) {
      try {
        lost =
            expected.entrySet().stream()
                .filter(file -> !file.getValue().areIn(path.resolve(file.getKey())))
                .map(Map.Entry::getKey)
                .findAny()
                .orElse(null);
      } finally {
        names.writeLock().unlock();
      }
    }
  }

  private void requireWhole() throws IOException {
    String file = lost;
    if (file != null) {
      throw new LostFileException(path.resolve(file));
    }
    IOException failure = failedSync;
    if (failure != null) {
      throw new LostFileException(path, failure);
    }
  }

  @Override
  public synchronized void close() throws IOException {
    if (lock.isOpen()) {
      try (lock) {
        for (FileChannel channel : channels.values()) {
          channel.close();
        }
      } finally {
        LOCKED.remove(path);
      }
    }
  }

  @Override
  public String toString() {
    return path.toString();
  }

  private synchronized FileChannel channel(String file) throws IOException {
    if (!lock.isOpen()) {
      throw new ClosedChannelException();
    }
    FileChannel channel = channels.get(file);
    if (channel == null) {
      PrivateFiles.restrict(path.resolve(file));
      channel = FileChannel.open(path.resolve(file), READ, WRITE);
      channels.put(file, channel);
      expected.putIfAbsent(file, new FileSamples());
    }
    return channel;
  }

  // Closing a large deleted file frees its blocks, which is slow, so it happens outside the lock.
  private void closeChannel(String file) throws IOException {
    FileChannel channel;
    synchronized (this) {
      channel = channels.remove(file);
    }
    if (channel != null) {
      channel.close();
    }
  }
}
