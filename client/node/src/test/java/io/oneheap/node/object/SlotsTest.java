package io.oneheap.node.object;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.oneheap.protocol.Composite;
import io.oneheap.protocol.Input;
import io.oneheap.protocol.MalformedException;
import io.oneheap.protocol.Output;
import io.oneheap.protocol.Premises.Scope;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SlotsTest {
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 4, 8})
  void randomStepsMatchAPlainListAndLeaveOldVersionsAlone(int width) {
    for (int seed = 0; seed < 40; seed++) {
      Random random = new Random(seed);
      int scale = new int[] {3, 70, 5_000}[seed % 3];
      Slots slots = width == 0 ? Slots.of() : Slots.packed(width, 0, slot -> 0);
      List<Long> twin = new ArrayList<>();
      Long blank = width == 0 ? null : 0L;
      for (int step = 0; step < 60; step++) {
        Slots before = slots;
        List<Long> twinBefore = new ArrayList<>(twin);
        int index = random.nextInt(twin.size() + scale);
        if (random.nextBoolean()) {
          long value = random.nextLong() >> (width == 0 ? 0 : Long.SIZE - Byte.SIZE * width);
          slots = slots.with(index, value);
          twin.addAll(Collections.nCopies(Math.max(0, index + 1 - twin.size()), blank));
          twin.set(index, value);
        } else {
          int removed = random.nextInt(2 * scale);
          int inserted = random.nextInt(scale);
          slots = slots.splice(index, removed, inserted);
          int at = Math.min(index, twin.size());
          twin.subList(at, Math.min(twin.size(), at + removed)).clear();
          twin.addAll(at, Collections.nCopies(inserted, blank));
        }
        assertThat(contents(slots)).isEqualTo(twin);
        assertThat(contents(before)).isEqualTo(twinBefore);
        if (width == 0) {
          assertThat(diff(before, slots)).isEqualTo(differences(twinBefore, twin));
        }
      }
      Output out = new Output();
      slots.write(out);
      Slots decoded = Slots.read(out.toInput(), id -> Handle.create(id, 1));
      assertThat(contents(decoded)).isEqualTo(twin);
      assertThat(decoded.splice(0, 0, 0).weightBytes()).isEqualTo(slots.weightBytes());
    }
  }

  @Test
  void aHeavyBodyInPiecesIsLightAndChangesAsADecodedOneDoes() {
    for (int seed = 0; seed < 20; seed++) {
      Random random = new Random(seed);
      Slots twin =
          Slots.values(
              20_000 + seed, slot -> slot % 3 == 0 ? "text " + slot : Handle.create(slot, 1));
      Output out = new Output();
      twin.write(out);
      Slots slots =
          Objects.requireNonNull(
              Slots.readIfHeavy(out.toInput(), 1 << 20, id -> Handle.create(id, 1), new Pieces()));
      long decodedBytes = twin.weightBytes();
      for (int step = 0; step < 30; step++) {
        int index =
            seed % 2 == 0 ? twin.length() - random.nextInt(200) : random.nextInt(twin.length());
        int removed = random.nextInt(100);
        int inserted = random.nextInt(100);
        int slot = random.nextInt(300) * 50;
        Object value = step % 5 == 0 ? null : "step " + step;
        slots = slots.splice(index, removed, inserted).with(slot, "first").with(slot, value);
        twin = twin.splice(index, removed, inserted).with(slot, value);
      }
      assertThat(diff(slots, twin)).isEmpty();
      assertThat(slots.weightBytes()).isLessThan(decodedBytes / 3);
      assertThat(slots.splice(10, slots.length(), 0).weightBytes())
          .isEqualTo(twin.splice(10, twin.length(), 0).weightBytes());
    }
  }

  /** Each round drains the front and grows at one place, so leaves both merge and split. */
  @Test
  void manySmallSplicesInALongBodyMatchAPlainList() {
    Random random = new Random(1);
    List<Long> twin = new ArrayList<>(LongStream.range(0, 6_000).boxed().toList());
    Slots slots = Slots.values(twin.size(), twin::get);
    for (int round = 0; round < 12; round++) {
      double place = round % 3 == 0 ? 1 : random.nextDouble();
      for (long step = 0; step < 700; step++) {
        int gone = round % 2 == 0 ? 0 : twin.size() - 2;
        int index = (int) (place * (twin.size() - 2));
        slots = slots.splice(gone, 2, 0).splice(index, 0, 1).with(index, -step);
        twin.subList(gone, gone + 2).clear();
        twin.add(index, -step);
        if (twin.size() < 1_000) {
          break;
        }
      }
      assertThat(contents(slots)).isEqualTo(twin);
      assertThat(slots.weightBytes()).isEqualTo(Slots.values(twin.size(), twin::get).weightBytes());
    }
  }

  @Test
  void anEncodedVersionHasTheSameValuesAndHandlesAsADecodedOne() {
    Handle child = Handle.create(7, 1);
    Object[] values = {
      "x".repeat(100),
      1L << 40,
      child,
      new Composite(3, "part", child),
      "é".repeat(200),
      "\u20ac",
      Long.MIN_VALUE,
      null
    };
    Output out = new Output();
    Slots.of(values).write(out);
    Slots slots = Slots.read(out.toInput(), id -> child);

    assertThat(slots.references()).containsExactly(child, child);
    assertThat(contents(slots)).containsExactly(values);
    assertThat(slots.isEncoded()).isTrue();
    assertThat(slots.get(2)).isSameAs(child);
    assertThat(slots.get(3)).isSameAs(slots.get(3));
    assertThat(contents(slots.decoded())).containsExactly(values);
    assertThat(slots.get(0)).isSameAs(slots.get(0));
    assertThat(slots.weightBytes()).isGreaterThan(slots.decoded().weightBytes());
    assertThat(slots.with(1, 2L).references()).containsExactly(child, child);
    assertThat(slots.with(2, null).references()).containsExactly(child);
  }

  @Test
  void anEncodedVersionTakesNumbersOfAnySizeAndStaysEncoded() {
    Handle child = Handle.create(7, 1);
    Object[] values = {1L, "x".repeat(100), null, child, 2, "\u20ac", 3.5, "end"};
    Output out = new Output();
    Slots.of(values).write(out);
    Slots slots = Slots.read(out.toInput(), id -> child);
    Random numbers = new Random(1);
    int[] plain = {0, 2, 4, 5, 6};

    for (int step = 0; step < 1_000; step++) {
      int slot = plain[numbers.nextInt(plain.length)];
      long bits = numbers.nextLong() >> numbers.nextInt(Long.SIZE);
      Object[] before = values.clone();
      values[slot] = List.<Object>of(bits, (int) bits, (double) bits, (float) bits).get(step % 4);
      Slots next = slots.with(slot, values[slot]);

      List<Integer> changed = new ArrayList<>();
      slots.diff(next, changed::add);
      assertThat(changed).isEqualTo(values[slot].equals(before[slot]) ? List.of() : List.of(slot));
      assertThat(next.get(slot)).isSameAs(values[slot]);
      assertThat(next.bits(slot)).isEqualTo(Boxes.bitsOf(values[slot]));
      assertThat(next.bits(6)).isEqualTo(Boxes.bitsOf(values[6]));
      slots = next;
    }

    assertThat(slots.isEncoded()).isTrue();
    assertThat(contents(slots)).containsExactly(values);
    assertThat(slots.references()).containsExactly(child);
  }

  @Test
  void aFieldOfAnEncodedVersionIsReadWithoutKeepingIt() {
    Object[] values = {
      "x".repeat(200),
      -1L << 40,
      Long.MIN_VALUE,
      -7,
      (short) -3,
      (byte) -4,
      '\uffff',
      true,
      -0f,
      -0d,
      null,
      "\u20ac"
    };
    Output out = new Output();
    Slots.of(values).write(out);
    Slots slots = Slots.read(out.toInput(), id -> Handle.create(id, 1));

    for (int slot = 1; slot < values.length - 1; slot++) {
      assertThat(slots.bits(slot)).isEqualTo(Boxes.bitsOf(values[slot]));
    }
    assertThat(slots.bits(values.length)).isZero();
    Handle handle = Handle.create(1, 0);
    assertThat(slots.field(handle, 1)).as("a box").isSameAs(slots.field(handle, 1));
    assertThat(slots.field(handle, 0)).isEqualTo(values[0]).isNotSameAs(slots.field(handle, 0));
    IntStream.range(0, 2 * values.length).forEach(round -> slots.field(handle, 11));
    assertThat(slots.field(handle, 11))
        .as("once it is read often")
        .isSameAs(slots.field(handle, 11));
  }

  @Test
  void aBodyThatIsCutShortIsRefused() {
    Output out = new Output();
    Slots.of("x".repeat(70), 1L << 40, "y".repeat(200), "\u20ac", "z", 0.5).write(out);
    Input whole = out.toInput();
    for (int size = 0; size < whole.remaining(); size++) {
      Input cut = new Input(whole.array(), whole.position(), size);
      assertThatThrownBy(() -> Slots.read(cut, id -> Handle.create(id, 1)))
          .isInstanceOf(MalformedException.class);
    }
  }

  @Test
  void anUnboxedVersionTakesAnyStepAsABoxedOneDoes() {
    Object[] choices = {null, "a", "b", 1L, 1000L, 7, 0d, -0d, Double.NaN, true};
    Random random = new Random(1);
    Slots boxed = Slots.values(20, slot -> choices[random.nextInt(choices.length)]);
    Slots unboxed = boxed;
    for (int step = 0; step < 2_000; step++) {
      Slots boxedBefore = boxed;
      Slots before = unboxed.unboxed(random.nextLong());
      int slot = random.nextInt(21);
      Object value = choices[random.nextInt(choices.length)];
      boolean splices = random.nextInt(10) == 0;
      boxed = splices ? boxed.splice(slot, 2, 1) : boxed.with(slot, value);
      unboxed = splices ? before.splice(slot, 2, 1) : before.with(slot, value);

      assertThat(contents(unboxed)).isEqualTo(contents(boxed));
      assertThat(contents(before)).isEqualTo(contents(boxedBefore));
      assertThat(diff(before, unboxed)).isEqualTo(diff(boxedBefore, boxed));
    }
  }

  @Test
  void appendingGrowsThroughEveryLevel() {
    Slots slots = Slots.of();
    for (long i = 0; i < 270_000; i++) {
      slots = slots.with(slots.length(), i);
    }
    assertThat(contents(slots))
        .isEqualTo(IntStream.range(0, 270_000).mapToObj(i -> (long) i).toList());
    assertThat(slots.get(270_000)).isNull();
  }

  @Test
  void anEditShipsOnlyTheLastValueOfEachSlotAndReplaysOverANewVersion() {
    Edit edit = new Edit(Slots.values(100, slot -> 0L), Scope.ELEMENTS);
    for (long round = 0; round < 1_000; round++) {
      for (int slot = 0; slot < 20; slot++) {
        edit.set(slot, round);
      }
    }
    edit.splice(0, 1, 0);
    edit.set(0, -1L);

    List<Object> stored = new ArrayList<>();
    edit.write(new Output(), stored::add);
    assertThat(stored).hasSize(21);
    Slots replayed = edit.over(Slots.values(30, slot -> 7L));
    assertThat(contents(replayed)).hasSize(29).startsWith(-1L, 999L).endsWith(7L);
  }

  private static List<Object> contents(Slots slots) {
    List<Object> contents = new ArrayList<>();
    for (int slot = 0; slot < slots.length(); slot++) {
      contents.add(slots.width() == 0 ? slots.get(slot) : (Object) slots.bits(slot));
    }
    return contents;
  }

  private static List<Integer> diff(Slots one, Slots other) {
    List<Integer> changed = new ArrayList<>();
    one.diff(other, changed::add);
    return changed;
  }

  private static List<Integer> differences(List<Long> one, List<Long> other) {
    int common = Math.min(one.size(), other.size());
    return IntStream.range(0, Math.max(one.size(), other.size()))
        .filter(i -> i >= common || !Objects.equals(one.get(i), other.get(i)))
        .boxed()
        .toList();
  }
}
