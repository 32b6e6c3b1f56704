package io.oneheap.spring.output;

import static org.assertj.core.api.Assertions.assertThat;

import jakarta.servlet.http.HttpServletRequest;
import java.lang.reflect.Proxy;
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

  @Test
  void aRequestThatHidesItsHeadersStillDoes() {
    var hiding =
        (HttpServletRequest)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {HttpServletRequest.class},
                (proxy, method, arguments) -> null);

    assertThat((Object) new FencedRequest(hiding, fence, null).getHeaders("Accept")).isNull();
  }

  private void write() {
    fence.pass(() -> events.add("written"), () -> events.add("refused"));
  }
}
