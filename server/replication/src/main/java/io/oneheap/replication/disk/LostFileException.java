package io.oneheap.replication.disk;

import java.io.IOException;
import java.nio.file.Path;

/**
 * A directory has lost a file while it was open, or may have, and so is no longer a copy of its
 * stripe.
 */
public final class LostFileException extends IOException {
  private static final long serialVersionUID = 1;

  LostFileException(Path file) {
    super(
        file
            + " was deleted, moved or overwritten while the server ran, so this server saves nothing more. Put back what was moved and restart it. It copies the rest from the other servers.");
  }

  LostFileException(Path directory, IOException failedSync) {
    super(
        "The disk failed to sync the directory %s (%s), and may lack some of its files, so this server saves nothing more. Repair the disk, mount it again and restart the server."
            .formatted(directory, failedSync.getMessage()),
        failedSync);
  }
}
