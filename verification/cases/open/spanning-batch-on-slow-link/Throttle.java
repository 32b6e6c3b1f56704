package check;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.concurrent.locks.LockSupport;

/**
 * Passes each connection to the loopback ports from P+3 on to the port three below. `signal pace N`
 * slows it to N MB a second.
 */
public class Throttle {
  static volatile long nanosPerByte;

  public static void main(String[] args) throws Exception {
    InetAddress local = InetAddress.getLoopbackAddress();
    for (int port = Integer.parseInt(args[0]), end = port + 3; port < end; port++) {
      int target = port;
      ServerSocket door = new ServerSocket(target + 3, 50, local);
      Kit.start(
          () -> {
            while (true) {
              Socket near = door.accept();
              try {
                Socket far = new Socket(local, target);
                Kit.start(() -> pass(near, far));
                Kit.start(() -> pass(far, near));
              } catch (IOException serverIsDown) {
                near.close();
              }
            }
          });
    }
    Kit.say("ready");
    nanosPerByte = 1000 / Integer.parseInt(Kit.await("pace"));
  }

  static Object pass(Socket from, Socket to) throws IOException {
    try (from;
        to) {
      to.setTcpNoDelay(true);
      byte[] bytes = new byte[65536];
      for (int n;
          (n = from.getInputStream().read(bytes)) > 0;
          LockSupport.parkNanos(n * nanosPerByte)) {
        to.getOutputStream().write(bytes, 0, n);
      }
    }
    return null;
  }
}
