package check;

import io.oneheap.LeaseExpiredException;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;

/** Open blocks, each of which has woken a worker in its own way. */
public class Signals {
  final Map<String, Future<?>> blocks = new LinkedHashMap<>();
  final String kind;

  Signals(String kind) {
    this.kind = kind;
  }

  public static void main(String[] args) {
    Kit.main(new Signals(args[0])::run);
  }

  void run() throws Exception {
    var job = new AtomicReference<String>();
    if (kind.equals("direct")) {
      open("set", () -> job.set("job"), () -> job.get() != null);
    } else {
      open("job::set", () -> Optional.of("job").ifPresent(job::set), () -> job.get() != null);
      var updated = new AtomicReference<String>();
      open("updateAndGet", () -> updated.updateAndGet(old -> "job"), () -> updated.get() != null);
      var future = new CompletableFuture<String>();
      open(
          "future::complete", () -> Optional.of("job").ifPresent(future::complete), future::isDone);
      var task = new FutureTask<>(() -> "job");
      open("FutureTask.run", () -> task.run(), task::isDone);
    }
    Kit.say("ready");
    for (var block : blocks.entrySet()) {
      Object outcome = Kit.outcome(120, block.getValue());
      Kit.say(block.getKey() + " gives " + outcome);
      Kit.expect(
          block.getKey() + " counts as a signal", !(outcome instanceof LeaseExpiredException));
    }
  }

  /** Starts a block, and returns once the worker that it wakes has saved. */
  void open(String name, Runnable signal, BooleanSupplier signalled) throws Exception {
    int[] sales = Kit.root(name, () -> new int[1]);
    int[] bonuses = Kit.root(name + " bonuses", () -> new int[1]);
    Future<?> worker =
        Kit.start(
            () -> {
              while (!signalled.getAsBoolean()) {
                Thread.sleep(10);
              }
              synchronized (bonuses) {
                return ++bonuses[0];
              }
            });
    blocks.put(
        name,
        Kit.start(
            () -> {
              synchronized (sales) {
                sales[0]++;
                signal.run();
                return Kit.await(kind);
              }
            }));
    worker.get();
  }
}
