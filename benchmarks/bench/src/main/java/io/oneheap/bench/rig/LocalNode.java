package io.oneheap.bench.rig;

import io.oneheap.bench.workload.Ledgers;
import io.oneheap.cluster.NodeProcess;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;

/** A node on this machine. Only such a node can be struck by a fault. */
public record LocalNode(NodeProcess process, Path ledgerFile) implements Node {
  @Override
  public void send(String line) {
    process.send(line);
  }

  @Override
  public Optional<String> poll(Duration limit) {
    return process.poll(limit);
  }

  @Override
  public String receive(Duration limit) {
    return process.receive(limit);
  }

  @Override
  public void stop() {
    process.stop();
  }

  @Override
  public Ledgers ledger() {
    return Ledgers.read(ledgerFile);
  }
}
