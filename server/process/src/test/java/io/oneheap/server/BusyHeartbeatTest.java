package io.oneheap.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.protocol.message.ToNodeCodec;
import io.oneheap.protocol.net.Connection;
import io.oneheap.replication.Replica;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class BusyHeartbeatTest implements Connection {
  private final BlockingQueue<byte[]> sent = new LinkedBlockingQueue<>();
  private final BlockingQueue<Throwable> reports = new LinkedBlockingQueue<>();

  @Test
  @Timeout(60)
  void aPeerKeepsHearingFromAServerWhosePassGoesOn() throws InterruptedException {
    try (BusyHeartbeat heartbeat = new BusyHeartbeat(new Thread(), reports::add)) {
      heartbeat.start();
      heartbeat.add(this);
      heartbeat.passEnded();
      assertThat(sent.take()).isEqualTo(Replica.busyFrame());
      assertThat(sent.take()).isEqualTo(Replica.busyFrame());
    }
  }

  @Test
  @Timeout(60)
  void aNodeKeepsHearingFromAServerThatEndsPassesAndHasNoTimeForItsTimers() {
    try (BusyHeartbeat heartbeat = new BusyHeartbeat(new Thread(), reports::add)) {
      heartbeat.start();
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

  @Test
  @Timeout(60)
  void aCoreThatDoesNotRunIsLoggedAndNotCoveredFor() throws InterruptedException {
    try (BusyHeartbeat heartbeat = new BusyHeartbeat(new Thread(), reports::add)) {
      heartbeat.start();
      heartbeat.add(this);
      Throwable stack;
      do {
        stack = reports.take();
      } while (!String.valueOf(stack.getMessage()).contains("has not run"));
      int beats = sent.size();

      assertThat(beats).isBetween(9, 50);
      assertThat(stack).hasStackTraceContaining("LinkedBlockingQueue.take");
      do {
        sent.clear();
        Thread.sleep(1500); // It ends only in a silence that is long enough for a failover.
        beats += sent.size();
      } while (!sent.isEmpty());
      assertThat(beats).isLessThan(80);
    }
  }

  @Test
  @Timeout(60)
  void aCoreThatWorksIsCoveredForBeyondASecond() {
    try (BusyHeartbeat heartbeat = new BusyHeartbeat(new Thread(), reports::add)) {
      heartbeat.start();
      heartbeat.add(this);
      while (sent.size() < 15) {
        Thread.onSpinWait();
      }
    }

    assertThat(reports.remove()).hasMessageContaining("no time for its timers");
  }

  @Test
  @Timeout(60)
  void aFrontThatWaitsIsCoveredForWhileItsBackWorksAndNoLonger() throws InterruptedException {
    CountDownLatch stuck = new CountDownLatch(1);
    Thread back =
        new Thread(
            () -> {
              while (sent.size() < 25 && stuck.getCount() > 0) {
                Thread.onSpinWait();
              }
              while (stuck.getCount() > 0) {
                LockSupport.parkNanos(1_000_000_000);
              }
            });
    back.start();
    try (BusyHeartbeat heartbeat = new BusyHeartbeat(back, reports::add)) {
      heartbeat.start();
      heartbeat.add(this);
      Throwable stack;
      do {
        stack = reports.take();
      } while (!String.valueOf(stack.getMessage()).contains("has not run"));

      assertThat(sent.size()).isBetween(25, 80);
      assertThat(stack).hasStackTraceContaining("LockSupport.parkNanos");
    } finally {
      stuck.countDown();
    }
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
