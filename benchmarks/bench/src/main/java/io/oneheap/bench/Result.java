package io.oneheap.bench;

import com.google.gson.Gson;
import com.google.gson.JsonObject;
import io.oneheap.bench.workload.Findings;
import io.oneheap.bench.workload.Scale;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** What a run measured. The names are those of the JSON, which benchmarks/README.md explains. */
public record Result(
    String workload,
    @Nullable String peer,
    String audit,
    List<String> problems,
    int seatsInCarts,
    Scale scale,
    int warmUpSeconds,
    Figures headline,
    List<Figures> phases,
    List<Comparison> comparisons) {
  static final String NO_AUDIT = "none";
  private static final double P99_LIMIT_MILLIS = 10;

  /** One phase's requests a second and p99, each divided by that of another. */
  public record Comparison(String phase, String against, double rate, double p99) {}

  /** {@code findings} is null if there was nothing to audit. */
  static Result of(
      Settings settings, int warmUpSeconds, List<Figures> phases, @Nullable Findings findings) {
    List<String> problems = findings == null ? List.of() : findings.conclude();
    String verdict = problems.isEmpty() ? "ok" : "failed";
    Plan plan = settings.plan();
    return new Result(
        settings.workload().toString(),
        settings.subject().peerName(),
        findings == null ? NO_AUDIT : verdict,
        problems,
        findings == null ? 0 : findings.seatsInCarts(),
        settings.scale(),
        warmUpSeconds,
        named(phases, plan.headline()).orElseGet(() -> best(phases)),
        phases,
        named(phases, plan.reference()).map(one -> compare(phases, one)).orElse(List.of()));
  }

  public boolean passed() {
    return problems.isEmpty();
  }

  /** The headline's figures stand at the top level. A sole phase is not repeated. */
  public JsonObject toJson() {
    JsonObject own = new Gson().toJsonTree(this).getAsJsonObject();
    JsonObject json = new JsonObject();
    json.add("workload", own.get("workload"));
    json.asMap().putAll(own.remove("headline").getAsJsonObject().asMap());
    json.asMap().putAll(own.asMap());
    if (phases.size() == 1) {
      json.remove("phases");
    }
    return json;
  }

  private static Optional<Figures> named(List<Figures> phases, @Nullable String name) {
    return phases.stream().filter(one -> one.phase().equals(name)).findFirst();
  }

  private static Figures best(List<Figures> phases) {
    return phases.stream()
        .max(
            Comparator.comparing((Figures one) -> one.p99Millis() <= P99_LIMIT_MILLIS)
                .thenComparing(Figures::requestsPerSecond))
        .orElseThrow();
  }

  private static List<Comparison> compare(List<Figures> phases, Figures reference) {
    return phases.stream()
        .filter(one -> !one.equals(reference))
        .map(
            one ->
                new Comparison(
                    one.phase(),
                    reference.phase(),
                    ratio(one.requestsPerSecond(), reference.requestsPerSecond()),
                    ratio(one.p99Millis(), reference.p99Millis())))
        .toList();
  }

  private static double ratio(double amount, double per) {
    return per == 0 ? 0 : Figures.rounded(amount / per);
  }
}
