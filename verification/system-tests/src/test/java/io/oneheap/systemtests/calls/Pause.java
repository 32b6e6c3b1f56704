package io.oneheap.systemtests.calls;

/** Holds a block up, and runs nothing that could tell another thread of it. */
final class Pause {
  volatile boolean isOver;

  /** Has another thread hold a lock until the pause is over. */
  static Pause holding(Object monitor) {
    Pause pause = new Pause();
    Job.run(() -> pause.passUnder(monitor)).awaitIn("Pause.pass(");
    return pause;
  }

  private void passUnder(Object monitor) {
    synchronized (monitor) {
      pass();
    }
  }

  void pass() {
    while (!isOver) {
      try {
        Thread.sleep(1);
      } catch (InterruptedException e) {
        throw new IllegalStateException(e);
      }
    }
  }
}
