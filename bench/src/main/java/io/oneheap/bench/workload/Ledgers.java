package io.oneheap.bench.workload;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** The ledgers of all the nodes, the dead included. */
public final class Ledgers {
  private final List<Ledger> ledgers = new ArrayList<>();

  public Ledgers(Path directory, int nodes, int counters) throws IOException {
    for (int node = 0; node < nodes; node++) {
      ledgers.add(Ledger.open(directory, node, counters));
    }
  }

  Expected expected(int counter) {
    return ledgers.stream().map(one -> one.expected(counter)).reduce(Expected.ZERO, Expected::plus);
  }
}
