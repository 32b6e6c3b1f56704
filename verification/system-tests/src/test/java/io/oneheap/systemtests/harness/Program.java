package io.oneheap.systemtests.harness;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.gson.JsonObject;
import com.google.gson.JsonParser;
import io.oneheap.cluster.Await;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;

/** A command that a user would type, with the JDK that the build chose for child processes. */
public final class Program implements AutoCloseable {
  /** The repository's root. */
  public static final Path ROOT = Path.of(System.getProperty("project.root")).normalize();

  private static final Duration LIMIT = Duration.ofMinutes(5);

  /** How a program ended. */
  public record Outcome(int exitCode, String out, String err) {
    /** Fails, showing the output, unless the program succeeded. */
    public Outcome succeeded() {
      assertThat(exitCode).as("exit code after:%n%s%s", out, err).isZero();
      return this;
    }

    /** The last line of the output. */
    public JsonObject json() {
      return JsonParser.parseString(out.lines().reduce("", (a, b) -> b)).getAsJsonObject();
    }
  }

  private final Process process;
  private final Path out;
  private final Path err;

  private Program(Path workingDirectory, List<String> command) throws IOException {
    Path logs = Files.createDirectories(Path.of("target", "programs"));
    out = Files.createTempFile(logs, "", ".out");
    err = Path.of(out + ".err");
    ProcessBuilder builder =
        new ProcessBuilder(command)
            .directory(workingDirectory.toFile())
            .redirectOutput(out.toFile())
            .redirectError(err.toFile());
    builder.environment().put("JAVA_HOME", TestCluster.jvm().javaHome().toString());
    process = builder.start();
  }

  /** Starts {@code ./oneheap}. */
  public static Program oneheap(Path workingDirectory, String... arguments) {
    return start(workingDirectory, ROOT.resolve("oneheap"), arguments);
  }

  /** Starts {@code java}. */
  public static Program java(Path workingDirectory, String... arguments) {
    return start(workingDirectory, TestCluster.jvm().java(), arguments);
  }

  /** Starts a program from the {@code PATH}, or by its full name. */
  public static Program of(Path workingDirectory, List<String> command) {
    try {
      return new Program(workingDirectory, command);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static Program start(Path workingDirectory, Path program, String... arguments) {
    return of(
        workingDirectory,
        Stream.concat(Stream.of(program.toString()), Stream.of(arguments)).toList());
  }

  public ProcessHandle handle() {
    return process.toHandle();
  }

  /** Types a line, and ends the program's input. */
  public Program answer(String line) {
    try (var in = process.outputWriter()) {
      in.write(line + "\n");
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return this;
  }

  /** Waits until the program has printed this. */
  public void awaitOutput(String text) {
    Await.within(LIMIT, () -> read(out).contains(text) || !process.isAlive());
    assertThat(read(out)).as("output, with errors:%n%s", read(err)).contains(text);
  }

  /** Returns all that the program has printed so far. */
  public String printed() {
    return read(out) + read(err);
  }

  /** Waits until the program ends. */
  public Outcome finish() {
    boolean ended = Await.within(LIMIT, () -> !process.isAlive());
    close();
    assertThat(ended).as("ended in time after:%n%s%s", read(out), read(err)).isTrue();
    return new Outcome(process.exitValue(), read(out), read(err));
  }

  @Override
  public void close() {
    process.destroyForcibly().onExit().join();
  }

  private static String read(Path file) {
    try {
      return Files.readString(file);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
