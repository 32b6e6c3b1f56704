package io.oneheap.bench.rig;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.oneheap.bench.servers.Workspace;
import io.oneheap.cluster.ClusterSpec;
import io.oneheap.cluster.Jvm;
import io.oneheap.cluster.LocalCluster;
import io.oneheap.cluster.LocalServer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.HdrHistogram.ConcurrentHistogram;
import org.jspecify.annotations.Nullable;

/**
 * Shows on one machine how long a failover stalls a crowd of {@link SmallNode}s. Its defaults are
 * the check-ins that one stripe of eight gets from 200 nodes with 3 million sessions.
 */
public final class CrowdFailover {
  private static final int NODES = Integer.getInteger("nodes", 200);
  private static final int SESSIONS = Integer.getInteger("sessions", 3750);
  private static final int PARTS = Integer.getInteger("parts", 3);

  /** Each node's changes a second. It takes half as many free locks. */
  private static final int RATE = Integer.getInteger("rate", 20);

  private static final int WARM_UP_SECONDS = Integer.getInteger("warmUp", 10);
  private static final boolean FREEZES = Boolean.getBoolean("freeze");
  private static final boolean LOSES_NODE = Boolean.getBoolean("loseNode");

  private static final long SLOT_NANOS = MILLISECONDS.toNanos(500);
  private static final int SLOTS = 10;

  private final long faultNanos = System.nanoTime() + SECONDS.toNanos(WARM_UP_SECONDS);

  /** The latencies, by when they were due. The first is from just before the fault. */
  private final List<ConcurrentHistogram> slots =
      IntStream.rangeClosed(0, SLOTS).mapToObj(slot -> new ConcurrentHistogram(2)).toList();

  private CrowdFailover() {}

  public static void main(String[] args) throws IOException {
    Jvm servers = Jvm.current().withCpus(System.getProperty("serverCpus")).plusOptions(args);
    ClusterSpec spec =
        ClusterSpec.defaults().withJvm(servers).withStripes(Integer.getInteger("stripes", 1));
    Path parent = Path.of(System.getProperty("java.io.tmpdir"));
    try (Workspace workspace = new Workspace(parent, Boolean.getBoolean("keep"))) {
      LocalCluster cluster =
          workspace.start(
              () -> LocalCluster.launch(workspace.directory(), spec), LocalCluster::killAll);
      cluster.awaitServing();
      List<SmallNode> nodes =
          IntStream.range(0, NODES)
              .mapToObj(i -> SmallNode.join(cluster.addresses(), cluster.security(), i))
              .toList();
      Parallel.forEach(nodes, node -> node.load(SESSIONS, PARTS));
      Process lost = LOSES_NODE ? LostNode.start(cluster.addresses(), NODES, SESSIONS) : null;
      System.gc(); // Or one pause, while the sessions are young, would stop every node.
      new CrowdFailover().run(nodes, cluster.active(0), lost);
      Files.readAllLines(cluster.active(0).log()).stream()
          .filter(line -> line.contains("has recovered"))
          .forEach(System.out::println);
    }
    System.exit(0);
  }

  private void run(List<SmallNode> nodes, LocalServer active, @Nullable Process lost) {
    List<Runnable> tasks =
        List.of(
            () -> report("its own locks", stalls(nodes, SmallNode::changeOwnSession, RATE)),
            () -> report("a free lock", stalls(nodes, SmallNode::takeFreeLock, RATE / 2)),
            () -> strike(nodes, active, lost));
    Parallel.forEach(tasks, Runnable::run);
    System.out.println(
        "p99 in each half second, from one before the fault, ms: "
            + slots.stream().map(slot -> slot.getValueAtPercentile(99) / 1_000_000).toList());
  }

  private void strike(List<SmallNode> nodes, LocalServer active, @Nullable Process lost) {
    sleepUntil(faultNanos - SLOT_NANOS);
    long before = nodes.stream().mapToLong(SmallNode::bytesSent).sum();
    sleepUntil(faultNanos);
    if (lost != null) {
      lost.destroyForcibly();
    }
    if (FREEZES) {
      active.freeze();
    } else {
      active.kill();
    }
    sleepUntil(faultNanos + SLOTS * SLOT_NANOS);
    long bytes = nodes.stream().mapToLong(SmallNode::bytesSent).sum() - before;
    System.out.println("The nodes sent " + bytes / 1_000_000 + " MB");
  }

  private List<Long> stalls(List<SmallNode> nodes, Consumer<SmallNode> request, int rate) {
    return Parallel.map(nodes, node -> repeat(() -> request.accept(node), rate));
  }

  /** Returns how long after the fault the slowest request ended, which is the one that met it. */
  private long repeat(Runnable request, int rate) {
    long period = SECONDS.toNanos(1) / rate;
    long longest = 0;
    long endedAfter = 0;
    long due = System.nanoTime() + ThreadLocalRandom.current().nextLong(period);
    for (; due - faultNanos < SLOTS * SLOT_NANOS; due += period) {
      sleepUntil(due);
      long start = System.nanoTime();
      request.run();
      long end = System.nanoTime();
      int slot = (int) Math.floorDiv(due - faultNanos, SLOT_NANOS) + 1;
      if (slot >= 0) {
        slots.get(slot).recordValue(end - due);
        if (end - start > longest) {
          longest = end - start;
          endedAfter = end - faultNanos;
        }
      }
    }
    return endedAfter;
  }

  private static void report(String what, List<Long> stalls) {
    long[] millis = stalls.stream().mapToLong(nanos -> nanos / 1_000_000).toArray();
    Arrays.sort(millis);
    System.out.printf(
        "A node could use %s again after, ms: first %d, median %d, last %d%n",
        what, millis[0], millis[millis.length / 2], millis[millis.length - 1]);
  }

  private static void sleepUntil(long nanos) {
    for (long left; (left = nanos - System.nanoTime()) > 0; ) {
      LockSupport.parkNanos(left);
    }
  }
}
