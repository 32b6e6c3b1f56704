package io.oneheap.systemtests.collections;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import io.oneheap.junit.Pending;
import io.oneheap.junit.TestNode;
import io.oneheap.systemtests.harness.TestCluster;
import java.util.Collections;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;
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

  /** A suite whose every write waits for the disks runs on this many threads, which share waits. */
  private static final int WAITING_THREADS = 12;

  @RegisterExtension static final TestCluster CLUSTER = new TestCluster();
  private static final Map<Species, Pending<Void>> UNSHARED = new EnumMap<>(Species.class);
  private static final Map<Species, List<Pending<Void>>> SHARED = new EnumMap<>(Species.class);

  /** They run side by side, since the concurrent collections' suites mostly wait for disks. */
  @BeforeAll
  static void startSuites() {
    TestNode node = CLUSTER.node("-Xmx1g");
    for (Species species : EnumSet.complementOf(EnumSet.of(Species.BIT_SET))) {
      UNSHARED.put(
          species, node.start(heap -> passSlice(species, 0, 1, new Object(), plain -> {})));
      int slices = species.savesEachWrite() ? WAITING_THREADS : 1;
      SHARED.put(
          species,
          IntStream.range(0, slices)
              .mapToObj(slice -> startShared(node, species, slice, slices))
              .toList());
    }
  }

  private static Pending<Void> startShared(TestNode node, Species species, int slice, int slices) {
    return node.start(
        heap -> {
          Shelf shelf = Shelf.of(heap, species + " " + slice);
          passSlice(species, slice, slices, shelf, shelf::share);
        });
  }

  @ParameterizedTest
  @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "BIT_SET")
  void suitePassesBeforeSharing(Species species) {
    UNSHARED.get(species).get();
  }

  @ParameterizedTest
  @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "BIT_SET")
  void suitePassesOnceShared(Species species) {
    SHARED.get(species).forEach(Pending::get);
  }

  private static void passSlice(
      Species species, int slice, int slices, Object lock, Consumer<Object> whenFilled) {
    List<Test> all = new GuavaSuites(species, whenFilled).tests();
    assertThat(all.size()).isGreaterThan(100);
    List<Test> tests = all.subList(all.size() * slice / slices, all.size() * (slice + 1) / slices);
    TestResult result = new TestResult();
    for (List<Test> batch : Lists.partition(tests, TESTS_PER_BATCH)) {
      synchronized (lock) {
        batch.forEach(test -> test.run(result));
      }
    }
    System.err.println(species + " ran " + result.runCount() + " of guava-testlib's tests");
    assertThat(result.runCount()).isEqualTo(tests.size());
    assertThat(
            Stream.of(result.errors(), result.failures())
                .flatMap(failures -> Collections.list(failures).stream())
                .limit(5)
                .map(failure -> failure.failedTest() + ": " + failure.trace()))
        .isEmpty();
  }
}
