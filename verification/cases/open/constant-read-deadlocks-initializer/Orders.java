package check;

import java.util.List;
import java.util.concurrent.Future;

/**
 * One thread initialises a class, which takes a shared lock. Its holder reads a stored constant.
 */
public class Orders {
  private Source source;
  private int starts;

  private static final class Source {
    final String name;

    Source(String name) {
      this.name = name;
    }
  }

  private static final class Importer {
    static final Source SOURCE = new Source("import");

    static {
      Orders orders = Kit.root(System.getProperty("root"), Orders::new);
      synchronized (orders) {
        orders.starts++;
      }
    }
  }

  public static void main(String[] args) {
    Kit.main(
        () -> {
          Orders orders = Kit.root(System.getProperty("root"), Orders::new);
          if (args[0].equals("read")) {
            Future<?> reader = Kit.start(orders::sourceName);
            Thread.sleep(1000);
            Future<?> importer = Kit.start(() -> Importer.SOURCE.name);
            List<Object> ends = List.of(Kit.outcome(10, reader), Kit.outcome(2, importer));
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
}
