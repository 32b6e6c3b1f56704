package io.oneheap.bench.workload;

import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.LongConsumer;

/**
 * One benchmark, as a node runs it. Its data is a number of items, which the nodes divide among
 * themselves to load and to audit. Thread-safe.
 */
public interface Workload {
  int items();

  /** How many counters a node's {@link Ledger} needs. */
  int counters();

  /** Creates one item. Node {@code item % nodes} does it, and is the item's home. */
  void load(int item);

  /** Returns what one thread calls. Threads are numbered from 0 on each node. */
  Client client(Post post, int thread, SplittableRandom random);

  /** Returns what this node does beside its requests, given the rate that a phase asks for. */
  default List<Chore> chores(Post post, double perSecond, SplittableRandom random) {
    return List.of();
  }

  /** Returns what only this workload measures, by name. Called after each phase. */
  default Map<String, Double> readings() {
    return Map.of();
  }

  /** Compares one item with what all the nodes were told. Nothing else runs meanwhile. */
  void audit(int item, Ledgers ledgers, Findings findings);

  /**
   * What a node gives its clients.
   *
   * @param staleMillis takes how old an unlocked read was
   */
  record Post(int node, Ledger ledger, LongConsumer staleMillis) {}

  /**
   * Work that falls due at a steady rate, with a thread for each of its clients.
   *
   * @param mustFinish whether what is overdue is still done, however long after the phase
   */
  record Chore(double perSecond, List<Client> clients, boolean mustFinish) {}

  /** Makes one thread's requests. */
  interface Client {
    /**
     * Makes a request, and returns once it is saved.
     *
     * @throws AssertionError if the answer is wrong, which ends the run
     */
    RequestClass request();
  }
}
