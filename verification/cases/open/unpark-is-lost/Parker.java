package check;

import static check.Kit.expect;
import static check.Kit.root;
import static check.Kit.say;

import java.util.concurrent.locks.LockSupport;

/** The program that {@code run} starts. */
public class Parker {
  int count;
  static volatile boolean stop, working;

  /** Returns whether the worker ends when it is told to. */
  static boolean stops(Runnable work, Runnable meanwhile) throws InterruptedException {
    stop = working = false;
    Thread worker =
        new Thread(
            () -> {
              while (!stop) {
                working = true;
                work.run();
                LockSupport.park();
              }
            });
    Runnable tell =
        () -> {
          worker.start();
          while (!working) {
            Thread.onSpinWait();
          }
          meanwhile.run();
          stop = true;
          LockSupport.unpark(worker);
        };
    if (meanwhile == BLOCKED) {
      synchronized (shared) {
        tell.run();
        pause();
      }
    } else {
      tell.run();
    }
    worker.join(3000);
    return !worker.isAlive();
  }

  static Parker shared;
  static final Runnable BLOCKED = Parker::pause;

  static void pause() {
    try {
      Thread.sleep(100);
    } catch (InterruptedException e) {
      throw new IllegalStateException(e);
    }
  }

  public static void main(String[] args) {
    Kit.main(
        () -> {
          shared = root("shared", Parker::new);
          Runnable add =
              () -> {
                synchronized (shared) {
                  shared.count++;
                }
              };
          int lost = 0;
          for (int i = 0; i < 5; i++) {
            lost += stops(add, () -> {}) ? 0 : 1;
          }
          say(lost + " of 5 lost during a release");
          expect("a worker that is unparked while it saves a change wakes", lost == 0);
          lost = 0;
          for (int i = 0; i < 5; i++) {
            lost += stops(add, BLOCKED) ? 0 : 1;
          }
          say(lost + " of 5 lost behind a monitor");
          expect("a worker that is unparked while it waits for a monitor wakes", lost == 0);
        });
  }
}
