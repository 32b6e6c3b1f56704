package promises.run;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;

import java.io.FileOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** Processes, time, and the run's own part of the record. */
final class Shell {
  record Result(boolean ok, String output) {
    String lastLine() {
      return output.lines().reduce("", (earlier, later) -> later);
    }
  }

  static final Map<String, String> COMMAND_JVM =
      Map.of("JDK_JAVA_OPTIONS", "-Xmx512m -XX:ActiveProcessorCount=2");

  static Path dir, record;
  private static PrintStream notes;

  static void open(Path directory) throws IOException {
    dir = directory;
    record = dir.resolve("record");
    notes = new PrintStream(record.resolve("run").toFile());
  }

  static long now() {
    return System.nanoTime() / 1000;
  }

  static void sleep(long millis) throws InterruptedException {
    Thread.sleep(millis);
  }

  static String setting(String name, String otherwise) {
    return System.getenv().getOrDefault(name, otherwise);
  }

  static String line(Object... words) {
    return String.join(" ", strings(words));
  }

  static void note(Object... words) {
    notes.println(line(words));
  }

  /** Notes a verdict that needs nothing else from the record. */
  static void holds(String check, boolean holds, long start, String otherwise) {
    note("holds", check, holds, start, now(), otherwise);
  }

  static boolean within(int seconds, Callable<Boolean> condition) throws Exception {
    for (long limit = now() + seconds * 1_000_000L; !condition.call(); sleep(100)) {
      if (now() > limit) {
        return false;
      }
    }
    return true;
  }

  static <T> Future<T> inBackground(Callable<T> work) {
    FutureTask<T> task = new FutureTask<>(work);
    new Thread(task).start();
    return task;
  }

  static List<String> strings(Object... words) {
    return Stream.of(words)
        .flatMap(word -> word instanceof List<?> list ? list.stream() : Stream.of(word))
        .map(String::valueOf)
        .toList();
  }

  /** A word that is a list stands for its elements. */
  static Process start(Path log, Map<String, String> environment, Object... words)
      throws IOException {
    ProcessBuilder builder = new ProcessBuilder(strings(words)).directory(dir.toFile());
    builder.environment().keySet().removeIf(name -> name.startsWith("ONEHEAP_"));
    builder.environment().putAll(environment);
    return builder
        .redirectErrorStream(true)
        .redirectOutput(ProcessBuilder.Redirect.appendTo(log.toFile()))
        .start();
  }

  static Result run(Object... words) throws Exception {
    Path out = Files.createTempFile(dir, "command", "");
    Process process = start(out, COMMAND_JVM, words);
    if (!process.waitFor(90, TimeUnit.SECONDS)) {
      process.destroyForcibly().waitFor();
    }
    String output = Files.readString(out);
    Files.delete(out);
    String entry = now() + " " + line(words) + " -> " + process.exitValue() + "\n" + output;
    Files.writeString(dir.resolve("commands.log"), entry, CREATE, APPEND);
    return new Result(process.exitValue() == 0, output);
  }

  static String must(Object... words) throws Exception {
    Result result = run(words);
    if (!result.ok) {
      throw new IOException(strings(words) + ": " + result.output);
    }
    return result.output;
  }

  static void signal(String signal, List<Process> processes) throws Exception {
    List<String> pids =
        processes.stream().filter(Process::isAlive).map(each -> "" + each.pid()).toList();
    run("bash", "-c", "kill -" + signal + " " + String.join(" ", pids));
  }

  /** Notes when the machine keeps this process from running, or from forcing a write, for long. */
  static void watchMachine() {
    Thread watcher =
        new Thread(
            () -> {
              try (FileOutputStream probe = new FileOutputStream(dir.resolve("probe").toFile())) {
                while (true) {
                  long start = now();
                  sleep(200);
                  probe.write(0);
                  probe.getChannel().force(false);
                  if (now() - start > 1_000_000) {
                    note("stalled", start, now());
                  }
                }
              } catch (IOException | InterruptedException e) {
                e.printStackTrace();
              }
            });
    watcher.setDaemon(true);
    watcher.start();
  }
}
