package io.oneheap.bench.node;

import java.util.Map;

/** What only some runs measure, by name. Of several nodes' values, the highest counts. */
public record Readings(Map<String, Double> byName) {}
