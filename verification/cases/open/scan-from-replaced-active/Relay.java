package check;

import static check.Kit.say;
import static check.Kit.start;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;

/** Takes pairs of loopback ports, and passes each connection from the first on to the second. */
public class Relay {
  public static void main(String[] args) throws IOException {
    InetAddress local = InetAddress.getLoopbackAddress();
    for (int i = 0; i < args.length; i += 2) {
      ServerSocket door = new ServerSocket(Integer.parseInt(args[i]), 50, local);
      int target = Integer.parseInt(args[i + 1]);
      start(
          () -> {
            while (true) {
              Socket caller = door.accept();
              try {
                Socket callee = new Socket(local, target);
                start(() -> copy(caller, callee));
                start(() -> copy(callee, caller));
              } catch (IOException notUp) {
                caller.close();
              }
            }
          });
    }
    say("listening");
  }

  static long copy(Socket from, Socket to) throws IOException {
    try (from;
        to) {
      to.setTcpNoDelay(true);
      return from.getInputStream().transferTo(to.getOutputStream());
    }
  }
}
