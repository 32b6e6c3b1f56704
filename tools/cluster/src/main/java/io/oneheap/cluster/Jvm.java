package io.oneheap.cluster;

import static java.lang.Integer.parseInt;
import static java.util.stream.IntStream.rangeClosed;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * How to start a child JVM.
 *
 * @param options JVM options; of two that disagree, the later wins
 * @param cpus a CPU list for {@code taskset}, such as {@code 0-7}, or null for any CPU
 */
public record Jvm(Path javaHome, List<String> options, @Nullable String cpus) {
  public Jvm {
    options = List.copyOf(options);
  }

  /** This JVM's JDK, with no options. */
  public static Jvm current() {
    return new Jvm(Path.of(System.getProperty("java.home")), List.of(), null);
  }

  /**
   * This JVM's JDK, set to start soon. It gets the serial collector only by default, since a JVM
   * does not start if the environment names a second one.
   */
  public static Jvm quick() {
    return current().plusOptions("-XX:+NeverActAsServerClassMachine", "-XX:TieredStopAtLevel=1");
  }

  public Jvm withJavaHome(Path home) {
    return new Jvm(home, options, cpus);
  }

  public Jvm plusOptions(String... more) {
    return plusOptions(List.of(more));
  }

  public Jvm plusOptions(List<String> more) {
    return new Jvm(javaHome, Stream.concat(options.stream(), more.stream()).toList(), cpus);
  }

  /** Adds options that those it has already override. */
  Jvm withDefaults(List<String> defaults) {
    return new Jvm(javaHome, defaults, cpus).plusOptions(options);
  }

  public Jvm withCpus(@Nullable String list) {
    return new Jvm(javaHome, options, list);
  }

  /**
   * Keeps one of {@code count} equal shares of the CPUs. A CPU that two shares divide is in both.
   * With fewer CPUs than shares, it keeps them all.
   */
  public Jvm withShareOfCpus(int index, int count) {
    List<String> all =
        Stream.of(Objects.requireNonNullElse(cpus, "0").split(","))
            .map(range -> range.split("-"))
            .flatMapToInt(ends -> rangeClosed(parseInt(ends[0]), parseInt(ends[ends.length - 1])))
            .mapToObj(Integer::toString)
            .toList();
    if (cpus == null || all.size() < count) {
      return this;
    }
    int end = ((index + 1) * all.size() + count - 1) / count;
    return withCpus(String.join(",", all.subList(index * all.size() / count, end)));
  }

  /** The {@code java} program. */
  public Path java() {
    return javaHome.resolve("bin/java");
  }

  static String ownClassPath() {
    return System.getProperty("java.class.path");
  }

  /**
   * The child gets a session of its own, so that Ctrl-C reaches only its parent, which decides what
   * ends. Both wrappers replace themselves, so the child's pid is the JVM's.
   */
  ProcessBuilder launcher(String classPath, String main, List<String> arguments) {
    List<String> command = new ArrayList<>(List.of("setsid"));
    if (cpus != null) {
      command.addAll(List.of("taskset", "--cpu-list", cpus));
    }
    command.add(java().toString());
    command.addAll(options);
    command.addAll(List.of("-cp", classPath, main));
    command.addAll(arguments);
    return new ProcessBuilder(command);
  }
}
