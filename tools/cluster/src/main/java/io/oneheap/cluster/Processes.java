package io.oneheap.cluster;

import io.oneheap.replication.disk.PrivateFiles;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.lang.ProcessBuilder.Redirect;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** Starts and signals child processes. */
final class Processes {
  private static final int LOG_TAIL_BYTES = 2000;

  /** A frozen child cannot notice that its parent has gone, so the parent kills it on exit. */
  private static final Set<Process> TETHERED = ConcurrentHashMap.newKeySet();

  static {
    Runtime.getRuntime()
        .addShutdownHook(new Thread(() -> TETHERED.forEach(Process::destroyForcibly)));
  }

  private Processes() {}

  static Process start(ProcessBuilder launcher) {
    try {
      return launcher.start();
    } catch (IOException e) {
      throw new ClusterException("Could not run " + launcher.command().get(0), e);
    }
  }

  /** Starts a child that must not outlive this JVM. */
  static Process startTethered(ProcessBuilder launcher) {
    TETHERED.removeIf(process -> !process.isAlive());
    Process process = start(launcher);
    TETHERED.add(process);
    return process;
  }

  static void freeze(long pid) {
    signal("STOP", pid);
  }

  static void thaw(long pid) {
    signal("CONT", pid);
  }

  /** Has a JVM print its threads' stacks. */
  static void askForStacks(long pid) {
    signal("QUIT", pid);
  }

  /** Java sends only TERM and KILL. Every shell has {@code kill}; not every system has it alone. */
  private static void signal(String name, long pid) {
    List<String> command = List.of("sh", "-c", "kill -s " + name + " " + pid);
    start(new ProcessBuilder(command)).onExit().join();
  }

  /** The end of a child's log, to explain why it failed. */
  static String logTail(Path log) {
    try (RandomAccessFile file = new RandomAccessFile(log.toFile(), "r")) {
      byte[] tail = new byte[(int) Math.min(file.length(), LOG_TAIL_BYTES)];
      file.seek(file.length() - tail.length);
      file.readFully(tail);
      return log + " ends:\n" + new String(tail, StandardCharsets.UTF_8).strip();
    } catch (IOException e) {
      return log + " cannot be read: " + e;
    }
  }

  /** A log may quote an application's data, so it is private. */
  static Redirect appendTo(Path log) {
    try {
      return Redirect.appendTo(PrivateFiles.create(log).toFile());
    } catch (IOException e) {
      throw new ClusterException("Could not write " + log, e);
    }
  }
}
