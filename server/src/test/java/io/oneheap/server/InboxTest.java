package io.oneheap.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.protocol.net.Address;
import io.oneheap.protocol.net.Connection;
import io.oneheap.transport.SocketNetwork;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class InboxTest implements Connection.Listener {
  private static final int FRAME_BYTES = 2 << 20;
  private static final int FRAMES = (int) (2 * Inbox.MAX_BYTES / FRAME_BYTES);

  private final List<Integer> received = new ArrayList<>();
  private int opened;

  @Test
  @Timeout(120)
  void aFloodWaitsAtItsSenderWhileTheOwnerIsBusyAndThenArrivesInOrder()
      throws IOException, InterruptedException {
    Inbox inbox = new Inbox(Thread.currentThread());
    try (SocketNetwork sockets = new SocketNetwork("inbox-test", 2)) {
      Address address = ServerMainTest.freeAddress();
      sockets.listen(address, inbox.relayTo(this));
      Connection sender = sockets.dial(address, inbox.relayTo(this));
      while (opened < 2) {
        runPass(inbox);
      }
      for (int number = 0; number < FRAMES; number++) {
        byte[] frame = new byte[FRAME_BYTES];
        frame[0] = (byte) number;
        sender.send(frame);
      }
      while (sender.queuedBytes() > Inbox.MAX_BYTES + FRAME_BYTES) {
        Thread.sleep(10);
      }
      Thread.sleep(500);
      assertThat(sender.queuedBytes()).isPositive();

      while (received.size() < FRAMES) {
        runPass(inbox);
      }
      assertThat(received).isEqualTo(IntStream.range(0, FRAMES).boxed().toList());
    }
  }

  private static void runPass(Inbox inbox) throws InterruptedException {
    if (Thread.interrupted()) {
      throw new InterruptedException("The test has timed out");
    }
    inbox.await(TimeUnit.SECONDS.toNanos(1));
    inbox.runUntil(System.nanoTime());
  }

  @Override
  public void opened(Connection connection) {
    opened++;
  }

  @Override
  public void received(Connection connection, byte[] frame) {
    received.add((int) frame[0]);
  }

  @Override
  public void closed(Connection connection) {}
}
