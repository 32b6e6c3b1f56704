package io.oneheap.node.section;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class UnsharedLocksTest {
  private static final int MANY = 5_000;

  private final UnsharedLocks locks = new UnsharedLocks();
  private final List<Permit> permits = Stream.generate(Permit::new).limit(MANY).toList();
  private boolean areLeft;
  private int looks;

  private final class Permit implements UnsharedLocks.Held {
    @Override
    public Object lock() {
      return this;
    }

    @Override
    public boolean isLeft() {
      looks++;
      return areLeft;
    }
  }

  @Test
  void manyLocksTakeLinearWork_andEachCountsUntilItIsLeft() {
    permits.forEach(locks::took);
    for (Permit permit : permits) {
      assertThat(locks.any()).isTrue();
      assertThat(locks.left(permit)).isTrue();
    }

    assertThat(locks.any()).isFalse();
    assertThat(looks).isLessThan(20 * MANY);
  }

  @Test
  void thoseThatOthersHaveLeftAreNotWalkedAgain() {
    permits.forEach(locks::took);
    areLeft = true;
    permits.forEach(permit -> assertThat(locks.any()).isFalse());

    assertThat(looks).isLessThan(20 * MANY);
  }
}
