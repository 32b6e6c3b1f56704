package io.oneheap.spring.session;

import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.RequestHooks;
import jakarta.servlet.http.HttpServletRequest;
import jakarta.servlet.http.HttpServletRequestWrapper;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class WaitingRoomTest {
  private boolean isFull = true;

  private final WaitingRoom room =
      new WaitingRoom(
          (RequestHooks)
              Proxy.newProxyInstance(
                  getClass().getClassLoader(),
                  new Class<?>[] {RequestHooks.class},
                  (self, method, arguments) -> isFull),
          100,
          (request, most) -> null);

  @Test
  void aBurstOnOneAddressKeepsOutOnlyThat_whileItWaitsInAFullRoom() {
    List<Runnable> ends =
        IntStream.range(0, 90).mapToObj(i -> room.overflow(request("/book", 0))).toList();

    assertThat(room.keepsOut(request("/book", 0))).isTrue();
    assertThat(room.keepsOut(request("/book", 1))).isFalse();
    isFull = false;
    assertThat(room.keepsOut(request("/book", 0))).isFalse();
    isFull = true;
    ends.forEach(Runnable::run);
    assertThat(room.keepsOut(request("/book", 0))).isFalse();
  }

  @Test
  void manyQueriesCloseTheirPath() {
    IntStream.range(0, 74).forEach(seat -> room.overflow(request("/book", seat)));
    assertThat(room.keepsOut(request("/book", 99))).isFalse();

    room.overflow(request("/book", 74));

    assertThat(room.keepsOut(request("/book", 99))).isTrue();
    assertThat(room.keepsOut(request("/search", 0))).isFalse();
  }

  private static HttpServletRequest request(String path, int query) {
    return new HttpServletRequestWrapper(RehearsedRequest.blank(HttpServletRequest.class)) {
      @Override
      public String getRequestURI() {
        return path;
      }

      @Override
      public String getQueryString() {
        return "number=" + query;
      }
    };
  }
}
