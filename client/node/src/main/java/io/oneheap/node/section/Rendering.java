package io.oneheap.node.section;

import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** What the runtime tells a thread's {@link Seal} about a rendering, and may ask of it. */
public interface Rendering {
  /** Notes that the top object is unshared, and of a type with this habit. */
  void beginsUnshared(LockingHabit ofTop);

  /** Returns whether it is worth preparing to run again. */
  boolean isLikelyToLock();

  /** Has the seal count only if a test passes, which {@link #check} runs once. */
  void require(BooleanSupplier test);

  /** Returns whether the thread is in a rendering that is sealed, or may yet be. */
  boolean isUnbroken();

  /** Has the rendering's later locks show every saved change. */
  void breakOpen();

  /**
   * Returns whether the rendering is sealed, running any test. Call it outside the node's mutex.
   */
  boolean check();

  /** Returns whether the rendering had better start again, to show one moment. */
  boolean isSplitByFault();

  /** Returns whether this run has thrown at an inner lock, and has stayed sealed since. */
  boolean isAbandoned();

  /** Does {@link #isAbandoned}, which is false from then on. */
  boolean takeAbandoned();

  /** Has the next rendering's first run take a new moment at each lock that has changed. */
  void beCarefulNext();

  /** Returns how often this run has taken a new moment that another run might not need. */
  int avoidableSplits();

  /** Begins another run, in the moment in which the last one ended if that is still open. */
  void runAgain(boolean hasMoment);

  /** Precedes a lock of the program's, and says whether its body is known only to read. */
  void noteBody(boolean onlyReads);

  /** Notes that output has left the renderer's own buffer. */
  void noteOutput();

  boolean hasWrittenOut();

  /** Keeps the runtime's note of what the rendering's unshared objects held as it began. */
  void keepUnsharedState(@Nullable Object state);

  @Nullable Object unsharedState();
}
