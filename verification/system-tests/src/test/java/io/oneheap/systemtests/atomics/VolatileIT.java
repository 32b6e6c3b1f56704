package io.oneheap.systemtests.atomics;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.oneheap.Heap;
import io.oneheap.UnlockedWriteException;
import io.oneheap.UnshareableException;
import io.oneheap.junit.Pending;
import java.lang.invoke.MethodHandles;
import java.lang.reflect.Field;
import java.util.List;
import java.util.concurrent.atomic.AtomicIntegerFieldUpdater;
import java.util.concurrent.atomic.AtomicReferenceFieldUpdater;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class VolatileIT extends ThreeNodes {
  private static final int ROUNDS = 40;

  static final class Every {
    volatile boolean flag;
    volatile byte tiny;
    volatile char letter;
    volatile short small;
    volatile int number = 1;
    volatile long large;
    volatile float single;
    volatile double twice;
    volatile String text;
    volatile int[] array;
    volatile Object any;
  }

  /** Its volatile fields are in another object than its plain ones. */
  static final class Mailbox {
    final Every sent = new Every();
    final Every received = new Every();
    int letter;
  }

  static final class Contender {
    volatile boolean wants;
  }

  static final class Dekker {
    final Contender[] contenders = {new Contender(), new Contender()};
    volatile int turn;
    volatile int entries;

    @SuppressWarnings("NonAtomicVolatileUpdate") // It loses a count unless the exclusion works.
    void enter(int self) {
      Contender mine = contenders[self];
      mine.wants = true;
      while (contenders[1 - self].wants) {
        if (turn != self) {
          mine.wants = false;
          while (turn != self) {
            Thread.yield();
          }
          mine.wants = true;
        }
      }
      entries++;
      turn = 1 - self;
      mine.wants = false;
    }
  }

  static final class Updated {
    static final AtomicIntegerFieldUpdater<Updated> COUNT =
        AtomicIntegerFieldUpdater.newUpdater(Updated.class, "count");
    volatile int count;
  }

  private static void spinUntil(Every every, int number) {
    while (every.number != number) {
      Thread.onSpinWait();
    }
  }

  @Test
  void everyTypeIsWrittenWithNoLock() {
    bob.run(heap -> assertThat(heap.root("every", Every::new).large).isZero());
    alice.run(
        heap -> {
          Every every = heap.root("every", Every::new);
          every.flag = true;
          every.tiny = -1;
          every.letter = 'x';
          every.small = -2;
          every.large = Long.MIN_VALUE;
          every.single = 1.5f;
          every.twice = 2.5;
          every.text = "text";
          every.array = new int[] {3};
          every.any = every;
        });
    bob.run(
        heap -> {
          Every all = heap.root("every", Every::new);
          assertThat(List.<Object>of(all.flag, all.tiny, all.letter, all.small, all.number))
              .containsExactly(true, (byte) -1, 'x', (short) -2, 1);
          assertThat(List.of(all.large, all.single, all.twice, all.text, all.array[0], all.any))
              .containsExactly(Long.MIN_VALUE, 1.5f, 2.5, "text", 3, all);
        });
  }

  @Test
  void aReadAfterAWriteIsNeverStaleEvenByReflection() {
    for (int round = 0; round < ROUNDS; round++) {
      int value = round;
      alice.run(heap -> number().setInt(heap.root("fresh", Every::new), value));
      bob.run(
          heap -> {
            Every every = heap.root("fresh", Every::new);
            assertThat(value % 2 == 0 ? number().getInt(every) : viaHandle(every)).isEqualTo(value);
          });
    }
  }

  private static Field number() throws NoSuchFieldException {
    return Every.class.getDeclaredField("number");
  }

  private static int viaHandle(Every every) {
    try {
      return (int) MethodHandles.lookup().unreflectGetter(number()).invoke(every);
    } catch (Throwable e) {
      throw new AssertionError(e);
    }
  }

  @Test
  void aFlagPublishesTheWritesBeforeItAndIsReadBesideTheMonitor() {
    Pending<Void> reader =
        bob.start(
            heap -> {
              Mailbox box = heap.root("mail", Mailbox::new);
              for (int round = 2; round < ROUNDS; round++) {
                spinUntil(box.sent, round);
                assertThat(box.letter).isEqualTo(round);
                box.received.number = round;
              }
            });
    alice.run(
        heap -> {
          Mailbox box = heap.root("mail", Mailbox::new);
          synchronized (box.sent) {
            for (int round = 2; round < ROUNDS; round++) {
              box.letter = round;
              box.sent.number = round;
              spinUntil(box.received, round);
            }
          }
        });
    reader.get();
  }

  @Test
  void dekkersAlgorithmExcludes() {
    Pending<Void> other = bob.start(heap -> contend(heap, 1));
    alice.run(heap -> contend(heap, 0));
    other.get();
    assertThat(onAll(heap -> heap.root("dekker", Dekker::new).entries)).containsOnly(2 * ROUNDS);
  }

  private static void contend(Heap heap, int self) {
    Dekker dekker = heap.root("dekker", Dekker::new);
    for (int round = 0; round < ROUNDS; round++) {
      dekker.enter(self);
    }
  }

  @Test
  void spinningReadersOnBothNodesDoNotStarveAWriter() {
    List<Pending<Void>> spinners =
        IntStream.range(0, 4)
            .mapToObj(
                i -> nodes.get(i % 2).start(heap -> spinUntil(heap.root("spun", Every::new), -1)))
            .toList();
    alice.run(
        heap -> {
          for (int left = ROUNDS; left >= -1; left--) {
            heap.root("spun", Every::new).number = left;
          }
        });
    spinners.forEach(Pending::get);
    assertThat(onAll(heap -> heap.root("spun", Every::new).number)).containsOnly(-1);
  }

  @Test
  void cachedReadsSendNothing() {
    alice.run(
        heap -> {
          Every every = heap.root("cached", Every::new);
          spinUntil(every, 1);
          long before = heap.statistics().bytesSent();
          assertThat(IntStream.range(0, 50_000).map(i -> every.number).sum()).isEqualTo(50_000);
          assertThat(heap.statistics().bytesSent() - before).isLessThan(5_000);
        });
  }

  @Test
  void aRefusedWriteChangesNothingAndFreesTheGuard() {
    alice.run(
        heap -> {
          Every every = heap.root("refused", Every::new);
          assertThatThrownBy(() -> every.any = new StringBuilder())
              .isInstanceOf(UnshareableException.class)
              .hasMessageContaining("Every.any");
          assertThatThrownBy(() -> heap.snapshot(() -> every.number = 2))
              .isInstanceOf(UnlockedWriteException.class);
        });
    bob.run(
        heap -> {
          Every every = heap.root("refused", Every::new);
          every.flag = true;
          assertThat(every.any).isNull();
          assertThat(every.number).isOne();
        });
  }

  @Test
  void aFieldIsEitherSharedOrHasAnUpdater() {
    alice.run(
        heap -> {
          assertThat(Updated.COUNT.incrementAndGet(new Updated())).isOne();
          assertThatThrownBy(() -> heap.root("updated", Updated::new))
              .isInstanceOf(UnshareableException.class)
              .hasMessageContainingAll("Updated.count", "updater");
          heap.root("not updated", Every::new);
          assertThatThrownBy(
                  () -> AtomicReferenceFieldUpdater.newUpdater(Every.class, String.class, "text"))
              .isInstanceOf(UnshareableException.class)
              .hasMessageContaining("Every.text");
        });
  }
}
