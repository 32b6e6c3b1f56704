package check;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;

import io.oneheap.Heap;
import java.io.IOException;
import java.io.Serializable;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/** A task and a request each sell a seat, and write a line to their node's own file. */
public class Sales {
  private static final String SOLD = "sold";
  private static final CountDownLatch TASK_HAS_LOGGED = new CountDownLatch(1);
  private static final CountDownLatch REQUEST_HAS_SHOW = new CountDownLatch(1);

  static class Show {
    int sold;
  }

  static class Audit {
    private static final Path FILE = Kit.file("audit-" + ProcessHandle.current().pid());

    /** No other lock is taken inside this one. */
    static synchronized void log(String line) throws IOException {
      Files.writeString(FILE, line + "\n", CREATE, APPEND);
    }
  }

  record Sale(Show show) implements Callable<String>, Serializable {
    @Override
    public String call() throws Exception {
      Audit.log("a task begins");
      TASK_HAS_LOGGED.countDown();
      REQUEST_HAS_SHOW.await();
      synchronized (show) {
        show.sold++;
      }
      return SOLD;
    }
  }

  private static String sellAtDesk(Show show) throws Exception {
    TASK_HAS_LOGGED.await();
    synchronized (show) {
      REQUEST_HAS_SHOW.countDown();
      Audit.log("a sale at the desk");
      show.sold++;
    }
    return SOLD;
  }

  public static void main(String[] args) {
    Kit.main(
        () -> {
          Show show = Kit.root("show", Show::new);
          ExecutorService tasks =
              System.getProperty("oneheap.servers") == null
                  ? Executors.newCachedThreadPool()
                  : Heap.connect().executor("sales");
          Future<?> task = tasks.submit(new Sale(show));
          Kit.expect("the request sells", SOLD.equals(Kit.outcome(40, () -> sellAtDesk(show))));
          Kit.expect("the task sells", SOLD.equals(Kit.outcome(20, task)));
        });
  }
}
