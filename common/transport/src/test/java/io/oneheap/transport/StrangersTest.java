package io.oneheap.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.oneheap.protocol.net.Address;
import io.oneheap.protocol.net.Connection;
import io.oneheap.protocol.net.Party;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What callers may cost a port before they have greeted. */
class StrangersTest implements Connection.Listener {
  private static final int PLACES = 8;

  /** The listening socket takes this many callers at a time. */
  private static final int ACCEPTS = 16;

  private final PolledNetwork network = new PolledNetwork("strangers", Security.LOOPBACK);
  private final List<Socket> callers = new ArrayList<>();
  private Address address;
  private int open;
  private int mostOpen;
  private int frames;
  private int closed;

  @BeforeEach
  void listen() throws IOException {
    try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getByName("127.0.0.1"))) {
      address = new Address("127.0.0.1", socket.getLocalPort());
    }
    network.listen(address, this, PLACES);
  }

  @AfterEach
  void close() throws IOException {
    for (Socket caller : callers) {
      caller.close();
    }
    network.close();
  }

  @Test
  void silentCallersAreBoundedAndMakeWayForOneThatGreets() throws IOException {
    for (int i = 0; i < 100; i++) {
      call();
    }
    call().getOutputStream().write(frameOf(1));

    pollUntil(() -> frames == 1);
    assertThat(mostOpen).isLessThanOrEqualTo(PLACES + ACCEPTS);
  }

  @Test
  void callersThatHaveGreetedTakeNoPlace() throws IOException {
    for (int i = 0; i < 100; i++) {
      call().getOutputStream().write(frameOf(1));
    }

    pollUntil(() -> frames == 100);
    assertThat(open).isEqualTo(100);
  }

  @Test
  void onlyALaterFrameMayBeLarge() throws IOException {
    call().getOutputStream().write(frameOf(10_000));
    pollUntil(() -> closed == 1);

    Socket polite = call();
    polite.getOutputStream().write(frameOf(1));
    polite.getOutputStream().write(frameOf(10_000));
    pollUntil(() -> frames == 2);
    assertThat(closed).isOne();
  }

  @Test
  void aLinkThatWaitsForAHandshakeThreadStopsReading() {
    Handshakers busy = new Handshakers("busy");
    busy.close();
    TlsLayer.Owner owner =
        new TlsLayer.Owner() {
          @Override
          public void flush() {}

          @Override
          public void secured(Party peer) {}

          @Override
          public void fail(String cause) {}
        };
    EmbeddedChannel link = new EmbeddedChannel(new TlsLayer(Security.LOOPBACK, false, busy, owner));

    link.writeInbound(Unpooled.wrappedBuffer(new byte[8 << 10]));

    assertThat(link.config().isAutoRead()).isFalse();
    link.finishAndReleaseAll();
  }

  private Socket call() throws IOException {
    Socket caller = new Socket(address.host(), address.port());
    callers.add(caller);
    return caller;
  }

  private static byte[] frameOf(int bytes) {
    return ByteBuffer.allocate(Connection.FRAME_HEADER_BYTES + bytes).putInt(bytes).array();
  }

  private void pollUntil(BooleanSupplier condition) {
    long startNanos = System.nanoTime();
    while (!condition.getAsBoolean()) {
      assertThat(System.nanoTime() - startNanos).isLessThan(60_000_000_000L);
      network.poll(1_000_000, () -> {});
    }
  }

  @Override
  public void opened(Connection connection) {
    mostOpen = Math.max(mostOpen, ++open);
  }

  @Override
  public void received(Connection connection, byte[] frame) {
    frames++;
  }

  @Override
  public void closed(Connection connection) {
    open--;
    closed++;
  }
}
