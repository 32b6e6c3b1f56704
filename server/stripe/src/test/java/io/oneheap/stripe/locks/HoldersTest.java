package io.oneheap.stripe.locks;

import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.protocol.Ids;
import io.oneheap.protocol.Mode;
import io.oneheap.stripe.commit.BatchWindow;
import io.oneheap.stripe.listing.Blanket;
import io.oneheap.stripe.member.IdIndex;
import io.oneheap.stripe.member.MemberNode;
import io.oneheap.stripe.pipeline.Pipeline;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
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

  /** Claims are indexed late, and no answer may show that. */
  @Test
  void everyAnswerFollowsFromTheNodesOwnTables() {
    Random random = new Random(1);
    for (int view = 0; view < 2_000; view++) {
      Holders fresh = new Holders();
      List<NodeLocks> nodes = IntStream.rangeClosed(1, 4).mapToObj(i -> node(fresh, i)).toList();
      for (int step = 0; step < 40; step++) {
        NodeLocks node = nodes.get(random.nextInt(nodes.size()));
        long id = Ids.of(1 + random.nextInt(2), 0);
        long lock = random.nextInt(4) == 0 ? id : Ids.bucket(id);
        Mode mode = random.nextInt(4) == 0 ? Mode.WRITE : Mode.READ;
        List<NodeLocks> held = nodes.stream().filter(one -> one.mode(lock) != Mode.NONE).toList();
        switch (random.nextInt(12)) {
          case 0, 1, 2, 3 -> fresh.claim(node, lock, mode, 1);
          case 4 -> fresh.grant(node, lock, mode, 1);
          case 5, 6 -> fresh.remove(node, lock);
          case 7 -> fresh.indexSomeClaims();
          case 8 -> assertThat(fresh.grantees(lock)).containsExactlyInAnyOrderElementsOf(held);
          case 9 ->
              assertThat(fresh.sole(lock))
                  .isEqualTo(
                      held.size() > 1
                          ? IdIndex.SEVERAL
                          : held.isEmpty() ? IdIndex.NONE : held.get(0).number());
          default ->
              assertThat(fresh.isHeldAgainst(node, lock, mode))
                  .isEqualTo(
                      held.stream()
                          .anyMatch(one -> one != node && !mode.leaves().covers(one.mode(lock))));
        }
      }
    }
  }

  @Test
  void idleReadersOfABucketKeepOutAWriterBeforeAndAfterTheyAreIndexed() {
    NodeLocks reader = node(1);
    NodeLocks writer = node(2);
    for (int serial = 1; serial <= 10_000; serial++) {
      holders.claim(reader, Ids.bucket(Ids.of(serial, 0)), Mode.READ, serial);
    }

    for (int serial = 1; serial <= 10_000; serial++) {
      assertThat(holders.isHeldAgainst(writer, Ids.bucket(Ids.of(serial, 0)), Mode.WRITE)).isTrue();
      if (serial % 100 == 0) {
        holders.indexSomeClaims();
      }
    }
    assertThat(holders.grants()).isEqualTo(10_000);
    assertThat(reader.unindexed.isEmpty()).isTrue();
  }

  private NodeLocks node(int number) {
    return node(holders, number);
  }

  private static NodeLocks node(Holders holders, int number) {
    return holders.add(
        new NodeLocks(
            new MemberNode(number, "", number),
            new BatchWindow(0),
            new NodeReservations(Blanket.ALL, 0),
            new Pipeline(0)));
  }
}
