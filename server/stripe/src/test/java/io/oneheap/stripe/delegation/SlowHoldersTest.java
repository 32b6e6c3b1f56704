package io.oneheap.stripe.delegation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.InstanceOfAssertFactories.MAP;

import io.oneheap.protocol.net.Connection;
import io.oneheap.stripe.member.NodeStream;
import io.oneheap.stripe.member.NodeStreams;
import io.oneheap.stripe.member.Outboxes;
import io.oneheap.stripe.metrics.Counters;
import io.oneheap.stripe.pipeline.Pipeline;
import org.junit.jupiter.api.Test;

class SlowHoldersTest implements Connection {
  private final Outboxes outboxes =
      new Outboxes(new Counters(), new Pipeline(0), () -> 0, Long.MAX_VALUE);
  private final NodeStreams streams = new NodeStreams(() -> 0);
  private final SlowHolders slowHolders = new SlowHolders(() -> 2, /* isStriped= */ true);

  @Test
  void nothingIsKeptForAConnectionThatHasEnded() {
    NodeStream holder = streams.open(outboxes.open(this, reason -> {}));
    slowHolders.hasWaitedForLock(holder, 1);
    assertThat(slowHolders).extracting("nodes").asInstanceOf(MAP).hasSize(1);

    streams.close(holder);
    slowHolders.lost(holder);
    slowHolders.hasWaitedForLock(holder, 2);
    slowHolders.answered(holder, 1, /* isInCrowd= */ false, 3);

    assertThat(slowHolders).extracting("nodes").asInstanceOf(MAP).isEmpty();
  }

  @Override
  public void send(byte[] frame) {}

  @Override
  public long queuedBytes() {
    return 0;
  }

  @Override
  public void close() {}
}
