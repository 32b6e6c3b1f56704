package io.oneheap.server;

import com.sun.management.OperatingSystemMXBean;
import io.oneheap.protocol.net.Address;
import io.oneheap.replication.disk.FileDisk;
import io.oneheap.transport.SocketNetwork;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs a {@link ServerCore} on real sockets and a real disk. The thread that makes it owns it. */
final class Server {
  private static final Logger LOG = LoggerFactory.getLogger(Server.class);
  private static final int NETWORK_THREADS = 2;

  /** However busy the inbox is, what it has caused is sent at least this often. */
  private static final long PASS_NANOS = 250_000;

  private final Inbox inbox = new Inbox(Thread.currentThread());
  private volatile boolean stopping;

  /**
   * Serves until {@link #stop}.
   *
   * @param dial where to reach each of the settings' servers
   * @throws IOException if the directory cannot be used
   */
  void run(ServerSettings settings, Path directory, Address listen, List<Address> dial)
      throws IOException {
    var process = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
    try (FileDisk disk = FileDisk.open(directory, inbox);
        SocketNetwork sockets = new SocketNetwork("oneheap-network", NETWORK_THREADS)) {
      Host host =
          new Host(
              disk,
              (peer, listener) ->
                  sockets.dial(dial.get(settings.servers().indexOf(peer)), inbox.relayTo(listener)),
              System::nanoTime,
              new SecureRandom(),
              ByteBuffer::allocateDirect,
              ProcessHandle.current().pid(),
              process::getProcessCpuTime);
      ServerCore core = new ServerCore(settings, host);
      sockets.listen(listen, inbox.relayTo(core));
      LOG.info(
          "Server {} of {} listens on {}, with its data in {} and room for {} MB of objects",
          settings.self(),
          settings.servers(),
          listen,
          directory,
          settings.capacityBytes() >> 20);
      if (settings.servers().size() == 1) {
        LOG.warn("A stripe of one server is for development only: its disk is the only copy");
      }
      loop(core);
      core.close();
    }
  }

  private void loop(ServerCore core) {
    long tickAtNanos = System.nanoTime();
    while (!stopping) {
      inbox.runUntil(System.nanoTime() + PASS_NANOS);
      long nowNanos = System.nanoTime();
      if (nowNanos - tickAtNanos >= 0) {
        core.tick();
        tickAtNanos = nowNanos + ServerCore.TICK_NANOS;
      }
      core.flush();
      inbox.await(tickAtNanos - System.nanoTime());
    }
  }

  /** Asks {@link #run} to return, from any thread. */
  void stop() {
    stopping = true;
  }
}
