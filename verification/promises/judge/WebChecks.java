package promises.judge;

import static promises.judge.Window.ALL;

import java.util.List;

/** Every HTTP request that fails needs a cause. {@link Ledgers} judges the carts, as cells. */
record WebChecks(Record record, Verdicts verdicts) {
  void check() {
    List<Window> away = Window.away(record), full = Window.plain(record, "full", 1);
    for (Line request : record.all("http")) {
      long start = request.number(3), end = request.number(4);
      boolean failed = !request.word(2).equals("200");
      boolean explained =
          !failed
              || away.stream().anyMatch(w -> w.excuses(request.node(), ALL, start, end))
              || full.stream().anyMatch(w -> w.overlap(start, end) >= 0);
      verdicts.that("web-served", explained, end, "nothing in the run causes this", request);
      verdicts.reach("web requests that failed", failed);
    }
    List<Long> killed =
        away.stream()
            .filter(w -> w.line().toString().endsWith("killed"))
            .map(Window::node)
            .toList();
    for (Call call : record.calls.values()) {
      if (call.kind.equals("web")) {
        verdicts.reach(
            "web changes confirmed by a node that was then killed",
            call.ok() && killed.contains(call.node));
      }
    }
  }
}
