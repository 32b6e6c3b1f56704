package io.oneheap.systemtests.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.oneheap.UnlockedWriteException;
import io.oneheap.UnshareableException;
import io.oneheap.junit.Pending;
import io.oneheap.unwoven.Library;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Code outside the named packages, and other ways to reach an object behind the program's back. */
class LibrariesIT extends TwoNodes {
  /** On each node, what keeps the array. */
  private static Library.Ring ring;

  @Test
  void aLibraryThatKeepsAnArrayReadsAndWritesTheSharedOne() {
    Root<Box> root = share(Box::new);
    root.locked(
        alice,
        box -> {
          String[] names = {"a", "b", "c"};
          ring = new Library.Ring(names);
          box.value = names;
        });
    root.locked(bob, box -> (ring = new Library.Ring((String[]) box.value)).push("x"));
    root.locked(alice, box -> ring.push("y"));
    root.locked(bob, box -> assertThat(ring.toString()).isEqualTo("y[[y, x, a]]x"));
    root.on(
        bob,
        box -> assertThatThrownBy(() -> ring.push("z")).isInstanceOf(UnlockedWriteException.class));
  }

  @Test
  void aLibraryWritesToAnArrayThatCameAsAnObject() {
    Root<Box> root = share(() -> new Box(new int[2]));
    root.locked(bob, box -> Library.scribble(box.value));
    root.locked(alice, box -> assertThat(Library.sum((int[]) box.value)).isEqualTo(1));
  }

  @Test
  void aLibrarysSynchronizedLocksAcrossNodes() {
    String name = share(Box::new).name();
    List<Pending<Void>> counters =
        Stream.of(alice, bob, alice, bob)
            .map(
                node ->
                    node.start(
                        heap -> {
                          Box box = heap.root(name, Box::new);
                          for (int i = 0; i < 25; i++) {
                            Library.locked(box, () -> box.count++);
                          }
                        }))
            .toList();
    counters.forEach(Pending::get);
    new Root<Box>(name).locked(bob, box -> assertThat(box.count).isEqualTo(100));
  }

  @Test
  void theJdksSynchronizedWrapperNeverPassesForASharedLock() {
    share(() -> new Box(new ArrayList<String>()))
        .on(
            bob,
            box -> {
              List<String> unshared = Collections.synchronizedList(box.get());
              assertThatThrownBy(() -> unshared.add("a"))
                  .isInstanceOf(UnlockedWriteException.class);
              // A serializable reference is not woven, so it gives the JDK's own class.
              UnaryOperator<List<String>> jdk =
                  (UnaryOperator<List<String>> & Serializable) Collections::synchronizedList;
              List<String> wrapper = jdk.apply(box.get());
              assertThatThrownBy(() -> wrapper.add("a")).isInstanceOf(UnlockedWriteException.class);
              assertThatThrownBy(() -> box.set(wrapper)).isInstanceOf(UnshareableException.class);
            });
  }

  static class Heir extends Library.Locking {}

  @Test
  void aClassThatInheritsALibrarysSynchronizedMethodIsRefused() {
    assertThatThrownBy(() -> share(Heir::new))
        .isInstanceOf(UnshareableException.class)
        .hasMessageContainingAll("Library$Locking.run", "packages=");
  }

  @Test
  void copyingEveryFieldByReflectionCopiesOnlyTheState() {
    Root<Box> root = share(() -> new Box("kept"));
    root.locked(
        bob,
        box -> {
          Box copy = new Box();
          Library.copyFields(box, copy);
          copy.count = 5;
          assertThat(box.count).isZero();
          Library.copyFields(copy, box);
          box.count++;
        });
    root.locked(alice, box -> assertThat(box.value + " " + box.count).isEqualTo("kept 6"));
  }

  /** The writer holds no lock, so each write must either land or throw. */
  @Test
  void anUnlockedWriteThatRacesTheSharingIsNeverLostSilently() {
    share(Box::new)
        .on(
            alice,
            root -> {
              for (int round = 0; round < 300; round++) {
                Box child = new Box();
                FutureTask<Integer> writer = new FutureTask<>(() -> countUntilRefused(child));
                new Thread(writer).start();
                while (child.count() == 0) {
                  Thread.yield();
                }
                try {
                  root.set(child);
                } catch (UnshareableException reported) {
                  writer.get();
                  continue;
                }
                int last = writer.get();
                assertThat(child.count()).isEqualTo(last);
              }
            });
  }

  private static int countUntilRefused(Box box) {
    int last = 0;
    try {
      while (true) {
        box.count = last + 1;
        last++;
      }
    } catch (UnlockedWriteException shared) {
      return last;
    }
  }
}
