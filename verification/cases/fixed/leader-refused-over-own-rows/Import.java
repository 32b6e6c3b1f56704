package check;

import io.oneheap.BatchRefusedException;
import java.util.ArrayList;
import java.util.List;

/** A lone thread holds a leader's lock. It makes and then updates rows under their table's lock. */
public class Import {
  static class Leader {}

  static class Row {
    int version;
  }

  static class Table {
    List<Row> rows;
  }

  static void importRows(Table table) {
    synchronized (table) {
      table.rows = new ArrayList<>();
      for (int i = 0; i < 5000; i++) {
        table.rows.add(new Row());
      }
    }
    synchronized (table) {
      for (Row row : table.rows) {
        row.version++;
      }
    }
  }

  public static void main(String[] args) {
    Kit.main(
        () -> {
          int rounds = Integer.parseInt(args[0]);
          Table table = Kit.root("table " + rounds, Table::new);
          int round = 0;
          boolean isRefused = false;
          try {
            synchronized (Kit.root("leader " + rounds, Leader::new)) {
              for (; round < rounds; round++) {
                importRows(table);
              }
            }
          } catch (BatchRefusedException e) {
            Kit.say("round " + round + ": " + e);
            isRefused = true;
          }
          Kit.expect("no batch is refused", !isRefused);
        });
  }
}
