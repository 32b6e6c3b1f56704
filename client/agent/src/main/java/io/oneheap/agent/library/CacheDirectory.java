package io.oneheap.agent.library;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Where each {@link CacheFile} lies. The files hold code, and old ones are deleted, so no other
 * user may be able to change the directory, or the way to it.
 */
final class CacheDirectory {
  private static final int MOST_FILES = 8;
  private static final String OWN_NAMES = "[0-9a-f]{1,16}|new[0-9]+";
  private static final int ROOT = 0;
  private static final int OTHERS_MAY_WRITE = 0b000_010_010;
  private static final int STICKY = 1 << 9;
  private static final Set<PosixFilePermission> PRIVATE =
      PosixFilePermissions.fromString("rwx------");

  private final int user;
  private final Path path;

  /** Makes the directory under {@code caches} if it is missing, and throws if it is not safe. */
  CacheDirectory(Path caches, int user) throws IOException {
    this.user = user;
    if (!Files.isDirectory(caches)) {
      Files.createDirectories(caches, PosixFilePermissions.asFileAttribute(PRIVATE));
    }
    Path real = caches.toRealPath();
    for (Path above = real; above != null; above = above.getParent()) {
      int mode = number(above, "mode");
      boolean open = (mode & OTHERS_MAY_WRITE) != 0 && (mode & STICKY) == 0;
      if (open || (!isOwn(above) && number(above, "uid") != ROOT)) {
        throw new IOException("Another user can change " + above);
      }
    }
    this.path = claim(claim(real.resolve("oneheap")).resolve("woven"));
  }

  /** Opens the directory of this process's user. */
  static CacheDirectory open() throws IOException {
    Path home = Path.of(System.getProperty("user.home"));
    String chosen = System.getenv("XDG_CACHE_HOME");
    Path caches = chosen == null || chosen.isEmpty() ? home.resolve(".cache") : Path.of(chosen);
    if (!caches.isAbsolute()) {
      throw new IOException("The user has no home directory");
    }
    Path self = Path.of("/proc/self");
    return new CacheDirectory(
        caches, (int) Files.getAttribute(Files.exists(self) ? self : home, "unix:uid"));
  }

  Path file(long key) {
    return path.resolve(Long.toHexString(key));
  }

  /** Returns whether the entry exists, and is this user's own. */
  boolean isOwn(Path entry) throws IOException {
    return Files.exists(entry, NOFOLLOW_LINKS) && number(entry, "uid") == user;
  }

  /** Replaces a file in one step, and deletes the cache's oldest. */
  void write(Path file, byte[] bytes) throws IOException {
    Path whole = Files.write(Files.createTempFile(path, "new", ""), bytes);
    Files.move(whole, file, StandardCopyOption.ATOMIC_MOVE);
    Map<Path, Long> ages = new HashMap<>();
    try (Stream<Path> files = Files.list(path)) {
      files
          .filter(each -> each.getFileName().toString().matches(OWN_NAMES))
          .forEach(each -> ages.put(each, -each.toFile().lastModified()));
    }
    for (Map.Entry<Path, Long> old :
        ages.entrySet().stream().sorted(Map.Entry.comparingByValue()).skip(MOST_FILES).toList()) {
      Files.deleteIfExists(old.getKey());
    }
  }

  private Path claim(Path directory) throws IOException {
    try {
      Files.createDirectory(directory, PosixFilePermissions.asFileAttribute(PRIVATE));
    } catch (FileAlreadyExistsException e) {
      if (!isOwn(directory) || !Files.isDirectory(directory, NOFOLLOW_LINKS)) {
        throw e;
      }
      if ((number(directory, "mode") & OTHERS_MAY_WRITE) != 0) {
        Files.setPosixFilePermissions(directory, PRIVATE);
      }
    }
    return directory;
  }

  private static int number(Path entry, String attribute) throws IOException {
    return (int) Files.getAttribute(entry, "unix:" + attribute, NOFOLLOW_LINKS);
  }
}
