package io.oneheap.systemtests.collections;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import io.oneheap.systemtests.harness.TestCluster;
import io.oneheap.systemtests.harness.TestNode;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import junit.framework.Test;
import junit.framework.TestResult;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Runs guava-testlib's suites on a node. */
class ConformanceIT {
  private static final int TESTS_PER_BATCH = 200;

  @RegisterExtension static final TestCluster CLUSTER = new TestCluster();
  private static TestNode node;

  @BeforeAll
  static void startNode() {
    node = CLUSTER.node();
  }

  @ParameterizedTest
  @EnumSource
  void beforeItIsShared(Species species) {
    node.run(heap -> passSuite(species, new Object(), plain -> {}));
  }

  @ParameterizedTest
  @EnumSource
  void onceItIsShared(Species species) {
    node.run(
        heap -> {
          Shelf shelf = Shelf.of(heap, species.name());
          passSuite(species, shelf, shelf::share);
        });
  }

  private static void passSuite(Species species, Object lock, Consumer<Object> whenFilled) {
    TestResult result = new TestResult();
    for (List<Test> batch :
        Lists.partition(new GuavaSuites(species, whenFilled).tests(), TESTS_PER_BATCH)) {
      synchronized (lock) {
        batch.forEach(test -> test.run(result));
      }
    }
    System.err.println(species + " ran " + result.runCount() + " of guava-testlib's tests");
    assertThat(result.runCount()).isGreaterThan(100);
    assertThat(
            Stream.of(result.errors(), result.failures())
                .flatMap(failures -> Collections.list(failures).stream())
                .limit(5)
                .map(failure -> failure.failedTest() + ": " + failure.trace()))
        .isEmpty();
  }
}
