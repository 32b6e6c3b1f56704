package io.oneheap.replication.storage;

/**
 * How far a server's log is known to have reached on its disk. It is noted after the fact, so a
 * directory that holds less has lost something, and no crash makes it look so.
 *
 * @param filesEnd where the log's files ended
 * @param saved a position up to which the log was both saved and forced here
 */
public record LogExtent(long filesEnd, long saved) {
  public static final LogExtent NONE = new LogExtent(0, 0);

  /** That of a directory which an earlier release wrote. */
  static final LogExtent UNKNOWN = new LogExtent(-1, 0);
}
