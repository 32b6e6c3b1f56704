package io.oneheap.spring.stored;

/** The last published reading of the clock by which sessions expire. Its monitor guards it. */
public final class StoredClock {
  private long millis = System.currentTimeMillis();

  /** The wall clock of the node that published the reading. */
  private long wallMillis = millis;

  /** Needs no lock. */
  public long millis() {
    return millis;
  }

  /** Never sets the clock back. */
  public synchronized void advanceTo(long reading) {
    millis = Math.max(millis, reading);
    wallMillis = System.currentTimeMillis();
  }

  /** Adds the time for which no node ran, which only wall clocks can tell. */
  public synchronized void addDowntime() {
    advanceTo(millis + System.currentTimeMillis() - wallMillis);
  }
}
