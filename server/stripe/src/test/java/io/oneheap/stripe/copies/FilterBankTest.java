package io.oneheap.stripe.copies;

import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.protocol.Ids;
import io.oneheap.protocol.RunFilter;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FilterBankTest {
  private final Random random = new Random(1);
  private final FilterBank<Integer> bank = new FilterBank<>();

  private long[] ids(int count) {
    return random.longs(count).map(Ids::bucket).toArray();
  }

  private List<Integer> passing(long id) {
    List<Integer> found = new ArrayList<>();
    bank.forEachPassing(RunFilter.hashOf(id), found::add);
    return found;
  }

  @Test
  void itReportsJustThoseWhoseOwnFiltersPass() {
    List<RunFilter> filters = new ArrayList<>();
    for (int member = 0; member < 200; member++) {
      filters.add(RunFilter.of(ids(member % 4 == 0 ? 1 + member : 500)));
      bank.add(member, filters.get(member));
    }

    for (long id : ids(2_000)) {
      assertThat(passing(id))
          .containsExactlyInAnyOrderElementsOf(
              IntStream.range(0, filters.size())
                  .filter(member -> filters.get(member).mayHave(RunFilter.hashOf(id)))
                  .boxed()
                  .toList());
    }
  }

  @Test
  void aFoldedFilterMissesNothing() {
    long[] ids = ids(200_000);
    bank.add(1, RunFilter.of(ids));

    assertThat(IntStream.range(0, ids.length)).allMatch(i -> passing(ids[i]).contains(1));
  }

  @Test
  void aMemberMayTakeThePlaceOfOneThatHasLeft() {
    long[] ids = ids(3);
    bank.add(0, RunFilter.of(new long[] {ids[0]}));
    bank.add(1, RunFilter.of(new long[] {ids[1]}));
    bank.remove(0);
    assertThat(passing(ids[0])).doesNotContain(0);
    bank.add(2, RunFilter.of(new long[] {ids[2]}));

    assertThat(passing(ids[1])).contains(1);
    assertThat(passing(ids[2])).contains(2);
  }
}
