package io.oneheap.bench.workload;

import java.util.SplittableRandom;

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

  /** Returns what one thread of that node calls. */
  Client client(int node, Ledger ledger, SplittableRandom random);

  /** Compares one item with what all the nodes were told. Nothing else runs meanwhile. */
  void audit(int item, Ledgers ledgers, Findings findings);

  /** Makes one thread's requests. */
  interface Client {
    /** Makes a request, and returns once it is saved. */
    RequestClass request();
  }
}
