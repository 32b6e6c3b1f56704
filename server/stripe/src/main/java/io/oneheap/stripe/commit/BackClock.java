package io.oneheap.stripe.commit;

/** What the back knows of the {@link Clock}. It never runs ahead of the records that it applies. */
public final class BackClock {
  private final SavedState saved;
  private long toldThrough;
  private long highestShown;

  BackClock(SavedState saved) {
    this.saved = saved;
  }

  void hear(long through, long shown) {
    toldThrough = through;
    highestShown = shown;
  }

  /** See {@link Clock#through}. */
  public long through() {
    return Math.max(saved.lastStamp(), toldThrough);
  }

  public long highestShown() {
    return highestShown;
  }

  /** See {@link Clock#awaitsCeiling}. */
  public boolean awaitsCeiling() {
    return highestShown > saved.stampBound();
  }
}
