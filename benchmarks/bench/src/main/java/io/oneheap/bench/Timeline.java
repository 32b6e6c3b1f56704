package io.oneheap.bench;

import io.oneheap.bench.node.Second;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/**
 * What the nodes have reported of one run. A node that a fault strikes is left out from then on,
 * since the question is what the others feel.
 */
final class Timeline {
  private final int seconds;

  /** One for each second, and a last one for the requests that ended after the run. */
  private final List<Tally> bySecond = new ArrayList<>();

  private final Tally whole = new Tally();
  private final Tally struck = new Tally();
  private final long[] requestsByNode;
  private final int[] reportsByNode;
  private final boolean[] isStruck;

  Timeline(int nodes, int seconds) {
    this.seconds = seconds;
    this.requestsByNode = new long[nodes];
    this.reportsByNode = new int[nodes];
    this.isStruck = new boolean[nodes];
    Stream.generate(Tally::new).limit(seconds + 1L).forEach(bySecond::add);
  }

  void add(int node, Second second) {
    reportsByNode[node]++;
    if (isStruck[node]) {
      struck.add(second);
      return;
    }
    Tally tally = bySecond.get(second.index());
    long before = tally.requests();
    tally.add(second);
    requestsByNode[node] += tally.requests() - before;
    whole.add(second);
  }

  void strike(int node) {
    isStruck[node] = true;
  }

  boolean hasAllFrom(int node) {
    return reportsByNode[node] > seconds;
  }

  /** How many seconds, from the start, every node that counts has reported. */
  int completeSeconds() {
    int complete = seconds;
    for (int node = 0; node < reportsByNode.length; node++) {
      if (!isStruck[node]) {
        complete = Math.min(complete, reportsByNode[node]);
      }
    }
    return complete;
  }

  /** The seconds from {@code from} up to, and without, {@code to}. */
  List<Tally> between(int from, int to) {
    return bySecond.subList(from, to);
  }

  Tally second(int index) {
    return bySecond.get(index);
  }

  /** Every request that began in the run, so that a stall at its end is not hidden. */
  Tally whole() {
    return whole;
  }

  /** What the nodes that were struck reported afterwards. */
  Tally struck() {
    return struck;
  }

  /** Each node's requests, as a fraction of an equal share. */
  List<Double> shares() {
    double mean = Math.max(Arrays.stream(requestsByNode).average().orElseThrow(), Double.MIN_VALUE);
    return Arrays.stream(requestsByNode).mapToObj(requests -> requests / mean).toList();
  }
}
