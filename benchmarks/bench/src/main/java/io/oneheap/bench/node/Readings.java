package io.oneheap.bench.node;

import java.util.Map;

/** What only one workload measures, by name. Of several nodes' values, the highest counts. */
public record Readings(Map<String, Double> byName) {}
