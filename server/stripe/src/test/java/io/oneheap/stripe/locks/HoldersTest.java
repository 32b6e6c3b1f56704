package io.oneheap.stripe.locks;

import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.protocol.Mode;
import io.oneheap.stripe.commit.BatchWindow;
import io.oneheap.stripe.listing.Blanket;
import io.oneheap.stripe.member.MemberNode;
import io.oneheap.stripe.pipeline.Pipeline;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HoldersTest {
  private static final long LOCK = 7;

  private final Holders holders = new Holders();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aWriterIsNoticedAmongHoldersThatWereKnownToBeReaders(boolean byClaim) {
    for (int number = 1; number <= 50; number++) {
      holders.grant(node(number), LOCK, Mode.READ, number);
    }
    NodeLocks reader = node(51);
    NodeLocks writer = node(52);
    assertThat(holders.isHeldAgainst(reader, LOCK, Mode.READ)).isFalse();

    if (byClaim) {
      holders.claim(writer, LOCK, Mode.WRITE, 52);
    } else {
      holders.grant(writer, LOCK, Mode.WRITE, 52);
    }

    assertThat(holders.isHeldAgainst(writer, LOCK, Mode.READ)).isFalse();
    assertThat(holders.isHeldAgainst(reader, LOCK, Mode.READ)).isTrue();
  }

  private NodeLocks node(int number) {
    return holders.add(
        new NodeLocks(
            new MemberNode(number, "", number),
            new BatchWindow(0),
            new NodeReservations(Blanket.ALL, 0),
            new Pipeline(0)));
  }
}
