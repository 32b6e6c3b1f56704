package io.oneheap.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.oneheap.protocol.net.Address;
import io.oneheap.protocol.net.Connection;
import io.oneheap.protocol.net.Party;
import io.oneheap.settings.Configuration;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.util.Map;
import java.util.Properties;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * No socket here leaves loopback: addresses are only judged, or loopback is made to count as far.
 */
class PlainTextRuleTest {
  private static final String REMEDY = "ONEHEAP_ALLOW_PLAINTEXT=true";

  @ParameterizedTest
  @CsvSource({
    "127.0.0.1,true",
    "127.0.0.9,true",
    "::1,true",
    "0.0.0.0,false",
    "::,false",
    "192.0.2.1,false"
  })
  void offLoopbackPlainTextNeedsTheFlag(String literal, boolean isLoopback) throws IOException {
    var address = new InetSocketAddress(InetAddress.getByName(literal), 7800);

    assertThat(of(Map.of()).refusal(address) == null).isEqualTo(isLoopback);
    assertThat(of(Map.of("ONEHEAP_ALLOW_PLAINTEXT", "true")).refusal(address)).isNull();
  }

  @Test
  void everyWayToListenOrCallObeysTheRule() throws Exception {
    Security nowhere = new Security(address -> false);
    CompletableFuture<Connection> ended = new CompletableFuture<>();
    Connection.Listener listener =
        new Connection.Listener() {
          @Override
          public void opened(Connection connection) {
            ended.completeExceptionally(new AssertionError("It connected"));
          }

          @Override
          public void received(Connection connection, byte[] frame) {}

          @Override
          public void closed(Connection connection) {
            ended.complete(connection);
          }
        };
    try (var own = new ServerSocket(0, 1, InetAddress.getByName("127.0.0.1"));
        var network = new SocketNetwork("rule", 1, nowhere)) {
      Address address = new Address("127.0.0.1", own.getLocalPort());

      assertThatThrownBy(() -> network.listen(address, listener)).hasMessageContaining(REMEDY);
      assertThatThrownBy(() -> nowhere.connect(address, 1000)).hasMessageContaining(REMEDY);
      network.dial(address, listener);
      assertThat(ended.get(30, TimeUnit.SECONDS).failure().cause()).contains(REMEDY);
    }
  }

  private static Security of(Map<String, String> environment) {
    return Security.of(Configuration.load(new Properties(), environment), Party.SERVER);
  }
}
