package com.larkspur;

/** The travel news at the top of every page. It is read without a lock. */
public final class Notice {
  private long revision;
  private long postedAtMillis;

  Notice() {}

  /** How many times it has been posted. */
  public synchronized long revision() {
    return revision;
  }

  /** When it was last posted. The time never goes back, even if a node's clock does. */
  public long postedAtMillis() {
    return postedAtMillis;
  }

  public synchronized void post() {
    revision++;
    postedAtMillis = Math.max(postedAtMillis, System.currentTimeMillis());
  }
}
