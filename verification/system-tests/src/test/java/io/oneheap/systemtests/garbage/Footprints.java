package io.oneheap.systemtests.garbage;

import io.oneheap.junit.TestNode;
import io.oneheap.systemtests.harness.TestCluster;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.stream.Stream;

/** Measures processes from outside. */
final class Footprints {
  /** Without this, the serial collector leaves some dead space, which would count as live. */
  static final String EXACT = "-XX:MarkSweepDeadRatio=0";

  private Footprints() {}

  /** Returns the live Java heap of each server, and then of each of the nodes. */
  static List<Long> liveBytes(TestCluster cluster, TestNode... nodes) {
    // A node forgets a dead handle only after the collection that finds it.
    Stream.of(nodes).forEach(node -> liveBytes(node.process().pid()));
    return Stream.concat(
            cluster.servers().servers().stream().map(each -> each.awaitStatus().pid()),
            Stream.of(nodes).map(node -> node.process().pid()))
        .map(Footprints::liveBytes)
        .toList();
  }

  /** The histogram follows a full collection, and ends with its total. */
  private static long liveBytes(long pid) {
    String jcmd = TestCluster.jvm().javaHome().resolve("bin/jcmd").toString();
    try {
      Process process = new ProcessBuilder(jcmd, Long.toString(pid), "GC.class_histogram").start();
      String text = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
      return Long.parseLong(text.substring(text.lastIndexOf(' ')).strip());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
