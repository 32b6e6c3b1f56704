package io.oneheap.stripe.copies;

import static io.oneheap.stripe.core.Edits.id;
import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.protocol.Ids;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FollowersTest {
  private final Followers followers = new Followers();
  private final Map<Long, Set<Integer>> twin = new HashMap<>();

  @Test
  void agreesWithAMapOfSets() {
    Random random = new Random(1);
    for (int step = 0; step < 100_000; step++) {
      long id = Ids.of(1 + random.nextInt(70), random.nextInt(2));
      id = random.nextInt(4) == 0 ? Ids.bucket(id) : id;
      int number = random.nextInt(20) == 0 ? Integer.MAX_VALUE : 1 + random.nextInt(6);
      Set<Integer> numbers = twin.computeIfAbsent(id, unused -> new HashSet<>());
      assertThat(followers.contains(id, number)).isEqualTo(numbers.contains(number));
      switch (random.nextInt(4)) {
        case 0 -> {
          boolean others = !Set.of(number).containsAll(numbers);
          assertThat(
                  followers.removeOthers(
                      id, number, gone -> assertThat(numbers.remove(gone)).isTrue()))
              .isEqualTo(others);
          assertThat(numbers).isSubsetOf(number);
        }
        case 1 -> assertThat(followers.remove(id, number)).isEqualTo(numbers.remove(number));
        default -> assertThat(followers.add(id, number)).isEqualTo(numbers.add(number));
      }
    }
    assertThat(followers.size()).isEqualTo(twin.values().stream().mapToInt(Set::size).sum());
  }

  @Test
  void runsThatCollideAreFoundUntilTheyAreRemovedAndThenTakeNoRoom() {
    int runs = 50_000;
    for (int run = 0; run < runs; run++) {
      for (int number = 1; number <= 1 + run % 9; number++) {
        followers.add(Ids.of(1 + run * Ids.RUN_LENGTH, 0), number);
      }
    }
    for (int run = 0; run < runs; run++) {
      Set<Integer> removed = new HashSet<>();
      followers.removeOthers(Ids.of(1 + run * Ids.RUN_LENGTH, 0), 0, removed::add);
      assertThat(removed).hasSize(1 + run % 9);
    }
    assertThat(followers.size()).isZero();
    assertThat(followers.bytes()).isZero();
  }

  @Test
  void sweepingRemovesANumberALittleAtATime() {
    for (int serial = 1; serial <= 100_000; serial++) {
      followers.add(id(serial), 1);
      followers.add(id(serial), 1 + serial % 2);
    }
    followers.sweepNextSlice(number -> number == 1);
    assertThat(followers.size()).isBetween(149_000L, 149_999L);

    IntStream.range(0, 1_000).forEach(sweep -> followers.sweepNextSlice(number -> number == 1));
    assertThat(followers.size()).isEqualTo(50_000);
    assertThat(followers.contains(id(1), 2)).isTrue();
  }
}
