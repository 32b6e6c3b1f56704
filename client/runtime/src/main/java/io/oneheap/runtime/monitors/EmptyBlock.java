package io.oneheap.runtime.monitors;

import static java.util.Objects.requireNonNull;

/** Stands in for an empty synchronized block that has no handler to weave. Not for programs. */
public final class EmptyBlock {
  private EmptyBlock() {}

  public static void enterAndExit(Object object, int sorts, String statement) {
    Object monitor = requireNonNull(Monitors.monitorFor(object, sorts, statement));
    try {
      synchronized (monitor) {
        Monitors.entered(monitor);
      }
    } finally {
      Monitors.exited(monitor);
    }
  }
}
