package io.oneheap.chaos.check;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** For each promise, how many cases were examined and which of them broke it. */
public final class Verdicts {
  private static final int EXAMPLES = 3;

  private final Map<Promise, Tally> tallies = new EnumMap<>(Promise.class);

  private static final class Tally {
    long cases;
    long violations;
    final List<String> examples = new ArrayList<>();
  }

  /** Counts one case, which keeps the promise or else is described by {@code violation}. */
  public void expect(Promise promise, boolean kept, Supplier<String> violation) {
    Tally tally = tally(promise);
    tally.cases++;
    if (!kept && tally.violations++ < EXAMPLES) {
      tally.examples.add(violation.get());
    }
  }

  public long cases(Promise promise) {
    return tally(promise).cases;
  }

  public List<Promise> broken() {
    return Stream.of(Promise.values()).filter(promise -> tally(promise).violations > 0).toList();
  }

  /** A line for each promise, with the first few violations beneath. */
  public List<String> lines() {
    List<String> lines = new ArrayList<>();
    for (Promise promise : Promise.values()) {
      Tally tally = tally(promise);
      String verdict = tally.violations > 0 ? "BROKEN" : tally.cases > 0 ? "kept" : "untried";
      String name = promise.name().toLowerCase(Locale.ROOT);
      lines.add(
          "%-7s %,11d cases  %-10s  %s".formatted(verdict, tally.cases, name, promise.statement()));
      if (tally.violations > 0) {
        lines.add("        violations: %,d, beginning with".formatted(tally.violations));
        tally.examples.forEach(example -> lines.add("        - " + example));
      }
    }
    return lines;
  }

  private Tally tally(Promise promise) {
    return tallies.computeIfAbsent(promise, unused -> new Tally());
  }
}
