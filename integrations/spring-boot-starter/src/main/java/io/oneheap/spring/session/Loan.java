package io.oneheap.spring.session;

import io.oneheap.spring.copy.Watch;
import java.util.List;

/** The object that a request has of one copied attribute. */
final class Loan {
  final Object value;
  final Origin origin;
  volatile Graph graph;

  /** The objects that were packed or unpacked together. */
  record Graph(Watch watch, List<Loan> loans) {}

  record State(Graph graph, Object version) {}

  Loan(Object value, Origin origin, Graph graph) {
    this.value = value;
    this.origin = origin;
    this.graph = graph;
  }

  State state() {
    return new State(graph, origin.version);
  }

  boolean hasChanged() {
    return graph.watch.hasChanged();
  }

  /** Returns whether it may be saved, having no dropped change and missing no saved one. */
  boolean isGood() {
    return !origin.dropped && origin.isCurrent();
  }
}
