package io.oneheap.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.APPEND;

import java.io.BufferedReader;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;

/**
 * A JVM with the agent, whose main class talks to this one through a {@link CommandChannel}. It
 * ends when this JVM does. Thread-safe.
 */
public final class NodeProcess implements AutoCloseable {
  private static final Duration STOP_LIMIT = Duration.ofSeconds(30);
  private static final Duration DUMP_LIMIT = Duration.ofSeconds(10);

  private final Process process;
  private final Path log;
  private final Writer commands;

  /** An empty element marks the end of the child's output, and stays in the queue. */
  private final BlockingQueue<Optional<String>> replies =
      new LinkedBlockingQueue<>(CommandChannel.QUEUED_LINES);

  private NodeProcess(Process process, Path log) {
    this.process = process;
    this.log = log;
    this.commands = process.outputWriter(UTF_8);
  }

  /** Starts {@code main}, from this JVM's class path. What it prints is appended to the log. */
  public static NodeProcess start(NodeSpec spec, Path log, Class<?> main, String... arguments) {
    Path agent = NodeSpec.agentJar();
    Jvm jvm =
        spec.jvm()
            .plusOptions(
                "-javaagent:" + agent + "=packages=" + spec.packages(),
                "-Doneheap.servers=" + spec.servers());
    // The agent comes first, so its classes win over their unshaded twins, as in a user's program.
    String classPath = agent + File.pathSeparator + Jvm.ownClassPath();
    return launch(jvm, classPath, log, main, arguments);
  }

  /** Like {@link #start}, for a child that has nothing to do with the heap. */
  public static NodeProcess startWithoutAgent(
      Jvm jvm, Path log, Class<?> main, String... arguments) {
    return launch(jvm, Jvm.ownClassPath(), log, main, arguments);
  }

  private static NodeProcess launch(
      Jvm jvm, String classPath, Path log, Class<?> main, String... arguments) {
    ProcessBuilder launcher =
        jvm.launcher(classPath, main.getName(), List.of(arguments))
            .redirectError(Processes.appendTo(log));
    NodeProcess node = new NodeProcess(Processes.startTethered(launcher), log);
    Thread reader = new Thread(node::readReplies, "replies-" + node.pid());
    reader.setDaemon(true);
    reader.start();
    return node;
  }

  /** Sends one line, which must hold no line break. */
  public void send(String line) {
    try {
      synchronized (commands) {
        commands.append(CommandChannel.requireOneLine(line)).append('\n').flush();
      }
    } catch (IOException e) {
      throw failure("has ended");
    }
  }

  /**
   * Returns the child's next line, or nothing if it sends none in time.
   *
   * @throws ClusterException if the child has ended and all its lines have been returned
   */
  public Optional<String> poll(Duration limit) {
    try {
      Optional<String> reply = replies.poll(limit.toNanos(), TimeUnit.NANOSECONDS);
      if (reply == null) {
        return Optional.empty();
      }
      if (reply.isEmpty()) {
        replies.put(reply);
        throw failure("has ended");
      }
      return reply;
    } catch (InterruptedException e) {
      throw Await.interrupted(e);
    }
  }

  /** Like {@link #poll}, but silence is a failure. */
  public String receive(Duration limit) {
    return poll(limit).orElseThrow(() -> failure("said nothing for " + limit.toSeconds() + " s"));
  }

  public long pid() {
    return process.pid();
  }

  public boolean isRunning() {
    return process.isAlive();
  }

  public Path log() {
    return log;
  }

  /** Has the JVM log its threads, deadlocks and memory, and returns that. A frozen one says "". */
  public String threadDump() {
    long start = log.toFile().length();
    if (isRunning()) {
      Processes.askForStacks(pid());
      Await.within(DUMP_LIMIT, () -> logFrom(start).contains("\nHeap"));
    }
    return logFrom(start);
  }

  private String logFrom(long start) {
    try (InputStream in = Files.newInputStream(log)) {
      in.skipNBytes(start);
      return new String(in.readAllBytes(), UTF_8);
    } catch (IOException e) {
      throw new ClusterException("Could not read " + log, e);
    }
  }

  /** Halts every thread, with the sockets left open, until {@link #thaw}. */
  public void freeze() {
    if (isRunning()) {
      Processes.freeze(pid());
    }
  }

  public void thaw() {
    if (isRunning()) {
      Processes.thaw(pid());
    }
  }

  /**
   * Ends the node as a crash does, and waits until it is gone. Its sent lines can still be read.
   */
  public void kill() {
    process.toHandle().destroyForcibly(); // Process's own method would close the reply stream.
    process.onExit().join();
  }

  /** Ends the node cleanly, which frees its locks at once. Fails if it does not end. */
  public void stop() {
    stopAll(List.of(this));
  }

  /** Stops several nodes side by side, since each JVM takes a third of a second to exit. */
  public static void stopAll(List<NodeProcess> nodes) {
    for (NodeProcess node : nodes) {
      node.process.toHandle().destroy();
      node.thaw();
    }
    nodes.forEach(NodeProcess::awaitStop);
  }

  private void awaitStop() {
    if (!Await.within(STOP_LIMIT, () -> !isRunning())) {
      kill();
      throw failure("did not shut down in " + STOP_LIMIT.toSeconds() + " s");
    }
  }

  /** The same as {@link #kill}. */
  @Override
  public void close() {
    kill();
  }

  private ClusterException failure(String what) {
    return new ClusterException("Node " + pid() + " " + what + ". " + Processes.logTail(log));
  }

  private void readReplies() {
    try {
      try (BufferedReader in = process.inputReader(UTF_8)) {
        for (String line = in.readLine(); line != null; line = in.readLine()) {
          if (line.startsWith(CommandChannel.MARK)) {
            replies.put(Optional.of(line.substring(CommandChannel.MARK.length())));
          } else {
            Files.writeString(log, line + "\n", APPEND);
          }
        }
      } catch (IOException e) {
        process.destroyForcibly(); // A node that cannot be heard is of no use.
      }
      replies.put(Optional.empty());
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
