package io.oneheap.server;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.oneheap.protocol.net.Address;
import java.util.List;
import org.junit.jupiter.api.Test;

/** No machine has a multicast address such as 233.252.0.1, and nothing here connects to one. */
class OwnAddressTest {
  private static final Address ANYWHERE = Address.parse("0.0.0.0:7800");
  private static final List<Address> ONE_IS_HERE =
      Address.parseAll("233.252.0.1:7800, 233.252.0.2:7800, 127.0.0.1:7800");

  @Test
  void aServerThatListensEverywhereMustHaveThisMachinesIndex() {
    assertThatCode(() -> OwnAddress.requireNoOthers(ANYWHERE, ONE_IS_HERE.get(2), ONE_IS_HERE))
        .doesNotThrowAnyException();
    assertThatThrownBy(() -> OwnAddress.requireNoOthers(ANYWHERE, ONE_IS_HERE.get(0), ONE_IS_HERE))
        .hasMessageContainingAll("listen at 127.0.0.1:7800", "233.252.0.1:7800", "--index");
  }

  @Test
  void aServerBehindATranslatedAddressOrAProxyStarts() {
    List<Address> servers = Address.parseAll("233.252.0.1:7800, 233.252.0.2:7800, 127.0.0.1:7801");
    assertThatCode(() -> servers.forEach(own -> OwnAddress.requireNoOthers(ANYWHERE, own, servers)))
        .doesNotThrowAnyException();
  }
}
