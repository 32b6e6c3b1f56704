package io.oneheap.systemtests.harness;

import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.Heap;
import io.oneheap.junit.TestNode;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Puts objects on chosen stripes. Each stripe has one root, its <i>home</i>, and a new object lies
 * with the object that it is first stored in.
 */
public final class Homes {
  public static final int STRIPES = 3;

  /** A root's stripe follows from its name. */
  private static final List<String> ROOTS = List.of("west", "north", "south");

  private Homes() {}

  /** Returns a heap with one server for each stripe. */
  public static TestCluster cluster() {
    return new TestCluster(spec -> spec.withStripes(STRIPES).withSize(1));
  }

  /** Checks that each home is where it should be. */
  public static void build(TestCluster cluster) {
    TestNode builder = cluster.node();
    for (int stripe : IntStream.range(0, STRIPES).toArray()) {
      builder.run(heap -> on(heap, stripe, "ballast", () -> new long[100][1]));
      assertThat(cluster.servers().active(stripe).awaitStatus().contents().objects())
          .isBetween(100L, 199L);
    }
    builder.process().stop();
  }

  /** Returns the object with a name on a stripe, after making it if there is none. */
  @SuppressWarnings("unchecked")
  public static <T> T on(Heap heap, int stripe, String name, Supplier<T> maker) {
    Map<String, Object> home = home(heap, stripe);
    synchronized (home) {
      return (T) home.computeIfAbsent(name, absent -> maker.get());
    }
  }

  /** Does {@link #on} for each stripe in turn. */
  public static <T> List<T> onEach(Heap heap, String name, Supplier<T> maker) {
    return IntStream.range(0, STRIPES).mapToObj(stripe -> on(heap, stripe, name, maker)).toList();
  }

  /** Removes a name from every stripe. */
  public static void remove(Heap heap, String name) {
    for (int stripe = 0; stripe < STRIPES; stripe++) {
      Map<String, Object> home = home(heap, stripe);
      synchronized (home) {
        home.remove(name);
      }
    }
  }

  private static Map<String, Object> home(Heap heap, int stripe) {
    return heap.root(ROOTS.get(stripe), HashMap::new);
  }
}
