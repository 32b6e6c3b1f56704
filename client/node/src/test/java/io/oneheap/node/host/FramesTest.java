package io.oneheap.node.host;

import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.protocol.message.Greeting;
import io.oneheap.protocol.net.Address;
import io.oneheap.protocol.net.Connection;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class FramesTest {
  private final List<Socket> sockets = new ArrayList<>();
  private final Frames frames =
      new Frames(this::dial, Runnable::run, new Arrivals(() -> {}, Runnable::run), new Breakdown());

  @Test
  void aBusyPingNeverPassesAGreeting() {
    frames.dial(Address.parse("first:1"), new Greeter());
    frames.dial(Address.parse("second:1"), new Greeter());
    Socket first = sockets.get(0);
    Socket second = sockets.get(1);
    first.open();
    first.duringSend =
        () -> {
          first.duringSend = () -> {};
          frames.ping();
          second.open();
        };

    frames.write();
    frames.ping();

    assertThat(second.sent).hasSize(2).first().isEqualTo(Greeting.NODE.frame());
  }

  private Connection dial(Address address, Connection.Listener listener) {
    Socket socket = new Socket(listener);
    sockets.add(socket);
    return socket;
  }

  private static final class Socket implements Connection {
    final List<byte[]> sent = new ArrayList<>();
    final Listener listener;
    Runnable duringSend = () -> {};

    Socket(Listener listener) {
      this.listener = listener;
    }

    void open() {
      listener.opened(this);
    }

    @Override
    public void send(byte[] frame) {
      sent.add(frame);
      duringSend.run();
    }

    @Override
    public long queuedBytes() {
      return 0;
    }

    @Override
    public void close() {}
  }

  private static final class Greeter implements Connection.Listener {
    @Override
    public void opened(Connection connection) {
      connection.send(Greeting.NODE.frame());
    }

    @Override
    public void received(Connection connection, byte[] frame) {}

    @Override
    public void closed(Connection connection) {}
  }
}
