package io.oneheap.agent.shipping;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;

/** Which code counts as an addition to a counter, and which as a loop that may not end. */
class SpeculationWeavingTest {
  static final class Sums {
    int count;
    long total;
    int[] seats = {};

    void increments() {
      count++;
    }

    void subtracts(long amount) {
      total -= amount;
    }

    void addsAChoice(int seat) {
      count += (seat == 0 ? 1 : 0) - (seats[seat] == 0 ? 1 : 0);
    }

    void spellsItOut() {
      total = total + 2;
    }

    long usesTheOldValue() {
      return total++;
    }

    int usesTheNewValue() {
      return ++count;
    }

    int keepsTheOldValue() {
      int old;
      count = (old = count) + 1;
      return old;
    }

    void addsToAnothersCount(Sums other) {
      count = other.count + 1;
    }

    void negates() {
      count = 1 - count;
    }

    void doublesFirst() {
      count = count * 2 + 1;
    }

    void choosesTheOperand(boolean resets) {
      count = (resets ? 0 : count) + 1;
    }
  }

  static final class Loops {
    int sum;

    void countsUp(List<Integer> all) {
      for (int i = 0; i < all.size(); i++) {
        sum += all.get(i);
      }
    }

    void walksAnArray(int[] all) {
      for (int each : all) {
        sum += each;
      }
    }

    void walksAList(List<Integer> all) {
      for (int each : all) {
        if (each < 0) {
          continue;
        }
        sum += each;
      }
    }

    void awaitsEquality(long from, long to) {
      for (long at = from; at != to; at++) {
        sum++;
      }
    }

    void stepsBack(int bound) {
      for (int i = 0; i < bound; i++) {
        i -= sum;
      }
    }

    void wrapsItsCounter(int bound) {
      for (int i = 0; i % 5 < bound; i++) {
        sum++;
      }
    }

    void searchesAStream(int wanted) {
      sum =
          IntStream.iterate(0, Math::incrementExact)
              .dropWhile(at -> at != wanted)
              .findFirst()
              .orElse(0);
    }
  }

  @Test
  void onlyASumThatNothingElseUsesIsAnAddition() throws IOException {
    assertThat(methodsOf(Sums.class, SpeculationWeavingTest::marksAnAddition))
        .containsExactlyInAnyOrder("increments", "subtracts", "addsAChoice", "spellsItOut");
  }

  private static boolean marksAnAddition(MethodNode method) {
    Counters.weave(Type.getInternalName(Sums.class), method);
    return Arrays.stream(method.instructions.toArray())
        .anyMatch(each -> each instanceof MethodInsnNode call && call.name.equals("beginAddition"));
  }

  @Test
  void onlyCountedLoopsAndWalksAreSureToEnd() throws IOException {
    assertThat(methodsOf(Loops.class, EndlessLoops::mayBeIn))
        .containsExactlyInAnyOrder(
            "awaitsEquality", "stepsBack", "wrapsItsCounter", "searchesAStream");
  }

  private static List<String> methodsOf(Class<?> type, Predicate<MethodNode> test)
      throws IOException {
    ClassNode node = new ClassNode();
    new ClassReader(type.getName()).accept(node, ClassReader.EXPAND_FRAMES);
    return node.methods.stream().filter(test).map(method -> method.name).toList();
  }
}
