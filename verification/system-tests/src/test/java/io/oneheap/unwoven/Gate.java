package io.oneheap.unwoven;

/** A library that runs its caller's code under its own monitor. */
public final class Gate {
  private int passed;

  public synchronized int pass(Runnable work) {
    work.run();
    return ++passed;
  }

  public int passInBlock(Runnable work) {
    synchronized (this) {
      work.run();
      return ++passed;
    }
  }
}
