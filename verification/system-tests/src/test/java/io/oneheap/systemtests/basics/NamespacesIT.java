package io.oneheap.systemtests.basics;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.junit.TestNode;
import io.oneheap.systemtests.harness.Program;
import io.oneheap.systemtests.harness.TestCluster;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.Semaphore;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Applications that use the same names on one heap. */
class NamespacesIT {
  @RegisterExtension static final TestCluster CLUSTER = new TestCluster();

  private static final String SETTING = "oneheap.node.namespace";

  /** Each node's own. */
  private static final Semaphore HOLDS = new Semaphore(0);

  private static final Semaphore GO_ON = new Semaphore(0);

  private static TestNode shop;
  private static TestNode sameShop;
  private static TestNode other;
  private static TestNode plain;

  record WhoRuns() implements Callable<String> {
    @Override
    public String call() {
      return System.getProperty(SETTING, "none");
    }
  }

  @BeforeAll
  static void start() {
    shop = CLUSTER.node("-D" + SETTING + "=shop");
    sameShop = CLUSTER.node("-D" + SETTING + "=shop");
    other = CLUSTER.node("-D" + SETTING + "=freight");
    plain = CLUSTER.node();
  }

  @Test
  void rootsAndCachesAreApart_andTheHeapKnowsThemByTheirFullNames() {
    assertThat(
            Stream.of(shop, sameShop, other, plain)
                .map(node -> node.<String>call(heap -> heap.root("bookings", new WhoRuns()::call))))
        .containsExactly("shop", "shop", "freight", "none");
    assertThat(
            Stream.of(shop, other, plain)
                .map(
                    node ->
                        node.<String>call(
                            heap ->
                                heap.<String, String>cache("fares", Duration.ofHours(1), 9)
                                    .computeIfAbsent("k", key -> new WhoRuns().call()))))
        .containsExactly("shop", "freight", "none");
    assertThat(other.<Boolean>call(heap -> heap.removeRoot("bookings"))).isTrue();
    assertThat(oneheap("roots"))
        .contains("\"shop::bookings\" = \"shop\"", "bookings = \"none\"")
        .doesNotContain("freight::bookings");
  }

  @Test
  void aLockKeepsOutOnlyItsOwnApplication() {
    var holding =
        shop.start(
            heap ->
                heap.atomically(
                    List.of(heap.lock("nightly")),
                    () -> {
                      HOLDS.release();
                      GO_ON.acquireUninterruptibly();
                    }));
    shop.run(heap -> HOLDS.acquire());
    assertThat(oneheap("locks")).contains("named \"shop::nightly\"");
    assertThat(sameShop.<Boolean>call(heap -> heap.lock("nightly").tryLock(1, SECONDS))).isFalse();
    for (TestNode node : List.of(other, plain)) {
      node.run(
          heap -> {
            assertThat(heap.lock("nightly").tryLock(60, SECONDS)).isTrue();
            heap.lock("nightly").unlock();
          });
    }
    shop.run(heap -> GO_ON.release());
    holding.get();
  }

  @Test
  void anExecutorHasOnlyItsOwnApplicationsTasks() {
    shop.run(heap -> heap.executor("mail").schedule(new WhoRuns(), 3600, SECONDS));
    assertThat(other.<String>call(heap -> heap.executor("mail").submit(new WhoRuns()).get()))
        .isEqualTo("freight");
    assertThat(oneheap("tasks").lines()).containsExactly("freight::mail", "shop::mail");
    assertThat(oneheap("tasks", "shop::mail")).contains("up to 1 for later");
    assertThat(oneheap("tasks", "freight::mail")).contains("up to 0 for later");
  }

  private static String oneheap(String... command) {
    Stream<String> servers = Stream.of("--servers", CLUSTER.servers().addresses());
    String[] arguments = Stream.concat(Stream.of(command), servers).toArray(String[]::new);
    return Program.oneheap(CLUSTER.servers().directory(), arguments).finish().succeeded().out();
  }
}
