package check;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;

/** A job's worker adds rows and another thread shows their count, both under one shared lock. */
public class Import {
  private static final int ROWS = 200;

  private static final class Table {
    private final Map<String, Integer> rows = new HashMap<>();

    synchronized void add(String key) {
      rows.put(key, 1);
    }

    synchronized int size() {
      return rows.size();
    }
  }

  public static void main(String[] args) {
    Kit.main(
        () -> {
          Table table = Kit.root(args[0], Table::new);
          Kit.say("ready");
          Kit.await(args[0]);
          if (args[0].equals("guarded")) {
            runOneAtATime(table, args[1]);
          } else {
            run(table, args[1]);
          }
        });
  }

  private static synchronized void runOneAtATime(Table table, String node) throws Exception {
    run(table, node);
  }

  private static void run(Table table, String node) throws Exception {
    Future<?> worker = Kit.start(() -> addRows(table, node));
    Kit.start(() -> showProgress(table, worker));
    Object end = Kit.outcome(20, worker);
    Kit.say("ended with " + end);
    Kit.expect(node + " adds all its rows", end.equals("done"));
  }

  private static String addRows(Table table, String node) throws InterruptedException {
    for (int row = 0; row < ROWS; row++) {
      table.add(node + row);
      Thread.sleep(10);
    }
    return "done";
  }

  private static List<Integer> showProgress(Table table, Future<?> worker)
      throws InterruptedException {
    List<Integer> shown = new ArrayList<>();
    while (!worker.isDone()) {
      shown.add(table.size());
      Thread.sleep(50);
    }
    return shown;
  }
}
