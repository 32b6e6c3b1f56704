package io.oneheap.stripe.member;

import static io.oneheap.stripe.core.Edits.id;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class IdIndexTest {
  private final IdIndex index = new IdIndex();
  private final Map<Long, Set<Integer>> twin = new HashMap<>();

  @Test
  void agreesWithAMapOfSets() {
    Random random = new Random(1);
    for (int step = 0; step < 100_000; step++) {
      long id = id(1 + random.nextInt(50));
      int number = 1 + random.nextInt(4);
      Set<Integer> numbers = twin.computeIfAbsent(id, unused -> new HashSet<>());
      switch (random.nextInt(6)) {
        case 0, 1, 2 -> assertThat(index.remove(id, number)).isEqualTo(numbers.remove(number));
        case 3 -> {
          for (int other = 1; other <= number; other++) {
            if (numbers.add(other)) {
              index.addInBulk(id, other);
            }
          }
        }
        default -> assertThat(index.add(id, number)).isEqualTo(numbers.add(number));
      }
      assertThat(IntStream.of(index.numbers(id))).containsExactlyInAnyOrderElementsOf(numbers);
      assertThat(index.sole(id) == IdIndex.SEVERAL).isEqualTo(numbers.size() > 1);
    }
    twin.forEach((id, numbers) -> assertThat(index.numbers(id)).hasSize(numbers.size()));
  }
}
