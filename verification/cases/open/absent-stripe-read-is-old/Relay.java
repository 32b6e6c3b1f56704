package check;

import static check.Kit.file;
import static check.Kit.root;
import static check.Kit.start;

import java.io.IOException;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;

/**
 * Lies between the nodes and the "far" stripe, in the first node's JVM. It can delay what that node
 * hears.
 */
final class Relay {
  private static final AtomicLong sent = new AtomicLong();
  private static volatile boolean isOwn = true;
  private static volatile long heldUntil = System.nanoTime();

  static class Placed<T> {
    final String ballast = "x".repeat(20_000);
    final T value;

    Placed(T value) {
      this.value = value;
    }
  }

  /** The far stripe listens on the port before the relay's. */
  static void open(int port) throws IOException {
    InetAddress local = InetAddress.getLoopbackAddress();
    ServerSocket door = new ServerSocket(port, 50, local);
    start(
        () -> {
          while (true) {
            Socket node = door.accept();
            boolean own = isOwn;
            try {
              Socket server = new Socket(local, port - 1);
              start(() -> pump(node, server, false));
              start(() -> pump(server, node, own));
            } catch (ConnectException notUpYet) {
              node.close();
            }
          }
        });
  }

  private static Object pump(Socket from, Socket to, boolean mayHold) throws Exception {
    try (from;
        to) {
      to.setTcpNoDelay(true);
      byte[] bytes = new byte[65536];
      for (int n;
          (n = from.getInputStream().read(bytes)) > 0;
          to.getOutputStream().write(bytes, 0, n)) {
        sent.addAndGet(n);
        while (mayHold && System.nanoTime() - heldUntil < 0) {
          Thread.sleep(5);
        }
      }
    }
    return null;
  }

  /** Makes roots until one lies on the far stripe, or on the other. Returns its name. */
  static String place(String prefix, boolean far, Supplier<?> make) {
    for (int i = 0; ; i++) {
      long before = sent.get();
      root(prefix + i, () -> new Placed<>(make.get()));
      if (sent.get() - before > 20_000 == far) {
        return prefix + i;
      }
    }
  }

  static <T> T placed(String name) {
    return Kit.<Placed<T>>root(name, () -> null).value;
  }

  /** Says whether later connections are this node's. */
  static void areOwn(boolean own) {
    isOwn = own;
  }

  /** For this long, this node hears nothing from the far stripe. */
  static void hold(int millis) {
    heldUntil = System.nanoTime() + millis * 1_000_000L;
  }

  static void signal(String name, String text) throws IOException {
    Files.move(Files.writeString(file(name + ".new"), text), file(name + ".signal"));
  }
}
