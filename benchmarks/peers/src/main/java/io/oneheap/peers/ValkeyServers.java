package io.oneheap.peers;

import io.oneheap.bench.servers.PeerServers;
import io.oneheap.bench.servers.Servers;
import io.oneheap.bench.servers.Workspace;
import io.oneheap.bench.workload.WorkloadKind;
import io.oneheap.cluster.Await;
import io.oneheap.cluster.ClusterException;
import io.oneheap.cluster.Jvm;
import io.oneheap.cluster.Ports;
import io.oneheap.protocol.net.Address;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import redis.clients.jedis.Jedis;
import redis.clients.jedis.exceptions.JedisConnectionException;

/** Valkey primaries, each with one replica and nothing on disk. Clients do the sharding. */
final class ValkeyServers {
  /** Each runs commands on one thread. Six with their replicas were the best use of 8 cores. */
  private static final int SHARDS = 6;

  /** One key gains nothing from shards, but does from threads for the sockets. */
  private static final int HOT_IO_THREADS = 6;

  private static final Duration START_LIMIT = Duration.ofSeconds(30);

  private ValkeyServers() {}

  /**
   * Of {@code jvm}, only the CPUs and the options apply. The options are {@code valkey-server}'s.
   */
  static Servers start(WorkloadKind workload, Workspace workspace, Jvm jvm) {
    boolean hot = workload == WorkloadKind.HOT;
    int shards = hot ? 1 : SHARDS;
    int firstPort = Ports.free(2 * shards);
    List<Address> primaries = new ArrayList<>();
    List<Process> all = new ArrayList<>();
    for (int port = firstPort; port < firstPort + 2 * shards; port += 2) {
      primaries.add(new Address(Ports.HOST, port));
      all.add(launch(workspace, jvm, port, "--io-threads", hot ? "" + HOT_IO_THREADS : "1"));
      all.add(launch(workspace, jvm, port + 1, "--replicaof", Ports.HOST, "" + port));
    }
    Await.within(
        START_LIMIT, () -> !all.stream().allMatch(Process::isAlive) || replicated(primaries));
    if (!replicated(primaries)) {
      throw new ClusterException(
          "Valkey did not start. Is valkey-server on the PATH? --keep keeps its logs.");
    }
    return new PeerServers(primaries, all.stream().map(Process::pid).toList());
  }

  private static Process launch(Workspace workspace, Jvm jvm, int port, String... options) {
    // As with OneHeap's processes: a session of its own, and no life after its parent's.
    List<String> command = new ArrayList<>(List.of("setsid", "setpriv", "--pdeathsig", "KILL"));
    if (jvm.cpus() != null) {
      command.addAll(List.of("taskset", "--cpu-list", jvm.cpus()));
    }
    command.addAll(List.of("valkey-server", "--bind", Ports.HOST, "--port", "" + port));
    command.addAll(List.of("--save", "", "--repl-diskless-sync-delay", "0"));
    command.addAll(List.of(options));
    command.addAll(jvm.options());
    Path directory = workspace.directory().resolve("valkey-" + port);
    return workspace.start(
        () -> run(command, directory), process -> process.destroyForcibly().onExit().join());
  }

  private static Process run(List<String> command, Path directory) {
    try {
      return new ProcessBuilder(command)
          .directory(Files.createDirectory(directory).toFile())
          .redirectErrorStream(true)
          .redirectOutput(directory.resolve("log").toFile())
          .start();
    } catch (IOException e) {
      throw new ClusterException("Could not start Valkey in " + directory, e);
    }
  }

  private static boolean replicated(List<Address> primaries) {
    for (Address primary : primaries) {
      try (Jedis client = new Jedis(primary.host(), primary.port())) {
        if (!client.info("replication").contains("state=online")) {
          return false;
        }
      } catch (JedisConnectionException notYetListening) {
        return false;
      }
    }
    return true;
  }
}
