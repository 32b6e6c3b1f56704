package check;

import java.util.List;
import java.util.concurrent.Future;

/**
 * A thread that holds the orders' lock reads a stored constant, whose class's initializer takes the
 * log's. Another thread takes those two locks in the other order.
 */
public class Orders {
  private Source source;

  private static final class Source {
    final String name;

    Source(String name) {
      this.name = name;
    }
  }

  private static final class Log {
    int lines;
  }

  private static final class Importer {
    static final Source SOURCE = new Source("import");

    static {
      Log log = log();
      synchronized (log) {
        log.lines++;
      }
    }
  }

  private static Log log() {
    return Kit.root(System.getProperty("root") + " log", Log::new);
  }

  public static void main(String[] args) {
    Kit.main(
        () -> {
          Orders orders = Kit.root(System.getProperty("root"), Orders::new);
          if (args[0].equals("read")) {
            Future<?> reader = Kit.start(orders::sourceName);
            Thread.sleep(1000);
            Future<?> logger = Kit.start(orders::logSource);
            List<Object> ends = List.of(Kit.outcome(6, reader), Kit.outcome(8, logger));
            Kit.expect("both threads end: " + ends, ends.equals(List.of("import", "import")));
          } else {
            Source source = args[0].equals("constant") ? Importer.SOURCE : new Source("import");
            synchronized (orders) {
              orders.source = source;
            }
          }
        });
  }

  private synchronized String sourceName() throws InterruptedException {
    Thread.sleep(2000);
    return source.name;
  }

  private String logSource() throws InterruptedException {
    synchronized (log()) {
      return sourceName();
    }
  }
}
