package io.oneheap.node.object;

import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.protocol.Output;
import io.oneheap.protocol.Premises.Scope;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MutableCopyTest {
  private static final String TEXT = "x".repeat(100);
  private static final int BOXED_SLOT = 11;

  private final Handle handle = Handle.create(1, 1);
  private final RecentVersions recent = new RecentVersions();

  @BeforeEach
  void allButOneFieldArePrimitive() {
    handle.fields = new FieldSlots(new int[0], ~(1L << BOXED_SLOT));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void everyKindOfNumberChangesInPlaceAndEarlierVersionsDoNot(boolean unboxed) {
    Object[] before = {TEXT, 1L, 1, (short) 1, (byte) 1, 'a', false, 0f, 0d, null, handle};
    Object[] after = {
      TEXT, Long.MIN_VALUE, -2, (short) -3, (byte) -4, '\uffff', true, -0f, -0d, null, handle
    };
    Slots first = unboxed ? fromBytes(Slots.of(before)).unboxed(-1L) : Slots.of(before);
    handle.copy(first);

    assertThat(handle.copyInPlace(fromBytes(Slots.of(after)), recent)).isTrue();
    recent.clear();
    Slots second = handle.copy();
    assertThat(contents(handle.source())).containsExactly(after);

    assertThat(handle.copyInPlace(Slots.of(before), recent)).isTrue();
    recent.clear();
    assertThat(contents(handle.copy())).containsExactly(before);
    assertThat(handle.copy()).as("so that a waiter sees a change").isNotSameAs(first);
    assertThat(contents(second)).containsExactly(after);
    assertThat(contents(first)).containsExactly(before);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 4, 8})
  void aPackedArrayChangesInPlaceAsItsVersionsWould(int width) {
    Random random = new Random(width);
    Slots expected = Slots.packed(width, 331, slot -> random.nextLong());
    handle.copy(expected);
    for (int round = 0; round < 200; round++) {
      expected = expected.with(random.nextInt(331), random.nextLong());
      assertThat(handle.copyInPlace(expected, recent)).isTrue();

      Edit edit = new Edit(handle.source(), Scope.FIELDS);
      Edit overVersion = new Edit(expected, Scope.FIELDS);
      long bits = random.nextLong();
      edit.set(330 - round, bits);
      overVersion.set(330 - round, bits);
      assertThat(edit.base(1, 1)).isEqualTo(overVersion.base(1, 1));
      assertThat(handle.mayTakeInPlace(edit)).isTrue();
      handle.takeInPlace(edit);
      expected = overVersion.result();

      assertThat(bits(handle.source())).isEqualTo(bits(expected));
      assertThat(bits(handle.copy())).isEqualTo(bits(expected));
    }
  }

  @Test
  void anEncodedCopyIsDecodedOnlyForAChangeOfItsNumbers() {
    Slots first = fromBytes(Slots.of(TEXT, 1L));
    handle.copy(first);

    assertThat(handle.copyInPlace(fromBytes(Slots.of(TEXT + "y", 2L)), recent)).isFalse();
    assertThat(handle.copyInPlace(fromBytes(Slots.of(TEXT, 1L)), recent)).isFalse();
    assertThat(handle.source()).isSameAs(first);

    assertThat(handle.copyInPlace(first.with(1, 2L), recent)).isTrue();
    assertThat(contents(handle.source())).startsWith(TEXT, 2L);
  }

  private static long[] bits(SlotSource source) {
    return IntStream.range(0, source.length()).mapToLong(source::bits).toArray();
  }

  @Test
  void anyOtherChangeNeedsANewVersion() {
    Slots first = Slots.of("a", 1L, null);
    handle.copy(first);

    assertThat(handle.copyInPlace(Slots.of("b", 2L, null), recent)).isFalse();
    assertThat(handle.copyInPlace(Slots.of("a", 2, null), recent)).isFalse();
    assertThat(handle.copyInPlace(Slots.of("a", null, null), recent)).isFalse();
    assertThat(handle.copyInPlace(Slots.of("a", 2L, 3L), recent)).isFalse();
    assertThat(handle.copyInPlace(Slots.of("a", 2L), recent)).isFalse();
    assertThat(handle.source()).isSameAs(first);
  }

  @Test
  void aFieldThatHoldsABoxKeepsIt() {
    Slots first = Slots.of(1L).with(BOXED_SLOT, 1000L);
    handle.copy(first);

    assertThat(handle.copyInPlace(first.with(BOXED_SLOT, 2000L), recent)).isFalse();
    assertThat(handle.copyInPlace(first.with(0, 2L), recent)).isTrue();
    assertThat(handle.source().field(handle, BOXED_SLOT)).isSameAs(first.get(BOXED_SLOT));
  }

  private Slots fromBytes(Slots version) {
    Output out = new Output();
    version.write(out);
    return Slots.read(out.toInput(), id -> handle);
  }

  private static Object[] contents(SlotSource source) {
    return IntStream.range(0, 11).mapToObj(source::get).toArray();
  }
}
