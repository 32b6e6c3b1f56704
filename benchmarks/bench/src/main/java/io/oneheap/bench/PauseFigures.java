package io.oneheap.bench;

import io.oneheap.bench.node.Pauses.Pause;
import java.util.List;
import java.util.stream.LongStream;

/**
 * The collector's pauses on all nodes in one phase.
 *
 * @param share of the nodes' time
 * @param survivedBytes what a young collection copied, as the median
 */
public record PauseFigures(
    int count, long medianMillis, long longestMillis, double share, long survivedBytes) {

  static PauseFigures of(List<Pause> pauses, int nodeSeconds) {
    double share = pauses.stream().mapToLong(Pause::millis).sum() / (1000.0 * nodeSeconds);
    return new PauseFigures(
        pauses.size(),
        median(pauses.stream().mapToLong(Pause::millis)),
        pauses.stream().mapToLong(Pause::millis).max().orElse(0),
        Math.round(share * 10_000) / 10_000.0,
        median(pauses.stream().filter(Pause::isYoung).mapToLong(Pause::survivedBytes)));
  }

  private static long median(LongStream values) {
    long[] sorted = values.sorted().toArray();
    return sorted.length == 0 ? 0 : sorted[sorted.length / 2];
  }
}
