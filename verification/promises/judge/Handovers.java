package promises.judge;

import java.util.Map;
import promises.judge.Ledgers.Ledger;

/**
 * Counts how the lock of a booking, a cart or the chain came to each writer, to show what the load
 * reaches.
 */
record Handovers(Record record, Verdicts verdicts) {
  void count(Map<String, Ledger> ledgers) {
    for (Line read : record.all("read")) {
      boolean hasTinyCache = read.node() % 10 == 2 || read.node() % 10 == 3;
      verdicts.reach(
          "reads of a booking's dates and decimals on a node with a tiny cache",
          hasTinyCache && read.word(2).startsWith("booking") && !read.word(1).equals("unlocked"));
    }
    for (Line seen : record.all("had-seen")) {
      Call write = record.calls.get(seen.number(1));
      verdicts.reach(
          "relay sections that saw another node's lost batch, and threw",
          write != null && write.node != seen.node() && write.places.isEmpty());
    }
    ledgers.forEach(
        (key, ledger) -> {
          String kind = key.replaceAll("\\d", "");
          if (kind.matches("booking|cart|chain")) {
            count(kind, key, ledger.ids);
          }
          verdicts.reach(
              "bookings with a member that was written under another lock",
              kind.equals("stamp") && ledger.ids.length > 0);
        });
  }

  private void count(String kind, String key, long[] ids) {
    if (!kind.equals("chain")) {
      verdicts.reach(kind + "s that were made under load", true);
    }
    for (int i = 1; i < ids.length; i++) {
      Call before = record.calls.get(ids[i - 1]), call = record.calls.get(ids[i]);
      if (before == null || call == null || !before.ok() || !call.ok()) {
        continue;
      }
      boolean sameNode = before.node == call.node;
      verdicts.reach(kind + " writes on the last writer's node", sameNode);
      verdicts.reach(kind + " writes on another node", !sameNode);
      if (kind.equals("booking")) {
        long entered = entered(call, key);
        verdicts.reach(
            "booking writes that entered before their node's last one had returned",
            sameNode && entered != 0 && entered < before.end);
        verdicts.reach("booking writes with a hot section", call.kind.equals("shipped"));
        verdicts.reach("booking writes that moved a member", call.kind.equals("move"));
      }
    }
  }

  private static long entered(Call call, String key) {
    return Long.parseLong(call.answer.word(4 + call.keys.indexOf(key)).split(":")[2]);
  }
}
