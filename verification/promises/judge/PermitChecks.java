package promises.judge;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Collectors;

/** No more threads hold a name's permits than it has, and no lost one invites a repeat. */
record PermitChecks(Record record, Verdicts verdicts) {
  void check() {
    record.all("permit").stream()
        .sorted(Comparator.comparingLong(hold -> hold.number(2)))
        .collect(Collectors.groupingBy(hold -> hold.number(1)))
        .forEach(this::check);
    verdicts.reached.put(
        "permits that a failed body held", (long) record.all("permit-undone").size());
    for (Line lost : record.all("lost-permit")) {
      boolean warns =
          lost.word(1).equals("OutcomeUnknownException")
              || lost.word(1).equals("PartlySavedException")
                  && lost.word(2).equals("LeaseExpiredException");
      verdicts.that("truthful", warns, lost.number(3), "work under it may be saved", lost);
    }
  }

  private void check(long count, List<Line> holds) {
    List<Line> inside = new ArrayList<>();
    for (Line hold : holds) {
      inside.removeIf(other -> other.number(3) <= hold.number(2));
      inside.add(hold);
      verdicts.that("permits", inside.size() <= count, hold.number(2), "too many holders", inside);
    }
  }
}
