package io.oneheap.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.oneheap.protocol.Limits;
import io.oneheap.protocol.Output;
import io.oneheap.protocol.net.Address;
import io.oneheap.protocol.net.Connection;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class SocketNetworkTest {
  private static final String CLOSED = "closed";
  private static final byte[] POISON = {-1};
  private static final byte[] STALL = {-2};

  private final SocketNetwork servers = new SocketNetwork("server", 2);
  private final SocketNetwork nodes = new SocketNetwork("node", 1);
  private final Events server = new Events();
  private final Events node = new Events();
  private Address address;

  @BeforeEach
  void listen() throws IOException {
    address = freeAddress();
    servers.listen(address, server);
  }

  @AfterEach
  void close() {
    nodes.close();
    servers.close();
  }

  @Test
  void carriesFramesOfEverySizeBothWays() throws Exception {
    Connection dialled = dial();
    Connection accepted = server.next(Connection.class);
    for (int size : new int[] {1, 1000, 300_000, Limits.FRAME_BYTES}) {
      byte[] frame = new byte[size];
      new Random(size).nextBytes(frame);
      frame[0] = 0;
      dialled.send(frame);
      accepted.send(server.next(byte[].class));
      assertThat(Arrays.mismatch(node.next(byte[].class), frame)).isEqualTo(-1);
    }
  }

  @Test
  void aClosedConnectionStillEmptiesItsSendersBuffer() throws Exception {
    Connection dialled = dial();
    dialled.close();
    Output frame = new Output().writeByte(7);
    dialled.sendAndClear(frame);
    assertThat(frame.size()).isZero();
  }

  @Test
  void sendOnTheLoopDoesNotOvertakeAnEarlierOne() throws Exception {
    Connection connection = dial();
    server.next(Connection.class);
    int[] sent = {0};
    Runnable sendNext =
        () -> {
          synchronized (sent) {
            connection.send(ByteBuffer.allocate(4).putInt(sent[0]++).array());
          }
        };
    for (int i = 0; i < 5_000; i++) {
      nodes.loop().execute(sendNext);
      sendNext.run();
    }
    for (int i = 0; i < 10_000; i++) {
      assertThat(ByteBuffer.wrap(server.next(byte[].class)).getInt()).isEqualTo(i);
    }
  }

  @Test
  void lastFrameArrivesThoughTheCloserHasUnreadInput() throws Exception {
    Connection dialled = dial();
    Connection accepted = server.next(Connection.class);
    dialled.send(STALL);
    dialled.send(new byte[8 << 20]);
    server.next(byte[].class);
    accepted.send(new byte[] {7});
    accepted.close();
    server.stall.countDown();
    assertThat(node.next(byte[].class)).containsExactly(7);
    assertThat(node.next(String.class)).isEqualTo(CLOSED);
  }

  @Test
  void closingTheNetworkSendsWhatWasQueuedAndTellsEachListenerOnce() throws Exception {
    dial().send(new byte[] {7});
    nodes.close();
    server.next(Connection.class);
    assertThat(server.next(byte[].class)).containsExactly(7);
    assertThat(server.next(String.class)).isEqualTo(CLOSED);
    assertThat(node.next(String.class)).isEqualTo(CLOSED);
    assertThat(node.heard).isEmpty();
  }

  @Test
  void busyReaderHoldsBackItsSenderAndThenGetsAllInOrder() throws Exception {
    Connection dialled = dial();
    server.next(Connection.class);
    dialled.send(STALL);
    server.next(byte[].class);
    for (int i = 0; i < 64; i++) {
      dialled.send(ByteBuffer.allocate(i % 2 == 0 ? 2 << 20 : 4).putInt(i).array());
    }
    TimeUnit.MILLISECONDS.sleep(300);
    assertThat(dialled.queuedBytes()).isPositive();
    server.stall.countDown();
    for (int i = 0; i < 64; i++) {
      assertThat(ByteBuffer.wrap(server.next(byte[].class)).getInt()).isEqualTo(i);
    }
    assertThat(nodes.loop().submit(dialled::queuedBytes).get()).isZero();
  }

  @Test
  void largeFrameWaitsForRoomAndKeepsItsPlace() throws Exception {
    Connection dialled = dial();
    server.next(Connection.class);
    server.hasRoom = false;
    dialled.send(new byte[] {1});
    dialled.send(new byte[1 << 20]);
    dialled.send(new byte[] {2});
    assertThat(server.next(byte[].class)).containsExactly(1);
    server.refusals.acquire(3);
    assertThat(server.heard).isEmpty();

    server.hasRoom = true;

    assertThat(server.next(byte[].class)).hasSize(1 << 20);
    assertThat(server.next(byte[].class)).containsExactly(2);
  }

  @Test
  void largeFrameStaysWithItsSenderUntilItMayBeRead() throws Exception {
    Connection dialled = dial();
    server.next(Connection.class);
    server.mayRead = false;
    dialled.send(new byte[] {1});
    dialled.send(new byte[48 << 20]);
    assertThat(server.next(byte[].class)).containsExactly(1);
    server.refusals.acquire(200);
    assertThat(dialled.queuedBytes()).isPositive();

    server.mayRead = true;

    assertThat(server.next(byte[].class)).hasSize(48 << 20);
    dialled.send(new byte[] {2});
    assertThat(server.next(byte[].class)).containsExactly(2);
  }

  @Test
  void polledNetworkCallsOnlyItsOwnerAndKeepsOrderAcrossItsWriters() throws Exception {
    int frames = 20_000;
    Address polledAddress = freeAddress();
    try (PolledNetwork polled = new PolledNetwork("polled", Security.LOOPBACK)) {
      Events owner = new Events();
      polled.listen(polledAddress, owner, SocketNetwork.MAX_STRANGERS);
      nodes.dial(polledAddress, node);
      node.next(Connection.class).send(new byte[] {7});
      TimeUnit.MILLISECONDS.sleep(100);
      assertThat(owner.heard).isEmpty();
      while (owner.heard.size() < 2) {
        polled.poll(1_000_000, () -> {});
      }
      Connection accepted = owner.next(Connection.class);
      for (int i = 0; i < frames; i++) {
        accepted.send(ByteBuffer.allocate(4).putInt(i).array());
        if (i % 10 == 0) {
          polled.poll(0, () -> {});
        }
      }
      accepted.close();
    }
    for (int i = 0; i < frames; i++) {
      assertThat(ByteBuffer.wrap(node.next(byte[].class)).getInt()).isEqualTo(i);
    }
    assertThat(node.next(String.class)).isEqualTo(CLOSED);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, -1, Limits.FRAME_BYTES + 1})
  void badLengthClosesOnlyItsConnection(int length) throws Exception {
    Connection healthy = dial();
    server.next(Connection.class);
    try (Socket socket = new Socket(address.host(), address.port())) {
      byte[] badThenGood = ByteBuffer.allocate(9).putInt(length).putInt(1).array();
      new DataOutputStream(socket.getOutputStream()).write(badThenGood);
      assertThat(socket.getInputStream().read()).isEqualTo(-1);
    }
    server.next(Connection.class);
    assertThat(server.next(String.class)).isEqualTo(CLOSED);
    healthy.send(new byte[] {7});
    assertThat(server.next(byte[].class)).containsExactly(7);
  }

  @Test
  void listenerThatThrowsLosesItsConnection() throws Exception {
    Connection connection = dial();
    connection.send(POISON);
    connection.send(new byte[] {7});
    server.next(Connection.class);
    assertThat(server.next(String.class)).isEqualTo(CLOSED);
    assertThat(node.next(String.class)).isEqualTo(CLOSED);
  }

  @Test
  void failedDialIsReportedAsClosed() throws Exception {
    nodes.dial(freeAddress(), node);
    assertThat(node.next(String.class)).isEqualTo(CLOSED);
  }

  @Test
  void takenPortIsNamed() {
    assertThatThrownBy(() -> nodes.listen(address, node))
        .isInstanceOf(UncheckedIOException.class)
        .hasMessageContaining("Cannot listen on " + address);
  }

  private Connection dial() throws InterruptedException {
    Connection connection = nodes.dial(address, node);
    assertThat(node.next(Connection.class)).isSameAs(connection);
    return connection;
  }

  private static Address freeAddress() throws IOException {
    try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getByName("127.0.0.1"))) {
      return new Address("127.0.0.1", socket.getLocalPort());
    }
  }

  private static final class Events implements Connection.Listener {
    final Semaphore refusals = new Semaphore(0);
    volatile boolean hasRoom = true;
    volatile boolean mayRead = true;
    final BlockingQueue<Object> heard = new LinkedBlockingQueue<>();
    final CountDownLatch stall = new CountDownLatch(1);

    <T> T next(Class<T> kind) throws InterruptedException {
      return kind.cast(heard.take());
    }

    @Override
    public void opened(Connection connection) {
      heard.add(connection);
    }

    @Override
    public void received(Connection connection, byte[] frame) {
      if (Arrays.equals(frame, POISON)) {
        throw new IllegalStateException("a failure that the test asked for");
      }
      heard.add(frame);
      if (Arrays.equals(frame, STALL)) {
        assertThatCode(stall::await).doesNotThrowAnyException();
      }
    }

    @Override
    public boolean mayReadLargeFrame(Connection connection, long bytes, long arrivedBytes) {
      refusals.release(mayRead ? 0 : 1);
      return mayRead;
    }

    @Override
    public boolean hasRoomForLargeFrame(Connection connection) {
      refusals.release(hasRoom ? 0 : 1);
      return hasRoom;
    }

    @Override
    public void closed(Connection connection) {
      heard.add(CLOSED);
    }
  }
}
