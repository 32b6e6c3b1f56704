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
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A node that works on the bank until it is killed. It answers each line from its parent once every
 * thread has been served since, or only the cashiers of the stripes that the line lists.
 */
public final class LoadMain {
  /** How many nodes work at once. A killed node's replacement takes its seat. */
  public static final int SEATS = 4;

  /** The question that concerns every thread. */
  public static final String EVERY_THREAD = "served?";

  private static final Duration READER_PAUSE = Duration.ofMillis(4);
  private static final Duration CASHIER_PAUSE = Duration.ofMillis(20);
  private static final Duration SLOW_PAUSE = Duration.ofMillis(50);
  private static final Duration SUSPECT_WAIT = Duration.ofSeconds(11);
  private static final int LOGGED_FRAMES = 24;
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
          new Job<>("spotter", 1, CASHIER_PAUSE, Spotter::new, Spotter::work),
          new Job<>(
              "courier",
              1,
              READER_PAUSE,
              (heap, recorder, random, seat) -> new Courier(heap, recorder, random),
              Courier::work),
          new Job<>(
              "planner",
              1,
              CASHIER_PAUSE,
              (heap, recorder, random, seat) -> new Planner(heap, recorder, random),
              Planner::work),
          new Job<>(
              "quoter",
              1,
              READER_PAUSE,
              (heap, recorder, random, seat) -> new Quoter(heap, recorder, random),
              Quoter::work));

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

  private static Job<Cashier> cashier(int stripe) {
    return new Job<>(
        "cashier",
        1,
        CASHIER_PAUSE,
        (heap, recorder, random, seat) -> new Cashier(heap, recorder, random, seat, stripe),
        Cashier::work);
  }

  /** Shows in the log where threads are stuck. */
  private static void logStacks() {
    Thread.getAllStackTraces()
        .forEach(
            (thread, stack) ->
                System.err.println(
                    thread.getName() + " is at " + Stream.of(stack).limit(LOGGED_FRAMES).toList()));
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
    int stripes = Placement.given().stripes();
    List<Job<?>> jobs = new ArrayList<>(JOBS);
    IntStream.range(0, stripes).mapToObj(LoadMain::cashier).forEach(jobs::add);
    for (Job<?> job : jobs) {
      for (int i = 0; i < job.threads; i++) {
        int thread = recorders.size();
        String name = "node-" + node + "-" + thread + "-" + job.name;
        Recorder recorder =
            new Recorder(new CallFile(directory, name), clock, Call.firstId(node, thread));
        recorders.add(recorder);
        new Thread(job.forThread(heap, recorder, new Random(seeds.nextLong()), seat), name).start();
      }
    }
    List<Recorder> cashiers = recorders.subList(recorders.size() - stripes, recorders.size());
    new Thread(() -> ShippedCounts.keep(directory, node, heap), "shipped-count").start();
    while (true) {
      String question = parent.receive();
      long askedMicros = clock.micros();
      List<Recorder> asked =
          question.equals(EVERY_THREAD)
              ? recorders
              : Stream.of(question.split(",")).map(Integer::valueOf).map(cashiers::get).toList();
      BooleanSupplier served =
          () -> asked.stream().allMatch(each -> each.servedSinceMicros() >= askedMicros);
      while (!Await.within(SUSPECT_WAIT, served)) {
        logStacks();
      }
      parent.send(question);
    }
  }
}
