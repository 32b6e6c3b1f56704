package check;

import io.oneheap.runtime.sharing.Shared;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;

/** Re-enters a monitor and an explicit lock while another thread has the node's mutex. */
public class Reentry {
  /** A lease that happens to have lapsed does need the mutex, so one success is enough. */
  private static final int ATTEMPTS = 10;

  static class Desk {
    final Lock lock = new ReentrantLock();
  }

  private enum Stage {
    STARTING,
    HOLDING,
    DESCENDING,
    BACK
  }

  private static volatile Stage stage;

  public static void main(String[] args) {
    Kit.main(
        () -> {
          Desk desk = Kit.root(args[0], Desk::new);
          Object mutex =
              args[0].equals("taken") ? field(field(Shared.node(), "runner"), "mutex") : null;
          boolean isBack = false;
          for (int i = 0; i < ATTEMPTS && !isBack; i++) {
            isBack = comesBack(desk, mutex);
          }
          Kit.expect("the re-entries end with the mutex " + args[0], isBack);
        });
  }

  private static boolean comesBack(Desk desk, Object mutex) throws Exception {
    stage = Stage.STARTING;
    Thread holder = Thread.startVirtualThread(() -> hold(desk, desk.lock));
    reaches(Stage.HOLDING, 30);
    call(mutex, "lock");
    stage = Stage.DESCENDING;
    boolean isBack = reaches(Stage.BACK, 1);
    call(mutex, "unlock");
    holder.join();
    return isBack;
  }

  private static void hold(Desk desk, Lock lock) {
    lock.lock();
    try {
      synchronized (desk) {
        descend(desk, lock, 1); // It loads what the next call needs.
        stage = Stage.HOLDING;
        reaches(Stage.DESCENDING, 30);
        descend(desk, lock, 100);
        stage = Stage.BACK;
      }
    } finally {
      lock.unlock();
    }
  }

  private static void descend(Desk desk, Lock lock, int levels) {
    lock.lock();
    try {
      synchronized (desk) {
        if (levels > 0) {
          descend(desk, lock, levels - 1);
        }
      }
    } finally {
      lock.unlock();
    }
  }

  private static boolean reaches(Stage wanted, int seconds) {
    for (long end = Kit.after(seconds); stage != wanted && System.nanoTime() - end < 0; ) {
      Thread.onSpinWait();
    }
    return stage == wanted;
  }

  private static Object field(Object owner, String name) throws ReflectiveOperationException {
    Field field = owner.getClass().getDeclaredField(name);
    field.setAccessible(true);
    return field.get(owner);
  }

  private static void call(Object mutex, String name) throws ReflectiveOperationException {
    if (mutex != null) {
      Method method = mutex.getClass().getDeclaredMethod(name);
      method.setAccessible(true);
      method.invoke(mutex);
    }
  }
}
