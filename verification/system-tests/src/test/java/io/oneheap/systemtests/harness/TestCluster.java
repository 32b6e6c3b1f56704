package io.oneheap.systemtests.harness;

import io.oneheap.cluster.ClusterSpec;
import io.oneheap.cluster.Jvm;
import io.oneheap.junit.HeapCluster;
import java.nio.file.Path;
import java.util.function.UnaryOperator;

/** A cluster that weaves these tests, on the JDK that the build chose. */
public final class TestCluster extends HeapCluster {
  public TestCluster() {
    this(UnaryOperator.identity());
  }

  /** Starts the servers with a changed spec, such as one with a small {@code --capacity}. */
  public TestCluster(UnaryOperator<ClusterSpec> change) {
    super("io.oneheap.systemtests,io.oneheap.junit,com.larkspur", change);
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
