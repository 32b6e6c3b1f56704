package check;

import io.oneheap.Heap;
import io.oneheap.HeapUnavailableException;
import io.oneheap.OutcomeUnknownException;
import java.util.concurrent.TimeUnit;

/** A node with eight executors. Its memory is full until some thread dies of that, or for 20 ms. */
public class Reminders {
  static final int EXECUTORS = 8;

  static class Reminder implements Runnable {
    int sent;

    @Override
    public synchronized void run() {
      sent++;
    }

    synchronized int sent() {
      return sent;
    }
  }

  static volatile Object[] ballast;
  static volatile boolean isOver;

  /** The thread holds no lock, and uses nothing shared. */
  static void fill(long bytes) {
    for (int size = 1 << 16; size > 0 && bytes > 0 && !isOver; ) {
      try {
        Object[] more = new Object[size];
        more[0] = ballast;
        ballast = more;
        bytes -= 4L * size;
      } catch (OutOfMemoryError full) {
        size /= 32;
      }
    }
    for (long end = System.nanoTime() + 20_000_000; !isOver && System.nanoTime() < end; ) {}
    ballast = null;
  }

  public static void main(String[] args) {
    Kit.main(
        () -> {
          Heap heap = Heap.connect();
          Thread.setDefaultUncaughtExceptionHandler(
              (thread, error) -> {
                isOver = true;
                ballast = null;
                System.out.println(
                    thread.getName().concat(" has died of ").concat(error.toString()));
              });
          Reminder reminder = heap.root("reminder " + args[1], Reminder::new);
          for (int i = 0; i < EXECUTORS; i++) {
            heap.executor(args[1] + "-" + i).schedule(reminder, 15, TimeUnit.SECONDS);
          }
          long late = Kit.after(25);
          fill(1);
          Thread.sleep(1500);
          fill(args[0].equals("full") ? Long.MAX_VALUE : 20 << 20);
          try {
            while (reminder.sent() < EXECUTORS && System.nanoTime() < late) {
              Thread.sleep(200);
            }
            Kit.say(
                "The node is in the heap, and has sent "
                    + reminder.sent()
                    + " of "
                    + EXECUTORS
                    + " reminders.");
            Kit.expect(
                "a node that stays in the heap runs its tasks within 10 s of their time",
                reminder.sent() == EXECUTORS);
          } catch (HeapUnavailableException | OutcomeUnknownException left) {
            Kit.say("The node has left the heap.");
          }
        });
  }
}
