package promises.judge;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The stretches inside each lock, of sections that returned normally. */
final class Holds {
  private record Hold(Line line, long entered, long left, boolean exclusive, long token) {}

  private final Map<String, List<Hold>> byLock = new HashMap<>();

  void add(String lock, Line line, long entered, long left, boolean exclusive, long token) {
    byLock
        .computeIfAbsent(lock, none -> new ArrayList<>())
        .add(new Hold(line, entered, left, exclusive, token));
  }

  void check(Verdicts verdicts) {
    byLock.forEach(
        (lock, holds) -> {
          holds.sort(Comparator.comparingLong(Hold::entered));
          List<Hold> inside = new ArrayList<>();
          Hold fenced = null;
          for (Hold hold : holds) {
            inside.removeIf(other -> other.left <= hold.entered);
            Hold clash =
                inside.stream()
                    .filter(other -> other.exclusive || hold.exclusive)
                    .findFirst()
                    .orElse(null);
            verdicts.that(
                "exclusive",
                clash == null,
                hold.entered,
                () -> lock + ": " + hold.line + " overlaps " + clash.line);
            inside.add(hold);
            if (hold.token == 0) {
              continue;
            }
            Hold before = fenced;
            boolean rises =
                before == null
                    || hold.token > before.token
                    || hold.token == before.token && hold.line.node() == before.line.node();
            verdicts.that(
                "fenced",
                rises,
                hold.entered,
                () -> lock + ": " + hold.line + " follows " + before.line);
            fenced = hold;
          }
        });
  }
}
