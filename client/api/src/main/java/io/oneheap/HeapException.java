package io.oneheap;

import org.jspecify.annotations.Nullable;

/** The base of everything that OneHeap throws. The message names the cause and the remedy. */
public abstract class HeapException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private static final String LOCAL_EFFECTS =
      " But the block has changed an unshared counter or map entry, or used an unshared lock, and"
          + " that is not undone. If a worker polls such data for jobs, look before repeating the"
          + " work.";

  private volatile boolean isNoted;

  protected HeapException(String message) {
    super(message);
  }

  /**
   * Tells whether a block that has saved nothing has left changes in this JVM that a worker may
   * find by polling: an unshared counter, a map's computed entry, or data under an unshared lock. A
   * repeat makes those again. That only adds to statistics, but it gives such a worker two jobs.
   *
   * <p>Ask a {@link LeaseExpiredException}, a {@link HeapUnavailableException} or a plain {@link
   * BatchRefusedException}. After the classes that say to look, do so whatever this returns.
   */
  public final boolean hasLocalEffects() {
    return String.valueOf(getMessage()).contains(LOCAL_EFFECTS); // A copy keeps only that.
  }

  /** Makes {@link #hasLocalEffects} true, and has the message say so. Not for programs. */
  public final void noteLocalEffects() {
    if (!hasLocalEffects()) {
      isNoted = true;
    }
  }

  @Override
  public @Nullable String getMessage() {
    return isNoted ? super.getMessage() + LOCAL_EFFECTS : super.getMessage();
  }
}
