package io.oneheap.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.oneheap.protocol.Premises.Unseen;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PremisesTest {
  private static final long ID = Ids.of(300, 5);
  private static final int MANY = 1000;
  private static final List<Long> LOCKS = LongStream.rangeClosed(1, MANY).boxed().toList();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void questionsComeBackWithTheirLocks_andEqualListsAsOne(boolean sharesLocks) {
    List<List<Long>> lists =
        List.of(LOCKS, List.of(), List.of(7L, 1000L), List.of(1000L, 7L), List.of(1000L), LOCKS);
    Premises premises = asking(lists, sharesLocks);

    Premises read = Premises.read(premises.write(new Output()).toInput());

    assertThat(read).isEqualTo(premises);
    assertThat(read.unseen().get(5).locks()).isSameAs(read.unseen().get(0).locks());
    assertThat(Premises.read(read.write(new Output()).toInput())).isEqualTo(premises);
  }

  @Test
  void aWriteInsideEachOfManyNestedLocksNamesEachOnce() {
    List<List<Long>> nested =
        IntStream.range(0, MANY).mapToObj(i -> LOCKS.subList(i, MANY)).toList();

    assertThat(asking(nested, true).measure(new Output())).isLessThan(20 * MANY);
  }

  @Test
  void measuringStopsAtTheLimitOfABatch() {
    List<List<Long>> lists = IntStream.range(0, 1_500_000).mapToObj(i -> LOCKS).toList();

    assertThat(asking(lists, false).measure(new Output())).isGreaterThan(Limits.BATCH_BYTES);
  }

  @Test
  void aListCannotLieOutsideItself() {
    Output table = new Output().writeVar(1).writeVar(7).writeVar(1);

    assertThatThrownBy(() -> LockLists.read(table.toInput()))
        .isInstanceOf(MalformedException.class);
  }

  private static Premises asking(List<List<Long>> lists, boolean sharesLocks) {
    List<Unseen> unseen =
        IntStream.range(0, lists.size()).mapToObj(i -> new Unseen(ID, i, 9, lists.get(i))).toList();
    return new Premises(List.of(), List.of(), List.of(), unseen, sharesLocks);
  }
}
