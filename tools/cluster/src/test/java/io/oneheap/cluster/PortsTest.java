package io.oneheap.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PortsTest {
  /** Among so many random ports, two are nearly always the same. */
  @Test
  void aPortIsNotChosenTwiceThoughNothingListensThereYet() {
    assertThat(IntStream.range(0, 500).map(each -> Ports.free(1))).doesNotHaveDuplicates();
  }
}
