package io.oneheap.protocol.net;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AddressTest {
  @Test
  void listMaySeparateByCommasOrSpaces() {
    assertThat(Address.parseAll(" a:1, [::1]:2 b:65535 "))
        .containsExactly(new Address("a", 1), new Address("[::1]", 2), new Address("b", 65_535));
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "a", "a:", ":1", "a:0", "a:65536", "a:-1", "::1:2", "http://a:1"})
  void mistakeIsShownWithTheRightForm(String text) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> Address.parse(text))
        .withMessageContaining("\"" + text + "\"")
        .withMessageContaining("host:port");
  }
}
