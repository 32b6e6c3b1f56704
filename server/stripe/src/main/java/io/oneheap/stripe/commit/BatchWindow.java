package io.oneheap.stripe.commit;

import io.oneheap.protocol.Limits;
import io.oneheap.protocol.MalformedException;

/**
 * Which of one node's batches are logged and which are saved, during one view. A batch that is held
 * back behind a part counts as logged.
 */
public final class BatchWindow {
  private long lastLogged;
  private long lastSaved;
  private long unsavedBytes;

  public BatchWindow(long lastBatch) {
    this.lastLogged = lastBatch;
    this.lastSaved = lastBatch;
  }

  public boolean hasLogged(long batch) {
    return batch <= lastLogged;
  }

  public boolean hasSaved(long batch) {
    return batch <= lastSaved;
  }

  /** Counts a batch as logged, if it is the next one and fits the window. */
  void logging(long batch, long confirmed, int bytes) {
    if (batch != lastLogged + 1) {
      throw new MalformedException("batch " + batch + " follows batch " + lastLogged);
    }
    if (!hasSaved(confirmed)) {
      throw new MalformedException("batch " + confirmed + " is confirmed but has no result");
    }
    // The count bounds batches that are empty, and refusals that are never confirmed.
    if (unsavedBytes >= Limits.WINDOW_BYTES || batch - confirmed > Limits.WINDOW_BYTES) {
      throw new MalformedException("batch " + batch + " is outside the window");
    }
    lastLogged = batch;
    unsavedBytes += bytes;
  }

  /** The node's expiry is saved, so nothing need wait for a batch that was still held back. */
  public void close() {
    lastSaved = lastLogged;
  }

  public void saved(long batch, int bytes) {
    lastSaved = batch;
    unsavedBytes -= bytes;
  }
}
