package io.oneheap.chaos.load;

import io.oneheap.Heap;
import io.oneheap.chaos.history.Call;
import io.oneheap.chaos.history.CallFile;
import io.oneheap.chaos.history.Clock;
import io.oneheap.cluster.Await;
import io.oneheap.cluster.CommandChannel;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;

/**
 * A node that works on the bank until it is killed. It answers each line from its parent once every
 * thread has been served since.
 */
public final class LoadMain {
  /** How many nodes work at once. A killed node's replacement takes its seat. */
  public static final int SEATS = 4;

  private static final Duration READER_PAUSE = Duration.ofMillis(4);
  private static final Duration SLOW_PAUSE = Duration.ofMillis(50);
  private static final Duration POLL = Duration.ofMillis(10);
  private static final List<Job<?>> JOBS =
      List.of(
          new Job<>("mixer", 10, Duration.ZERO, Teller::new, Teller::mix),
          new Job<>("home", 10, Duration.ZERO, Teller::new, Teller::workAtHome),
          new Job<>("delegator", 3, READER_PAUSE, Teller::new, Teller::delegate),
          new Job<>("shipper", 3, READER_PAUSE, Teller::new, Teller::payHotAccount),
          new Job<>("dawdler", 1, Duration.ZERO, Teller::new, Teller::dawdle),
          new Job<>("own-reader", 1, READER_PAUSE, Teller::new, Teller::readOwnAccount),
          new Job<>("own-watcher", 1, READER_PAUSE, Teller::new, Teller::watchOwnAccount),
          new Job<>("watcher", 1, READER_PAUSE, Teller::new, Teller::watchAnyGroup),
          new Job<>("moment-reader", 2, READER_PAUSE, Teller::new, Teller::readOneMoment),
          new Job<>("counter", 2, SLOW_PAUSE, Clerk::new, Clerk::incrementUnderWrongLock),
          new Job<>(
              "overflower",
              1,
              SLOW_PAUSE,
              (heap, recorder, random, seat) -> new Overflower(heap, recorder, random),
              Overflower::work),
          new Job<>("clerk", 3, Duration.ZERO, Clerk::new, Clerk::mix),
          new Job<>("waiter", 1, Duration.ZERO, Clerk::new, Clerk::awaitBell),
          new Job<>(
              "courier",
              1,
              READER_PAUSE,
              (heap, recorder, random, seat) -> new Courier(heap, recorder, random),
              Courier::work));

  /** Makes the object through which one thread works. */
  private interface Hire<T> {
    T worker(Heap heap, Recorder recorder, Random random, int seat);
  }

  private record Job<T>(String name, int threads, Duration pause, Hire<T> hire, Consumer<T> step) {
    Runnable forThread(Heap heap, Recorder recorder, Random random, int seat) {
      T worker = hire.worker(heap, recorder, random, seat);
      return () -> repeat(worker);
    }

    private void repeat(T worker) {
      while (true) {
        step.accept(worker);
        if (!pause.isZero()) {
          Await.sleep(pause);
        }
      }
    }
  }

  private LoadMain() {}

  /** The command line of one node. */
  public static String[] arguments(Path directory, Clock clock, int node, int seat, long seed) {
    return new String[] {"" + directory, "" + clock.originNanos(), "" + node, "" + seat, "" + seed};
  }

  public static void main(String[] args) throws IOException, InterruptedException {
    CommandChannel parent = CommandChannel.open();
    Thread.setDefaultUncaughtExceptionHandler(
        (thread, e) -> {
          e.printStackTrace(System.err);
          Runtime.getRuntime().halt(1);
        });
    Path directory = Path.of(args[0]);
    Clock clock = new Clock(Long.parseLong(args[1]));
    int node = Integer.parseInt(args[2]);
    int seat = Integer.parseInt(args[3]);
    Random seeds = new Random(Long.parseLong(args[4]));

    Heap heap = Heap.connect();
    List<Recorder> recorders = new ArrayList<>();
    for (Job<?> job : JOBS) {
      for (int i = 0; i < job.threads; i++) {
        int thread = recorders.size();
        String name = "node-" + node + "-" + thread + "-" + job.name;
        Recorder recorder =
            new Recorder(new CallFile(directory, name), clock, Call.firstId(node, thread));
        recorders.add(recorder);
        new Thread(job.forThread(heap, recorder, new Random(seeds.nextLong()), seat), name).start();
      }
    }
    new Thread(() -> ShippedCounts.keep(directory, node, heap), "shipped-count").start();
    while (true) {
      String question = parent.receive();
      long askedMicros = clock.micros();
      while (recorders.stream().anyMatch(each -> each.servedSinceMicros() < askedMicros)) {
        Await.sleep(POLL);
      }
      parent.send(question);
    }
  }
}
