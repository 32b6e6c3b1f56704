package check;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.concurrent.locks.LockSupport;

/** Passes the loopback ports P+3 and P+4 on to P and P+1, at 6 MB a second for each connection. */
public class Relay {
  static final InetAddress LOCAL = InetAddress.getLoopbackAddress();

  public static void main(String[] args) throws Exception {
    for (int stripe = 0; stripe < 2; stripe++) {
      int server = Integer.parseInt(args[0]) + stripe;
      ServerSocket door = new ServerSocket(server + 3, 50, LOCAL);
      Kit.start(
          () -> {
            while (true) {
              connect(door.accept(), server);
            }
          });
    }
    Kit.say("ready");
  }

  static void connect(Socket node, int port) throws IOException {
    try {
      Socket server = new Socket(LOCAL, port);
      Kit.start(() -> trickle(node, server));
      Kit.start(() -> trickle(server, node));
    } catch (IOException notUpYet) {
      node.close();
    }
  }

  static Void trickle(Socket in, Socket out) throws IOException {
    try (in;
        out) {
      out.setTcpNoDelay(true);
      byte[] buffer = new byte[1 << 16];
      for (int length; (length = in.getInputStream().read(buffer)) > 0; ) {
        out.getOutputStream().write(buffer, 0, length);
        LockSupport.parkNanos(length * 1000L / 6);
      }
    }
    return null;
  }
}
