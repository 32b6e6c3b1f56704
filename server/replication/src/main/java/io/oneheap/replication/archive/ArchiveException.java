package io.oneheap.replication.archive;

import java.io.IOException;
import java.nio.file.Path;

/** An archive cannot be used as it was asked to be. The message is fit to show. */
public sealed class ArchiveException extends IOException {
  private static final long serialVersionUID = 1;

  /** The archive cannot go on within its bound. */
  public static final class Full extends ArchiveException {
    private static final long serialVersionUID = 1;

    Full(String message) {
      super(message);
    }
  }

  public ArchiveException(String message) {
    super(message);
  }

  static ArchiveException damaged(Path file, long offset) {
    return new ArchiveException(file + " is damaged or cut off at byte " + offset + ".");
  }
}
