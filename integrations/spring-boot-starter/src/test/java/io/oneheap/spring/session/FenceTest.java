package io.oneheap.spring.session;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class FenceTest {
  private boolean hasFailed;
  private final Fence fence = new Fence(() -> hasFailed);
  private final List<String> events = new ArrayList<>();

  @Test
  void aFailedRequestEndsOnlyAfterTheCallUnderWay_andNoCallFollows() {
    fence.beginAsync();
    fence.pass(
        () -> {
          hasFailed = true;
          fence.endWhenIdle(() -> events.add("ended"));
          return events.add("written");
        },
        () -> events.add("refused"));
    fence.closeIfFailed();
    write();
    assertThat(events).containsExactly("written", "ended", "refused");
  }

  @Test
  void itStaysOpenForARequestThatHasNotFailed() {
    fence.beginAsync();
    fence.closeIfFailed();
    write();
    assertThat(events).containsExactly("written");
  }

  private void write() {
    fence.pass(() -> events.add("written"), () -> events.add("refused"));
  }
}
