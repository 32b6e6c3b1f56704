package io.oneheap.bench.rig;

import io.oneheap.bench.node.Assignment;
import io.oneheap.bench.workload.Ledgers;
import io.oneheap.cluster.ClusterException;
import java.time.Duration;
import java.util.Optional;

/**
 * A benchmark node, here or on another machine. If it ends, calls throw {@link ClusterException}.
 */
public interface Node {
  /** Where nodes come from. Thread-safe. */
  interface Source {
    /** Returns once the node has connected to its servers. */
    Node start(Assignment assignment);
  }

  void send(String line);

  /** Returns the node's next line, or nothing if it sends none in time. */
  Optional<String> poll(Duration limit);

  /** Like {@link #poll}, but silence is a failure. */
  String receive(Duration limit);

  /** Ends the node, unless it has ended. */
  void stop();

  /** Call after {@link #stop}. */
  Ledgers ledger();
}
