package io.oneheap.junit;

import io.oneheap.cluster.NodeProcess;
import io.oneheap.junit.Parcels.Reply;
import io.oneheap.junit.Parcels.Request;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A node JVM that runs a test's lambdas, each on a new thread. It connects on its first task. Its
 * static fields are its own, and last from one task to the next. Thread-safe.
 */
public final class TestNode {
  private final NodeProcess process;
  private final Map<Long, CompletableFuture<Object>> running = new HashMap<>();
  private long lastId;
  private @Nullable RuntimeException ended;

  TestNode(NodeProcess process) {
    this.process = process;
    Thread reader = new Thread(this::readReplies, "test-node-" + process.pid());
    reader.setDaemon(true);
    reader.start();
  }

  /** Runs a task and returns its result, or throws what it threw. */
  public <T> T call(Task<T> task) {
    return submit(task).get();
  }

  /** Runs an action, and throws what it threw. */
  public void run(Task.Action action) {
    start(action).get();
  }

  /** Starts an action without waiting for it. */
  public Pending<Void> start(Task.Action action) {
    return submit(
        heap -> {
          action.run(heap);
          return null;
        });
  }

  /** Starts a task without waiting for it. */
  @SuppressWarnings("unchecked") // The reply with this id holds this task's result.
  public <T> Pending<T> submit(Task<T> task) {
    CompletableFuture<Object> outcome = new CompletableFuture<>();
    Request request = new Request(register(outcome), task);
    process.send(Parcels.pack(request));
    return new Pending<>((CompletableFuture<T>) outcome, () -> stacks(request.threadName()));
  }

  private String stacks(String firstThread) {
    return Stream.of(process.threadDump().split("\n\n"))
        .filter(thread -> thread.contains("\tat "))
        .sorted(Comparator.comparing(thread -> !thread.matches("(?s)." + firstThread + "\\b.*")))
        .collect(Collectors.joining("\n", "From " + process.log() + ":\n", ""));
  }

  /** The process, to kill, stop, freeze or thaw. */
  public NodeProcess process() {
    return process;
  }

  private synchronized long register(CompletableFuture<Object> outcome) {
    if (ended != null) {
      throw ended;
    }
    running.put(++lastId, outcome);
    return lastId;
  }

  private void readReplies() {
    try {
      while (true) {
        process.poll(Duration.ofDays(1)).ifPresent(this::complete);
      }
    } catch (RuntimeException e) {
      failAll(e);
    }
  }

  private synchronized void complete(String line) {
    Reply reply = Parcels.unpack(line, Reply.class);
    CompletableFuture<Object> outcome = Objects.requireNonNull(running.remove(reply.id()));
    if (reply.failure() == null) {
      outcome.complete(reply.result());
    } else {
      outcome.completeExceptionally(reply.failure());
    }
  }

  private synchronized void failAll(RuntimeException cause) {
    ended = cause;
    running.values().forEach(outcome -> outcome.completeExceptionally(cause));
  }
}
