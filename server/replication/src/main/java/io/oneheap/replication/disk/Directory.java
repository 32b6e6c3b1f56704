package io.oneheap.replication.disk;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.SortedMap;

/**
 * One server's files. Calls block. After a power loss, bytes that were not forced may be lost or
 * torn, and so may changes of names since the last {@link #forceNames}.
 */
public interface Directory {
  /** Returns each file's name and its size in bytes. */
  SortedMap<String, Long> list() throws IOException;

  /** Fills what remains of {@code target}, or throws if the file ends first. */
  void read(String file, long offset, ByteBuffer target) throws IOException;

  /** Makes an empty file, in place of any other of that name. */
  void create(String file) throws IOException;

  /** Writes what remains of {@code source} to a file that exists, which grows if need be. */
  void write(String file, long offset, ByteBuffer source) throws IOException;

  void force(String file) throws IOException;

  /** Renames a file in one step, in place of any other of that name. */
  void rename(String from, String to) throws IOException;

  /** Deletes a file, if it exists. */
  void delete(String file) throws IOException;

  /**
   * Makes every creation, rename and deletion so far durable. Once the disk has failed at that,
   * this always throws, and so does every force.
   */
  void forceNames() throws IOException;

  /** Also checks the directory. Once a file has vanished, this throws, and so does every force. */
  long freeBytes() throws IOException;
}
