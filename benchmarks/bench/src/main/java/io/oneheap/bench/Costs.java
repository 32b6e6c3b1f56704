package io.oneheap.bench;

import io.oneheap.bench.servers.Servers;
import io.oneheap.cluster.ClusterException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;

/**
 * What the servers have used since the first sample. Counters end with their process, so sample
 * just before killing one too.
 */
final class Costs {
  /** Adds up the growth of one counter in each of several processes. */
  private static final class Growth {
    private final Map<String, Long> latest = new HashMap<>();
    private long total;

    /** A process that the first sample did not see has started since, from zero. */
    void see(String process, long value, boolean first) {
      total += first ? 0 : value - latest.getOrDefault(process, 0L);
      latest.put(process, value);
    }
  }

  private final Servers servers;
  private final Growth serverCpuNanos = new Growth();
  private final Growth serverBytesSent = new Growth();
  private final Growth loopbackBytes = new Growth();
  private boolean first = true;

  Costs(Servers servers) {
    this.servers = servers;
  }

  void sample() {
    loopbackBytes.see("", readLoopbackBytes(), first);
    servers.use().forEach(this::see);
    first = false;
  }

  long serverCpuNanos() {
    return serverCpuNanos.total;
  }

  long serverBytesSent() {
    return serverBytesSent.total;
  }

  /** All traffic on the loopback interface, with TCP/IP headers, other programs' included. */
  long loopbackBytes() {
    return loopbackBytes.total;
  }

  private void see(Servers.Use use) {
    serverCpuNanos.see(use.process(), use.cpuNanos(), first);
    serverBytesSent.see(use.process(), use.bytesSent(), first);
  }

  private static long readLoopbackBytes() {
    Path table = Path.of("/proc/net/dev");
    try {
      return Files.readAllLines(table).stream()
          .map(line -> line.strip().split("[:\\s]+", -1))
          .filter(fields -> fields[0].equals("lo"))
          .mapToLong(fields -> Long.parseLong(fields[1]))
          .sum();
    } catch (IOException e) {
      throw new ClusterException("Could not read " + table, e);
    }
  }
}
