package io.oneheap.systemtests.harness;

import io.oneheap.cluster.ClusterSpec;
import io.oneheap.cluster.Jvm;
import io.oneheap.junit.HeapCluster;
import java.nio.file.Path;
import java.util.function.UnaryOperator;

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

  /** A JVM that starts quickly on a small machine, from the JDK that the build chose. */
  public static Jvm jvm() {
    return smallJvm().withJavaHome(Path.of(System.getProperty("child.java.home")));
  }

  @Override
  protected Jvm childJvm() {
    return jvm();
  }
}
