package io.oneheap.spring.session;

import io.oneheap.spring.copy.Copier;
import io.oneheap.spring.copy.UnknownFields;
import io.oneheap.spring.copy.Watch;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The object that a request has of one copied attribute. */
final class Loan {
  final Object value;
  final Origin origin;
  volatile Graph graph;

  /** The later request that has taken it over, until that leaves it in turn. */
  volatile @Nullable Copies heir;

  /**
   * The objects that were packed or unpacked together.
   *
   * @param unknown has their fields that this release lacks
   * @param isEarly whether they were packed while the program may have been at work on them
   */
  record Graph(Watch watch, List<Loan> loans, UnknownFields unknown, boolean isEarly) {}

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

  /** An early version must be packed again, to share what can be shared. */
  boolean needsSaving() {
    return hasChanged() || (graph.isEarly && isGood());
  }

  boolean isProgramsToChange() {
    return !Copier.isSecuritys(value) && graph.watch.canChange();
  }

  /** Returns whether it may be saved, having no dropped change and missing no saved one. */
  boolean isGood() {
    return !origin.dropped && origin.isCurrent();
  }
}
