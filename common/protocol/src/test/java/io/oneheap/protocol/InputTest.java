package io.oneheap.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;

class InputTest {
  @Test
  void aNumberOfAnyLengthIsReadWhateverFollowsIt_andNeverPastTheEnd() {
    Random random = new Random(1);
    for (int i = 0; i < 5000; i++) {
      long number = random.nextLong() >>> random.nextInt(Long.SIZE);
      Output out = new Output().writeVar(number);
      int length = out.size();
      byte[] bytes =
          Arrays.copyOf(out.writeFixed(random.nextLong()).array(), length + random.nextInt(9));

      Input in = new Input(bytes);
      assertThat(in.readVar()).isEqualTo(number);
      assertThat(in.position()).isEqualTo(length);
      assertThatThrownBy(new Input(bytes, 0, length - 1)::readVar)
          .isInstanceOf(MalformedException.class);
    }
  }
}
