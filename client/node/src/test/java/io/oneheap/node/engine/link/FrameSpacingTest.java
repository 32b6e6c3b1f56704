package io.oneheap.node.engine.link;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class FrameSpacingTest {
  private static final long MILLI = 1_000_000;

  private long nowNanos = -5 * MILLI;
  private final FrameSpacing spacing = new FrameSpacing(nowNanos);

  @Test
  void aBusyLinkSendsOneFrameInEachGap() {
    assertThat(framesInASecond()).isEqualTo(1000);
    spacing.setGap(10 * MILLI);
    assertThat(framesInASecond()).isBetween(100, 101);
    spacing.setGap(0);
    assertThat(framesInASecond()).isEqualTo(1000);
  }

  @Test
  void aQuietLinksQuestionAndItsSequelLeaveAtOnce() {
    spacing.setGap(10 * MILLI);
    for (int round = 0; round < 10; round++, nowNanos += 25 * MILLI) {
      assertThat(spacing.takeTurn(nowNanos)).isTrue();
      assertThat(spacing.takeTurn(nowNanos + MILLI)).isTrue();
    }
  }

  @Test
  void noFrameWaitsLongerThanTheGap_evenOneThatHasShrunk() {
    spacing.setGap(10 * MILLI);
    framesInASecond();
    spacing.setGap(MILLI);

    assertThat(spacing.nanosUntilTurn(nowNanos)).isEqualTo(MILLI);
    assertThat(spacing.takeTurn(nowNanos + MILLI)).isTrue();
  }

  @Test
  void aNodeThatServesManyCallsHardlyWaits() {
    spacing.setGap(10 * MILLI);
    spacing.served(36);
    assertThat(framesInASecond()).isEqualTo(1000);
  }

  /** A frame is ready each millisecond. */
  private int framesInASecond() {
    int frames = 0;
    for (int pass = 0; pass < 1000; pass++, nowNanos += MILLI) {
      frames += spacing.takeTurn(nowNanos) ? 1 : 0;
    }
    return frames;
  }
}
