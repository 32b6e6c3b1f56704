package io.oneheap.bench.workload;

import java.util.Arrays;
import java.util.SplittableRandom;

/** Draws ranks from 0, each with a weight of (rank + 1) to the power of minus the exponent. */
final class Zipf {
  private final double[] cumulative;

  Zipf(int ranks, double exponent) {
    cumulative = new double[ranks];
    Arrays.setAll(cumulative, rank -> Math.pow(rank + 1, -exponent));
    for (int rank = 1; rank < ranks; rank++) {
      cumulative[rank] += cumulative[rank - 1];
    }
  }

  /** The share of all draws that fall on the first {@code ranks} ranks. */
  double shareOfFirst(int ranks) {
    int counted = Math.min(ranks, cumulative.length);
    return counted == 0 ? 0 : cumulative[counted - 1] / cumulative[cumulative.length - 1];
  }

  int next(SplittableRandom random) {
    int at = Arrays.binarySearch(cumulative, random.nextDouble(cumulative[cumulative.length - 1]));
    return at < 0 ? -at - 1 : at;
  }
}
