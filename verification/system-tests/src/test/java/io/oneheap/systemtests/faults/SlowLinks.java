package io.oneheap.systemtests.faults;

import io.oneheap.cluster.Await;
import io.oneheap.protocol.net.Address;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Proxies through which a node and the servers hear each other at about 50 KB a second. */
final class SlowLinks implements AutoCloseable {
  private static final int SIP_BYTES = 1000;
  private static final Duration SIP_TIME = Duration.ofMillis(20);

  private final List<ServerSocket> listeners = new ArrayList<>();

  /** Returns the address that leads to this server. */
  String open(Address server) throws IOException {
    ServerSocket listener = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
    listeners.add(listener);
    untilClosed(
        () -> {
          while (true) {
            Socket near = listener.accept();
            Socket far = new Socket(server.host(), server.port());
            untilClosed(() -> relay(near, far));
            untilClosed(() -> relay(far, near));
          }
        });
    return listener.getInetAddress().getHostAddress() + ":" + listener.getLocalPort();
  }

  @Override
  public void close() throws IOException {
    for (ServerSocket listener : listeners) {
      listener.close();
    }
  }

  private static void relay(Socket from, Socket to) throws IOException {
    try (from;
        to) {
      byte[] sip = new byte[SIP_BYTES];
      for (int count; (count = from.getInputStream().read(sip)) > 0; Await.sleep(SIP_TIME)) {
        to.getOutputStream().write(sip, 0, count);
      }
    }
  }

  private interface Io {
    void run() throws IOException;
  }

  @SuppressWarnings("EmptyCatch")
  private static void untilClosed(Io work) {
    Thread thread =
        new Thread(
            () -> {
              try {
                work.run();
              } catch (IOException closed) {
                // The test is over.
              }
            });
    thread.setDaemon(true);
    thread.start();
  }
}
