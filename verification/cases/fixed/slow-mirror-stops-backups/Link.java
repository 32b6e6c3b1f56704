package check;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;

/** Passes a port on to another. While a file exists, it carries only 300 KB a second. */
public class Link {
  public static void main(String[] args) throws Exception {
    InetAddress here = InetAddress.getLoopbackAddress();
    ServerSocket listener = new ServerSocket(Integer.parseInt(args[0]), 50, here);
    while (true) {
      Socket near = listener.accept();
      try {
        Socket far = new Socket(here, Integer.parseInt(args[1]));
        new Thread(() -> carry(near, far, Path.of(args[2]))).start();
        new Thread(() -> carry(far, near, Path.of(args[2]))).start();
      } catch (IOException e) {
        near.close();
      }
    }
  }

  static void carry(Socket from, Socket to, Path slow) {
    try (from;
        to) {
      to.setTcpNoDelay(true);
      byte[] bytes = new byte[6000];
      for (int size; (size = from.getInputStream().read(bytes)) > 0; ) {
        to.getOutputStream().write(bytes, 0, size);
        if (Files.exists(slow)) {
          Thread.sleep(size / 300);
        }
      }
    } catch (IOException | InterruptedException closed) {
      // Both ends close.
    }
  }
}
