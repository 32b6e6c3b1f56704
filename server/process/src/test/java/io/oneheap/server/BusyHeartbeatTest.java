package io.oneheap.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.protocol.message.ToNodeCodec;
import io.oneheap.protocol.net.Connection;
import io.oneheap.replication.Replica;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class BusyHeartbeatTest implements Connection {
  private final BlockingQueue<byte[]> sent = new LinkedBlockingQueue<>();

  @Test
  @Timeout(60)
  void aPeerKeepsHearingFromAServerWhosePassGoesOn() throws InterruptedException {
    try (BusyHeartbeat heartbeat = new BusyHeartbeat()) {
      heartbeat.add(this);
      heartbeat.passEnded();
      assertThat(sent.take()).isEqualTo(Replica.busyFrame());
      assertThat(sent.take()).isEqualTo(Replica.busyFrame());
    }
  }

  @Test
  @Timeout(60)
  void aNodeKeepsHearingFromAServerThatEndsPassesAndHasNoTimeForItsTimers() {
    try (BusyHeartbeat heartbeat = new BusyHeartbeat()) {
      heartbeat.addNode(this);
      while (sent.size() < 2) {
        heartbeat.passEnded();
      }
    }
    byte[] heard = sent.remove();
    sent.clear();
    ToNodeCodec expected = new ToNodeCodec(this);
    expected.pong();
    expected.flush();
    assertThat(heard).isEqualTo(sent.remove());
  }

  @Override
  public void send(byte[] frame) {
    sent.add(frame);
  }

  @Override
  public long queuedBytes() {
    return 0;
  }

  @Override
  public void close() {}
}
