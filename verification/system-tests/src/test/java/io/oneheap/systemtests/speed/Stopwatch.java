package io.oneheap.systemtests.speed;

import io.oneheap.cluster.Jvm;
import io.oneheap.cluster.NodeSpec;
import io.oneheap.junit.TestNode;
import io.oneheap.systemtests.harness.TestCluster;
import java.math.BigDecimal;
import java.math.MathContext;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import java.util.stream.DoubleStream;

/** How the timings are taken and written. */
final class Stopwatch {
  private static final long BUDGET_NANOS =
      TimeUnit.MILLISECONDS.toNanos(Long.getLong("millis", 150));
  private static final long SAMPLE_NANOS = 50_000;
  private static final int MIN_SAMPLES = 9;

  /** Keeps results alive, so that the compiler cannot drop the calls. */
  static Object sink;

  /** One call, given a count of those before it. */
  interface Call {
    Object make(int number) throws Exception;
  }

  private Stopwatch() {}

  /** Unlike the tests', these JVMs have both compilers. */
  static TestCluster cluster() {
    return new TestCluster(spec -> spec.withJvm(jvm()));
  }

  static TestNode node(TestCluster cluster) {
    return cluster.node(
        new NodeSpec(jvm(), "io.oneheap.systemtests", cluster.servers().addresses()));
  }

  private static Jvm jvm() {
    return Jvm.current().withJavaHome(TestCluster.jvm().javaHome()).plusOptions("-Xmx2g");
  }

  /** Returns the median nanoseconds of a call. Quick ones are timed in groups. */
  static double time(Call call) throws Exception {
    DoubleStream.Builder samples = DoubleStream.builder();
    long end = System.nanoTime() + BUDGET_NANOS;
    int number = 0;
    for (int group = 1, taken = 0; taken < MIN_SAMPLES || System.nanoTime() < end; taken++) {
      long start = System.nanoTime();
      for (int i = 0; i < group; i++) {
        sink = call.make(number++);
      }
      long nanos = System.nanoTime() - start;
      samples.add((double) nanos / group);
      group *= nanos < SAMPLE_NANOS ? 2 : 1;
    }
    return median(samples.build().toArray());
  }

  static long once(Call call) throws Exception {
    long start = System.nanoTime();
    sink = call.make(0);
    return System.nanoTime() - start;
  }

  static double median(double[] samples) {
    Arrays.sort(samples);
    return samples[samples.length / 2];
  }

  static String text(double nanos) {
    double unit = nanos < 995 ? 1 : nanos < 995e3 ? 1e3 : 1e6;
    String number = BigDecimal.valueOf(nanos / unit).round(new MathContext(2)).toPlainString();
    return number + (unit == 1 ? " ns" : unit == 1e3 ? " µs" : " ms");
  }
}
