package io.oneheap.systemtests.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.oneheap.UnlockedWriteException;
import io.oneheap.UnshareableException;
import io.oneheap.cluster.NodeSpec;
import io.oneheap.junit.TestNode;
import io.oneheap.systemtests.harness.TestCluster;
import io.oneheap.unwoven.Library;
import io.oneheap.unwoven.Neighbour;
import org.junit.jupiter.api.Test;

class ErrorsIT extends TwoNodes {
  @Test
  void aWriteWithNoLockNamesTheFieldAndChangesNothing() {
    Root<Box> root = share(Box::new);
    root.on(
        bob,
        box -> {
          Box child = new Box();
          assertThatThrownBy(() -> box.value = child)
              .isInstanceOf(UnlockedWriteException.class)
              .hasMessageContainingAll("objects.Box.value", "synchronized");
          child.count++;
          assertThat(box.value).isNull();
        });
  }

  static synchronized void writeUnderTheClassMonitor(Box box) {
    box.count++;
  }

  @Test
  void aWriteUnderALocalMonitorNamesIt() {
    Root<Box> root = share(Box::new);
    root.on(
        bob,
        box -> {
          assertThatThrownBy(() -> writeUnderTheClassMonitor(box))
              .hasMessageContaining("the class " + ErrorsIT.class.getName());
          synchronized (new StringBuilder()) {
            assertThatThrownBy(() -> box.count++)
                .hasMessageContaining("an unshared java.lang.StringBuilder");
          }
        });
  }

  @Test
  void oneUnshareablePartLeavesTheWholeGraphUnshared() {
    Root<Box> root = share(() -> new Box("old"));
    root.on(
        alice,
        box -> {
          Box innocent = new Box();
          Box graph = new Box(new Object[] {innocent, new Box(new Thread())});
          assertThatThrownBy(() -> box.set(graph))
              .isInstanceOf(UnshareableException.class)
              .hasMessageContainingAll(
                  "java.lang.Thread in the field " + Box.class.getName() + ".value",
                  "Box.value.value[1].value)",
                  "transient");
          innocent.count++;
          graph.count++;
        });
    root.locked(bob, box -> assertThat(box.value).isEqualTo("old"));
  }

  static class Heir extends Neighbour {}

  private static void assertRefused(Box box, Object value, String... words) {
    assertThatThrownBy(() -> box.set(value))
        .isInstanceOf(UnshareableException.class)
        .hasMessageContainingAll(words);
  }

  @Test
  void eachRefusalGivesItsRemedy() {
    share(Box::new)
        .on(
            alice,
            box -> {
              assertRefused(box, new Neighbour(), "Add io.oneheap.unwoven to");
              assertRefused(box, new Heir(), "Neighbour.own", "not woven");
              assertRefused(box, new StringBuilder(), "Store a String");
              assertRefused(box, (Runnable) () -> {}, "named class");
              assertRefused(box, new long[5 << 20], "Split the array");
            });
  }

  @Test
  void theErrorForADeepGraphIsShort() {
    share(Box::new)
        .on(
            alice,
            box -> {
              Box graph = new Box(new Thread());
              for (int i = 1; i < 100_000; i++) {
                graph = new Box(graph);
              }
              assertRefused(box, graph, "(99980 more steps)");
            });
  }

  @Test
  void aNodeNeitherInstantiatesNorInitialisesAClassOutsideItsPackages() {
    TestNode wider =
        CLUSTER.node(
            new NodeSpec(
                TestCluster.jvm(),
                "io.oneheap.systemtests,io.oneheap.unwoven",
                CLUSTER.servers().addresses()));
    Root<Box[]> root = share(() -> new Box[] {new Box(), new Box()});
    root.locked(
        wider,
        boxes -> {
          boxes[0].value = new Neighbour();
          boxes[1].value = Library.Loud.ONE;
        });
    root.locked(
        bob,
        boxes -> {
          for (Box box : boxes) {
            assertThatThrownBy(box::get)
                .isInstanceOf(UnshareableException.class)
                .hasMessageContaining("outside the agent's packages");
          }
          assertThat(System.getProperty("loud")).isNull();
        });
  }
}
