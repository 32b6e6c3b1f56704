package io.oneheap.replication;

import io.oneheap.replication.disk.Directory;
import java.io.IOException;

/** The explicit commands on a stopped server's directory. Their exceptions are fit to show. */
@SuppressWarnings("DoNotCallSuggester")
public final class DataDirectory {
  private DataDirectory() {}

  /** Returns whether the directory holds no heap, whole or damaged. */
  public static boolean isEmpty(Directory directory) throws IOException {
    throw new UnsupportedOperationException();
  }

  /** Creates an empty heap. Each server of the stripe takes the same id, which must not be 0. */
  public static void createHeap(Directory directory, long heap) throws IOException {
    throw new UnsupportedOperationException();
  }

  /** Makes this directory the only source of a heap with a new id. */
  public static Survivor restartFromSurvivor(Directory directory, long newHeap) throws IOException {
    throw new UnsupportedOperationException();
  }
}
