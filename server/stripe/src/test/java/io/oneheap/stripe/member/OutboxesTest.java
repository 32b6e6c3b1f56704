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
  private static final long MILLI = 1_000_000;

  private long nowNanos;
  private final Outboxes outboxes =
      new Outboxes(new Counters(), new Pipeline(0), () -> nowNanos, Long.MAX_VALUE);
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

  @Test
  void whileTheNetworkQueuesManyNodesGetFewerFrames() {
    assertThat(framesForAnAnswerEachMilli(0)).isEqualTo(30);
    assertThat(framesForAnAnswerEachMilli(MILLI)).isEqualTo(10);
    assertThat(framesForAnAnswerEachMilli(40 * MILLI)).isEqualTo(3);

    others.forEach(Outbox::close);
    assertThat(framesForAnAnswerEachMilli(40 * MILLI)).isEqualTo(30);
  }

  @Test
  void aPacedAnswerLeavesAtOnceAfterASilence_andOtherwiseWhenTheGapEnds() {
    outboxes.pace(40 * MILLI);
    for (int answer = 0; answer < 2; answer++) {
      outbox.now().pong();
      outboxes.flush();
      assertThat(frames).isOne();
    }

    nowNanos += 10 * MILLI;
    outboxes.flush();
    assertThat(frames).isEqualTo(2);
  }

  @Test
  void onlyANodeThatSpacesItsOwnFramesGetsAnAnswerToEachAtOnce() {
    outboxes.pace(40 * MILLI);
    assertThat(framesForThreeQuestions()).isOne();

    outbox.tellGap();
    assertThat(framesForThreeQuestions()).isEqualTo(3);
    outbox.now().pong();
    outboxes.flush();
    assertThat(frames).isEqualTo(3);
  }

  private int framesForThreeQuestions() {
    frames = 0;
    for (int question = 0; question < 3; question++) {
      outbox.nodeSpoke();
      outbox.now().pong();
      outboxes.flush();
    }
    return frames;
  }

  private int framesForAnAnswerEachMilli(long congestionNanos) {
    outboxes.pace(congestionNanos);
    nowNanos += 100 * MILLI;
    frames = 0;
    for (int pass = 0; pass < 30; pass++, nowNanos += MILLI) {
      outbox.now().pong();
      outboxes.flush();
    }
    return frames;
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
