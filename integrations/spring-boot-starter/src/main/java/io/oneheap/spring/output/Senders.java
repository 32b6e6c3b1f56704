package io.oneheap.spring.output;

/**
 * Has one client's output follow the changes of whoever sends it. The sending thread calls it just
 * before its output. Thread-safe.
 */
public interface Senders {
  /** Saves the request that this thread works for, or holds output back until that has. */
  void follow(boolean maySave);

  /** Also waits for the block that this thread is in, if a save would split it. */
  void followWholeBlock();

  /** Saves what this thread has written in its block so far. */
  void saveBlock();
}
