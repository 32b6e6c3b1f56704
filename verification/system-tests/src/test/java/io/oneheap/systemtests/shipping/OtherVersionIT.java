package io.oneheap.systemtests.shipping;

import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.Heap;
import io.oneheap.cluster.Await;
import io.oneheap.junit.TestNode;
import io.oneheap.systemtests.harness.TestCluster;
import java.io.IOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.function.BiFunction;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A section runs no version of a class that the holder's listing of its files has missed. */
class OtherVersionIT {
  @RegisterExtension static final TestCluster cluster = new TestCluster();

  private static final String PACKAGE = OtherVersionIT.class.getPackageName();
  private static final String SOURCE =
      """
      package %s;
      public class Sale implements java.util.function.BiFunction<Object, Boolean, Integer> {
        public Integer apply(Object till, Boolean priced) {
          synchronized (till) {
            return priced ? Sale.Prices.ticket() : 0;
          }
        }
        static class Prices { static int ticket() { return %d; } }
      }""";

  /** Each node has its own. */
  private static BiFunction<Object, Boolean, Integer> sale;

  static final class Till {
    static int localCount;

    synchronized void fetchLock() {
      localCount++;
    }
  }

  private static void compile(Path classes, String inPackage, int price) throws IOException {
    Path source =
        Files.writeString(classes.resolve("Sale.java"), SOURCE.formatted(inPackage, price));
    String[] arguments = {"--release", "17", "-proc:none", "-d", "" + classes, "" + source};
    assertThat(ToolProvider.getSystemJavaCompiler().run(null, null, null, arguments)).isZero();
  }

  private static TestNode nodeWith(Path classes) throws IOException {
    return nodeWith(classes, PACKAGE);
  }

  @SuppressWarnings("unchecked")
  private static TestNode nodeWith(Path classes, String inPackage) throws IOException {
    compile(classes, inPackage, 10);
    URL[] path = {classes.toUri().toURL()};
    TestNode node = cluster.node();
    node.run(
        heap -> {
          Class<?> type = new URLClassLoader(path).loadClass(inPackage + ".Sale");
          sale = (BiFunction<Object, Boolean, Integer>) type.getConstructor().newInstance();
        });
    return node;
  }

  @Test
  void aFileThatIsReplacedUnderTheHolderIsNotRunForOthers(
      @TempDir Path holders, @TempDir Path callers) throws Exception {
    TestNode holder = nodeWith(holders);
    TestNode caller = nodeWith(callers);
    assertShips(holder, caller);

    compile(holders, PACKAGE, 12);
    assertThat(
            Await.within(
                Duration.ofMinutes(1),
                () -> {
                  assertThat(sell(holder, caller, true)).isEqualTo(10);
                  return caller
                      .<String>call(heap -> ShippingIT.takeCauses())
                      .contains("other code");
                }))
        .isTrue();
  }

  @Test
  void oneHeapsOwnClassesMayDiffer(@TempDir Path holders, @TempDir Path callers) throws Exception {
    makeAnotherRelease(holders);

    assertShips(nodeWith(holders), nodeWith(callers));
  }

  private static void makeAnotherRelease(Path classes) throws IOException {
    Path stored = Files.createDirectories(classes.resolve("io/oneheap/runtime/stored"));
    Files.writeString(stored.resolve("Later.class"), "of another release");
  }

  @Test
  @ExpectedToFail(value = "upgrade-stops-shipping", withExceptions = AssertionError.class)
  void anotherReleaseRunsACachesMerge(@TempDir Path holders, @TempDir Path callers)
      throws Exception {
    makeAnotherRelease(holders);
    TestNode holder = nodeWith(holders);
    TestNode caller = nodeWith(callers);
    assertShipsSoon(
        caller,
        () -> {
          for (int use = 0; use < 3; use++) {
            holder.run(heap -> counts(heap).merge("key", 1, (old, more) -> ++Till.localCount));
          }
          caller.run(heap -> counts(heap).merge("key", 1, Integer::sum));
        });
  }

  private static Map<String, Integer> counts(Heap heap) {
    return heap.cache("counts", Duration.ofHours(1), 10);
  }

  /** The sale stands in for a section of the starter, which is known only by its package. */
  @Test
  @ExpectedToFail(value = "upgrade-stops-shipping", withExceptions = AssertionError.class)
  void anotherReleaseRunsASectionOfWebSessions(@TempDir Path holders, @TempDir Path callers)
      throws Exception {
    makeAnotherRelease(holders);
    TestNode holder = nodeWith(holders, "io.oneheap.spring.stored");
    TestNode caller = nodeWith(callers, "io.oneheap.spring.stored");
    assertShipsSoon(caller, () -> sell(holder, caller, false));
  }

  private static void assertShipsSoon(TestNode caller, Runnable round) {
    for (int i = 0; i < 100; i++) {
      round.run();
    }
    assertThat(caller.<Long>call(heap -> heap.statistics().sectionsShipped()))
        .as(caller.<String>call(heap -> ShippingIT.takeCauses()))
        .isPositive();
  }

  private static void assertShips(TestNode holder, TestNode caller) {
    assertThat(
            Await.within(
                Duration.ofMinutes(1),
                () -> {
                  sell(holder, caller, false);
                  return caller.call(heap -> heap.statistics().sectionsShipped() > 0);
                }))
        .isTrue();
  }

  private static int sell(TestNode holder, TestNode caller, boolean priced) {
    for (int use = 0; use < 3; use++) {
      holder.run(heap -> heap.root("till", Till::new).fetchLock());
    }
    return caller.call(heap -> sale.apply(heap.root("till", Till::new), priced));
  }
}
