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
  private static final Duration POLL = Duration.ofMillis(10);
  private static final List<Job> JOBS =
      List.of(
          new Job("mixer", 10, Duration.ZERO, Teller::mix),
          new Job("home", 10, Duration.ZERO, Teller::workAtHome),
          new Job("dawdler", 1, Duration.ZERO, Teller::dawdle),
          new Job("own-reader", 1, READER_PAUSE, Teller::readOwnAccount),
          new Job("own-watcher", 1, READER_PAUSE, Teller::watchOwnAccount),
          new Job("watcher", 1, READER_PAUSE, Teller::watchAnyGroup));

  private record Job(String name, int threads, Duration pause, Consumer<Teller> step) {
    void repeat(Teller teller) {
      while (true) {
        step.accept(teller);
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
    for (Job job : JOBS) {
      for (int i = 0; i < job.threads; i++) {
        int thread = recorders.size();
        String name = "node-" + node + "-" + thread + "-" + job.name;
        Recorder recorder =
            new Recorder(new CallFile(directory, name), clock, Call.firstId(node, thread));
        recorders.add(recorder);
        Teller teller = new Teller(heap, recorder, new Random(seeds.nextLong()), seat);
        new Thread(() -> job.repeat(teller), name).start();
      }
    }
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
