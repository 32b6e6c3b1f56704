package io.oneheap.cluster;

import io.oneheap.protocol.net.Address;
import java.io.IOException;
import java.io.Reader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Properties;
import java.util.stream.IntStream;

/** What a cluster's directory remembers between runs: how many servers it has, and their ports. */
record ClusterProperties(int size, int port) {
  private static final String FILE = "cluster.properties";
  private static final String VERSION = "1";
  private static final int FULL_SIZE = 3;
  private static final int HIGHEST_PORT = 65_535;

  ClusterProperties {
    if (size != FULL_SIZE && size != 1) {
      throw new ClusterException("A cluster has 3 servers, or 1 for development, not " + size);
    }
    int highest = HIGHEST_PORT - size + 1;
    if (port < 1 || port > highest) {
      throw new ClusterException("The port must be from 1 to " + highest + ", not " + port);
    }
  }

  /** The layout of a new cluster. */
  static ClusterProperties choose(ClusterSpec spec) {
    int size = spec.size() == null ? FULL_SIZE : spec.size();
    return new ClusterProperties(size, spec.port() == null ? Ports.free(FULL_SIZE) : spec.port());
  }

  static boolean existsIn(Path directory) {
    return Files.exists(directory.resolve(FILE));
  }

  static ClusterProperties read(Path directory) {
    Path file = directory.resolve(FILE);
    try (Reader in = Files.newBufferedReader(file)) {
      Properties saved = new Properties();
      saved.load(in);
      if (!VERSION.equals(saved.getProperty("version"))) {
        throw new ClusterException(file + " is damaged, or from another version of OneHeap");
      }
      return new ClusterProperties(
          Integer.parseInt(saved.getProperty("servers")),
          Integer.parseInt(saved.getProperty("port")));
    } catch (IOException | IllegalArgumentException e) {
      throw new ClusterException("Could not read " + file, e);
    }
  }

  void write(Path directory) throws IOException {
    Files.write(
        directory.resolve(FILE),
        List.of("version=" + VERSION, "servers=" + size, "port=" + port),
        StandardOpenOption.CREATE_NEW,
        StandardOpenOption.SYNC);
  }

  /** Fails if the caller asked for another size or port than the directory has. */
  ClusterProperties matching(ClusterSpec spec, Path directory) {
    if ((spec.size() != null && spec.size() != size)
        || (spec.port() != null && spec.port() != port)) {
      throw new ClusterException(
          "%s holds a cluster of %d on port %d. Ask for the same, or use a new directory."
              .formatted(directory, size, port));
    }
    return this;
  }

  List<Address> addresses() {
    return IntStream.range(port, port + size).mapToObj(p -> new Address(Ports.HOST, p)).toList();
  }
}
