package io.oneheap.replication.disk;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps files that may hold an application's data from other users. */
public final class PrivateFiles {
  private static final Logger LOG = LoggerFactory.getLogger(PrivateFiles.class);
  private static final String UID = "unix:uid";
  private static final int ROOT = 0;
  private static final Set<PosixFilePermission> OWNER =
      PosixFilePermissions.fromString("rwx------");

  private PrivateFiles() {}

  /** Makes an empty private file, or makes the one that is there private. */
  public static Path create(Path file) throws IOException {
    try {
      Files.createFile(
          file, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
      giveToOwnerOfDirectory(file);
      return file;
    } catch (FileAlreadyExistsException e) {
      restrict(file);
      return file;
    }
  }

  /** What root makes in a server's directory must be readable by that server. */
  static void giveToOwnerOfDirectory(Path file) throws IOException {
    if (Files.getAttribute(file, UID, NOFOLLOW_LINKS).equals(ROOT)) {
      Object owner = Files.getAttribute(file.toAbsolutePath().resolveSibling("."), UID);
      if (!owner.equals(ROOT)) {
        Files.setAttribute(file, UID, owner, NOFOLLOW_LINKS);
      }
    }
  }

  /** Takes away all but the owner's permissions. */
  static void restrict(Path path) throws IOException {
    Set<PosixFilePermission> permissions = Files.getPosixFilePermissions(path);
    if (permissions.retainAll(OWNER)) {
      try {
        Files.setPosixFilePermissions(path, permissions);
      } catch (FileSystemException e) {
        LOG.warn("Other users may be able to read {}, and only its owner can change that", path);
      }
    }
  }
}
