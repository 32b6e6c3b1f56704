package io.oneheap.cluster;

import io.oneheap.protocol.net.Topology;
import io.oneheap.settings.SavedText;
import io.oneheap.settings.Zones;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * Writes the first version of a cluster's file. From then on it is the user's, but for a local
 * cluster's servers.
 */
public final class NewClusterFile {
  public static final String NAME = "oneheap.conf";

  /** The directory of credentials that goes beside the file. */
  public static final String CREDENTIALS = "credentials";

  private NewClusterFile() {}

  public static void write(
      Path file,
      Topology topology,
      Zones zones,
      @Nullable String credentials,
      @Nullable Path data) {
    List<String> lines = new ArrayList<>();
    lines.add("# Read by servers, nodes and commands. A relative path starts from this file.");
    lines.addAll(serverLines(topology, zones));
    if (credentials != null) {
      lines.add("credentials = " + quoted(credentials));
    }
    if (data != null) {
      lines.add("data.dir = " + quoted(data.toAbsolutePath().toString()));
    }
    try {
      Files.createDirectories(file.toAbsolutePath().resolveSibling(""));
      Files.write(file, lines);
    } catch (IOException e) {
      throw new ClusterException("Could not write " + file, e);
    }
  }

  /** Replaces the lines that list the servers, and keeps all others. */
  static void relist(Path file, Topology topology) throws IOException {
    List<String> lines =
        new ArrayList<>(SavedText.decode(Files.readAllBytes(file)).lines().toList());
    lines.removeIf(NewClusterFile::listsServers);
    lines.addAll(serverLines(topology, Zones.NONE));
    Directories.replace(file, lines);
  }

  /** Case and separators make no difference to a setting's name. */
  private static boolean listsServers(String line) {
    String bare = line.toLowerCase(Locale.ROOT).replaceAll("[-._\\h]", "");
    return bare.matches("(export)?(oneheap)?(stripes?\\d+)?servers[=:].*");
  }

  public static List<String> serverLines(Topology topology, Zones zones) {
    List<String> lines = new ArrayList<>();
    for (int stripe = 0; stripe < topology.count(); stripe++) {
      String name = topology.count() == 1 ? "servers" : "stripe." + stripe + ".servers";
      lines.add(name + " = " + zones.list(topology.servers(stripe)));
    }
    return lines;
  }

  private static String quoted(String path) {
    return path.contains("#") ? '"' + path + '"' : path;
  }
}
