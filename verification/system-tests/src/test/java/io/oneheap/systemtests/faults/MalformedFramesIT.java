package io.oneheap.systemtests.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.cluster.LocalServer;
import io.oneheap.junit.TestNode;
import io.oneheap.protocol.Limits;
import io.oneheap.protocol.message.Greeting;
import io.oneheap.systemtests.harness.TestCluster;
import java.io.IOException;
import java.io.OutputStream;
import java.net.Socket;
import java.net.SocketException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class MalformedFramesIT {
  @RegisterExtension final TestCluster cluster = new TestCluster();

  private static final int CLOSE_LIMIT_MILLIS = 60_000;

  @Test
  void aBadFrameClosesOnlyItsOwnConnection() throws IOException {
    TestNode node = cluster.node();
    Holder holder = Holder.enter(node, "held throughout");
    long view = cluster.servers().active().awaitStatus().view();

    List<byte[]> openings = new ArrayList<>(List.of(new byte[0]));
    Arrays.stream(Greeting.values()).forEach(greeting -> openings.add(framed(greeting.frame())));
    Random random = new Random(1);
    for (LocalServer server : cluster.servers().servers()) {
      for (byte[] opening : openings) {
        for (byte[] bad : malformed()) {
          expectClose(server, opening, bad, false);
        }
        expectClose(server, opening, Arrays.copyOf(framed(new byte[1000]), 500), true);
        for (int i = 0; i < 20; i++) {
          byte[] noise = new byte[random.nextInt(1, 200)];
          random.nextBytes(noise);
          noise[0] &= 0x1F; // Likely to be the tag of a real message.
          expectClose(server, opening, framed(noise), true);
        }
      }
    }

    holder.leave();
    cluster.servers().awaitServing();
    assertThat(cluster.servers().active().awaitStatus().view()).isEqualTo(view);
    assertThat(node.<Long>call(heap -> Tally.of(heap, "held throughout").read())).isEqualTo(100);
  }

  private static List<byte[]> malformed() {
    byte[] ones = new byte[64];
    Arrays.fill(ones, (byte) 0xFF);
    return List.of(
        "GET / HTTP/1.1\r\n\r\n".getBytes(StandardCharsets.US_ASCII),
        header(Limits.FRAME_BYTES + 1024),
        header(Integer.MAX_VALUE),
        header(-1),
        framed(ones));
  }

  /** Fails with a timeout if the server leaves the connection open. */
  private static void expectClose(LocalServer server, byte[] opening, byte[] bad, boolean thenEnd)
      throws IOException {
    try (Socket socket = new Socket(server.address().host(), server.address().port())) {
      socket.setSoTimeout(CLOSE_LIMIT_MILLIS);
      try {
        socket.getOutputStream().write(opening);
        socket.getOutputStream().write(bad);
        if (thenEnd) {
          socket.shutdownOutput();
        }
        socket.getInputStream().transferTo(OutputStream.nullOutputStream());
      } catch (SocketException reset) {
        assertThat(server.isRunning()).as("%s after %s", server, reset).isTrue();
      }
    }
  }

  private static byte[] header(int length) {
    return ByteBuffer.allocate(Integer.BYTES).putInt(length).array();
  }

  private static byte[] framed(byte[] body) {
    return ByteBuffer.allocate(Integer.BYTES + body.length).putInt(body.length).put(body).array();
  }
}
