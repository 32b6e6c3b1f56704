package io.oneheap.server;

import io.oneheap.protocol.message.ToNodeCodec;
import io.oneheap.protocol.net.Connection;
import io.oneheap.replication.Replica;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Tells the other servers and the nodes that this one is alive while its core is too busy for its
 * timers: in one long pass, as for a batch of a million objects, or in a long poll, as when all
 * nodes check in at once. A new view or a new connection would only repeat that work. A frozen
 * process sends nothing, and nor does one whose core has not run for a second, or whose pass seems
 * never to end. After a second with no timers, it logs where the core is.
 *
 * <p>The timers run at the front, which waits for the back at least every few ticks. So a back that
 * is stuck stops them too.
 */
final class BusyHeartbeat implements AutoCloseable {
  private static final long BEAT_MILLIS = 100;
  private static final int MAX_BEATS = 100;
  private static final int STUCK_BEATS = 10;

  /** A core that runs for less than this in a beat is waiting, not working. */
  private static final long WORKING_NANOS = 1_000_000;

  private final Consumer<Throwable> log;
  private final Thread core = Thread.currentThread();
  private final Thread back;
  private final ThreadMXBean threads = ManagementFactory.getThreadMXBean();
  private final Set<Connection> peers = ConcurrentHashMap.newKeySet();
  private final Set<Connection> nodes = ConcurrentHashMap.newKeySet();
  private final ScheduledExecutorService timer =
      Executors.newSingleThreadScheduledExecutor(work -> new Thread(work, "oneheap-heartbeat"));
  private volatile boolean passEnded;
  private volatile boolean ticked;
  private int beats;
  private int beatsSinceTick;
  private int beatsSinceWork;
  private long coreCpuNanos;

  /** Watches the calling thread and the back, and gives {@code log} their stacks when late. */
  BusyHeartbeat(Thread back, Consumer<Throwable> log) {
    this.back = back;
    this.log = log;
  }

  /** Begins to expect ticks. Until then the core may take its time, as it does to read its disk. */
  @SuppressWarnings("FutureReturnValueIgnored")
  void start() {
    timer.scheduleWithFixedDelay(this::beat, BEAT_MILLIS, BEAT_MILLIS, TimeUnit.MILLISECONDS);
  }

  /** Takes a connection to another server, once its greeting has passed. */
  void add(Connection peer) {
    peers.add(peer);
  }

  /** Takes a connection from a node, once its greeting has passed. */
  void addNode(Connection node) {
    nodes.add(node);
  }

  void remove(Connection connection) {
    peers.remove(connection);
    nodes.remove(connection);
  }

  void passEnded() {
    passEnded = true;
  }

  void ticked() {
    ticked = true;
  }

  private void beat() {
    if (passEnded) {
      passEnded = false;
      beats = 0;
    }
    if (ticked) {
      ticked = false;
      beatsSinceTick = 0;
      beatsSinceWork = 0;
      return;
    }
    beatsSinceWork = hasWorked() ? 0 : beatsSinceWork + 1;
    if (beats < MAX_BEATS && beatsSinceWork < STUCK_BEATS) {
      beats++;
      peers.forEach(peer -> peer.send(Replica.busyFrame()));
      nodes.forEach(BusyHeartbeat::pong);
    }
    beatsSinceTick++;
    if (beatsSinceWork == STUCK_BEATS) {
      logStack("has not run for a second, so this server lets the others go on without it");
    } else if (beatsSinceTick == STUCK_BEATS) {
      logStack("has had no time for its timers for a second");
    }
  }

  private boolean hasWorked() {
    long before = coreCpuNanos;
    coreCpuNanos = cpuNanos();
    return coreCpuNanos - before >= WORKING_NANOS;
  }

  /** Returns how long the two threads have run. */
  long cpuNanos() {
    return threads.getThreadCpuTime(core.getId())
        + Math.max(0, threads.getThreadCpuTime(back.getId()));
  }

  private void logStack(String what) {
    Throwable stack = new Throwable("It is " + core.getState() + ", and " + what);
    stack.setStackTrace(core.getStackTrace());
    if (back.isAlive()) {
      Throwable ofBack = new Throwable("Its back is " + back.getState());
      ofBack.setStackTrace(back.getStackTrace());
      stack.addSuppressed(ofBack);
    }

    log.accept(stack);
  }

  private static void pong(Connection node) {
    ToNodeCodec out = new ToNodeCodec(node);
    out.pong();
    out.flush();
  }

  @Override
  public void close() {
    timer.shutdownNow();
  }
}
