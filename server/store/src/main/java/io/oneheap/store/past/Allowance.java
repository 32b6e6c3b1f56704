package io.oneheap.store.past;

/** How much work a read of the past may still do, in bytes moved. Its last step may overdraw. */
public final class Allowance {
  private long bytesLeft;

  public Allowance(long bytes) {
    bytesLeft = bytes;
  }

  public void spend(long bytes) {
    bytesLeft -= bytes;
  }

  public boolean isSpent() {
    return bytesLeft <= 0;
  }

  public long bytesLeft() {
    return bytesLeft;
  }
}
