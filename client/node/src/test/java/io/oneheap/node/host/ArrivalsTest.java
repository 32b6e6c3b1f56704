package io.oneheap.node.host;

import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.protocol.net.Address;
import io.oneheap.protocol.net.Connection;
import io.oneheap.transport.SocketNetwork;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class ArrivalsTest {
  private static final int FRAMES = 100;

  private final List<Integer> delivered = new ArrayList<>();
  private final List<Runnable> afterReads = new ArrayList<>();
  private Arrivals arrivals = new Arrivals(this::visit, afterReads::add);
  private int visits;

  @Test
  void framesThatArriveTogetherShareOneVisitAndPrecedeTheClose() throws Exception {
    InetAddress loopback = InetAddress.getByName("127.0.0.1");
    CompletableFuture<List<Integer>> beforeClose = new CompletableFuture<>();
    try (SocketNetwork sockets = new SocketNetwork("node", 1);
        ServerSocket server = new ServerSocket(0, 1, loopback)) {
      arrivals = new Arrivals(this::visit, sockets.loop());
      Executor core =
          event -> {
            arrivals.deliver();
            event.run();
          };
      new Frames(sockets, core, arrivals, new Breakdown())
          .dial(new Address("127.0.0.1", server.getLocalPort()), new Reader(beforeClose));
      ByteBuffer frames = ByteBuffer.allocate(FRAMES * (Integer.BYTES + 1));
      IntStream.range(0, FRAMES).forEach(i -> frames.putInt(1).put((byte) i));
      try (Socket node = server.accept()) {
        node.getOutputStream().write(frames.array());
      }

      assertThat(beforeClose.get()).isEqualTo(IntStream.range(0, FRAMES).boxed().toList());
      assertThat(visits).isLessThanOrEqualTo(1);
    }
  }

  @Test
  void eachRoundOfReadsGetsItsVisit() {
    for (int round = 0; round < 2; round++) {
      add(2 * round, 1);
      add(2 * round + 1, 1);
      assertThat(afterReads).hasSize(1);
      afterReads.remove(0).run();
    }

    assertThat(delivered).containsExactly(0, 1, 2, 3);
    assertThat(visits).isEqualTo(2);
  }

  @Test
  void manyBytesDoNotWaitForTheRoundsEnd() {
    add(0, Arrivals.MAX_BYTES - 1);
    assertThat(delivered).isEmpty();

    add(1, 1);
    assertThat(delivered).containsExactly(0, 1);

    afterReads.forEach(Runnable::run);
    assertThat(visits).isEqualTo(1);
  }

  private void add(int frame, int bytes) {
    arrivals.add(() -> delivered.add(frame), bytes);
  }

  private void visit() {
    visits++;
    arrivals.deliver();
  }

  private final class Reader implements Connection.Listener {
    private final CompletableFuture<List<Integer>> beforeClose;

    Reader(CompletableFuture<List<Integer>> beforeClose) {
      this.beforeClose = beforeClose;
    }

    @Override
    public void opened(Connection connection) {}

    @Override
    public void received(Connection connection, byte[] frame) {
      delivered.add((int) frame[0]);
    }

    @Override
    public void closed(Connection connection) {
      beforeClose.complete(List.copyOf(delivered));
    }
  }
}
