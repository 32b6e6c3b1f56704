package io.oneheap.stripe.member;

import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.protocol.net.Connection;
import io.oneheap.stripe.member.Outboxes.Outbox;
import io.oneheap.stripe.metrics.Counters;
import io.oneheap.stripe.pipeline.Pipeline;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class OutboxesTest implements Connection {
  private final Outboxes outboxes = new Outboxes(new Counters(), new Pipeline(0), Long.MAX_VALUE);
  private final Outbox outbox = open();
  private final List<Outbox> others = Stream.generate(this::open).limit(200).toList();
  private int frames;

  @Test
  void withManyNodesAnInvalidationRidesOnTheNextAnswer() {
    for (int round = 0; round < 10; round++) {
      outbox.soon().invalidate(1);
      tick();
      tick();
      outbox.now().pong();
      outboxes.flush();
    }
    assertThat(frames).isEqualTo(10);
  }

  @Test
  void laterInvalidationsDoNotHoldUpTheFirst() {
    for (int tick = 1; tick <= 12; tick++) {
      outbox.soon().invalidate(1);
      tick();
      assertThat(frames).isEqualTo(tick / 4);
    }
  }

  @Test
  void withFewNodesItLeavesAtTheNextTick() {
    others.forEach(Outbox::close);
    outbox.soon().invalidate(1);
    tick();
    assertThat(frames).isOne();
  }

  private Outbox open() {
    return outboxes.open(this, reason -> {});
  }

  private void tick() {
    outboxes.tick();
    outboxes.flush();
  }

  @Override
  public void send(byte[] frame) {
    frames++;
  }

  @Override
  public long queuedBytes() {
    return 0;
  }

  @Override
  public void close() {}
}
