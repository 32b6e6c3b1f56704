package io.oneheap.systemtests.harness;

import io.oneheap.cluster.ClusterSpec;
import io.oneheap.cluster.Jvm;
import io.oneheap.cluster.LocalServer;
import io.oneheap.junit.HeapCluster;
import io.oneheap.protocol.operator.ServerStatus;
import java.nio.file.Path;
import java.util.List;
import java.util.function.ToLongFunction;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/**
 * A cluster that weaves these tests, on the JDK that the build chose. It has as many stripes as
 * {@code -Dstripes} says, unless a test asks for its own number.
 */
public final class TestCluster extends HeapCluster {
  /** Starts a heap of so many stripes. */
  public static TestCluster ofStripes(int count) {
    return new TestCluster(spec -> spec.withStripes(count));
  }

  public TestCluster() {
    this(UnaryOperator.identity());
  }

  /** Starts the servers with a changed spec, such as one with a small {@code --capacity}. */
  public TestCluster(UnaryOperator<ClusterSpec> change) {
    super(
        "io.oneheap.systemtests,io.oneheap.junit,com.larkspur",
        spec -> change.apply(spec.withStripes(Integer.getInteger("stripes", 1))));
  }

  /** Waits for each stripe's active. */
  public List<LocalServer> actives() {
    return IntStream.range(0, servers().stripes()).mapToObj(servers()::active).toList();
  }

  /** Adds up a figure of each stripe's active. */
  public long sum(ToLongFunction<ServerStatus> figure) {
    return actives().stream().map(each -> each.awaitStatus()).mapToLong(figure).sum();
  }

  public long objects() {
    return sum(status -> status.contents().objects());
  }

  /** A JVM that starts quickly on a small machine, from the JDK that the build chose. */
  public static Jvm jvm() {
    return smallJvm().withJavaHome(Path.of(System.getProperty("child.java.home")));
  }

  @Override
  protected Jvm childJvm() {
    return jvm();
  }
}
