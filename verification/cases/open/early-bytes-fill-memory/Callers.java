package check;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.util.ArrayList;
import java.util.List;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;

/**
 * Many callers with no credentials. Each opens a handshake, and sends just under a megabyte without
 * waiting.
 */
public class Callers {
  record Caller(SocketChannel socket, ByteBuffer left) {
    boolean isDone() {
      try {
        socket.write(left);
        return !left.hasRemaining();
      } catch (IOException refused) {
        return true;
      }
    }
  }

  public static void main(String[] args) throws Exception {
    SSLEngine engine = SSLContext.getDefault().createSSLEngine();
    engine.setUseClientMode(true);
    ByteBuffer bytes = ByteBuffer.allocateDirect(1_000_000);
    engine.wrap(ByteBuffer.allocate(0), bytes);
    List<Caller> all = new ArrayList<>();
    for (int i = Integer.parseInt(args[1]); i > 0; i--) {
      SocketChannel socket =
          SocketChannel.open(new InetSocketAddress("127.0.0.1", Integer.parseInt(args[0])));
      socket.configureBlocking(false);
      all.add(new Caller(socket, bytes.duplicate().clear()));
    }
    List<Caller> sending = new ArrayList<>(all);
    for (long end = Kit.after(10); !sending.isEmpty() && System.nanoTime() < end; Thread.sleep(1)) {
      sending.removeIf(Caller::isDone);
    }
    Thread.sleep(3_000);
    Kit.say(
        "sent " + (all.stream().mapToLong(caller -> caller.left().position()).sum() >> 20) + " MB");
  }
}
