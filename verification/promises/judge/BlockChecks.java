package promises.judge;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;

/** What other threads see of a block: its additions with its writes, and none of its drafts. */
record BlockChecks(Record record, Verdicts verdicts) {
  void check() {
    for (Line bank : record.withRestored("bank")) {
      boolean equal = Arrays.stream(bank.numbersFrom(3)).distinct().count() == 1;
      verdicts.that("additions", equal, bank.number(2), "its three counts differ", bank);
    }
    for (Call call : record.calls.values()) {
      if (!call.kind.equals("addition")) {
        continue;
      }
      verdicts.reach("blocks with an addition that failed or have no known outcome", !call.ok());
    }
    Map<String, Timeline> marked = new HashMap<>();
    for (Line line : record.all("marked")) {
      marks(marked, line).add(line.number(2), line.number(3));
    }
    for (Line read : record.all("mark")) {
      long start = read.number(3);
      verdicts.that("drafts", read.number(2) == 0, start, "no task, and it saw a draft", read);
      verdicts.reach(
          "reads that began beside a draft", marks(marked, read).maxBefore(start) > start);
      Call block = record.calls.get(read.number(5));
      if (block == null || !block.ok()) {
        continue;
      }
      boolean seen = read.number(6) >= block.places.getOrDefault(block.key(), 0);
      verdicts.that("drafts", seen, start, () -> read + " was told of " + block);
    }
  }

  private static Timeline marks(Map<String, Timeline> marked, Line line) {
    return marked.computeIfAbsent(line.node() + line.word(1), none -> new Timeline());
  }
}
