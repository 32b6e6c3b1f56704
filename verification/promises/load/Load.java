package promises.load;

import static promises.load.Journal.log;
import static promises.load.Journal.now;
import static promises.load.Journal.threw;

import io.oneheap.Heap;
import io.oneheap.NodeStatistics;
import java.lang.reflect.RecordComponent;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Random;
import java.util.StringJoiner;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.locks.LockSupport;

/** A node. It only makes calls and records them; the judge decides what they mean. */
public final class Load {
  interface Step {
    void run() throws Exception;
  }

  /** A thread that repeats one step. */
  static final class Loop {
    Thread thread;

    /** When the last step that returned normally began. */
    volatile long served;
  }

  static Heap heap;

  /**
   * A node's number is new at each start. Its last digit is its slot; slot 4 has only bystanders.
   */
  static int number, slot, stripes, pace;

  static volatile boolean stopping;

  private static long seed;
  private static ThreadFactory threads = Thread::new;
  private static final Map<String, Loop> loops = new LinkedHashMap<>();
  private static final ThreadLocal<Random> random = ThreadLocal.withInitial(Random::new);

  static int random(int bound) {
    return random.get().nextInt(bound);
  }

  static void sleep(long millis) {
    LockSupport.parkNanos(millis * 1_000_000);
  }

  /** A slow pace stretches no mean past a second, since each fault waits for every loop. */
  private static void pause(int meanMillis) {
    int paced = Math.min(meanMillis * pace / 100, Math.max(meanMillis, 1000));
    sleep(1 + random(1 + 2 * paced));
  }

  /** Runs the step and records what it throws. */
  static boolean attempt(String name, Step step) {
    long start = now();
    try {
      step.run();
      return true;
    } catch (Throwable e) {
      threw(e, start, name);
      return false;
    }
  }

  /** Repeats the step until the run ends, with random pauses of this mean at the default pace. */
  static void loop(String name, int pauseMillis, Step step) {
    if (name.matches(System.getenv().getOrDefault("WITHOUT", ""))) {
      return;
    }
    Loop loop = new Loop();
    loops.put(name, loop);
    loop.thread =
        start(
            name,
            () -> {
              while (!stopping) {
                long start = now();
                if (attempt(name, step)) {
                  loop.served = start;
                } else {
                  sleep(20);
                }
                Handoffs.passOn();
                if (pauseMillis > 0) {
                  pause(pauseMillis);
                }
              }
            });
  }

  /** The same at any pace, for threads that must meet one another. */
  static void steadyLoop(String name, int pauseMillis, Step step) {
    loop(
        name,
        0,
        () -> {
          sleep(random(2 * pauseMillis));
          step.run();
        });
  }

  static Thread start(String name, Runnable body) {
    Thread thread =
        threads.newThread(
            () -> {
              random.set(new Random(seed * 31 + number * 1009L + name.hashCode()));
              body.run();
            });
    thread.setName(name);
    thread.setDaemon(true);
    thread.start();
    return thread;
  }

  private static void startLoops() throws Exception {
    if (slot == 3 && Runtime.version().feature() > 23) {
      Object builder = Thread.class.getMethod("ofVirtual").invoke(null);
      threads =
          (ThreadFactory)
              Class.forName("java.lang.Thread$Builder").getMethod("factory").invoke(builder);
    }
    Bystanders.start();
    Constants.start();
    if (slot >= Keys.WRITERS) {
      return;
    }
    Writes.start();
    Reads.start();
    HotSections.start();
    Moments.start();
    Renderings.start();
    Locks.start();
    Handoffs.start();
    Tasks.start();
    Tickets.start();
    Tallies.start();
    Containers.start();
    Bells.start();
    Additions.start();
    Drafts.start();
    FairTurns.start();
    Polls.start();
    Clears.start();
    BookingRequests.start();
    Purses.start();
    Seats.start();
    Watches.start();
    Permits.start();
    Fares.start();
    Chores.start();
    Caches.start();
    Trains.start();
    Chain.start();
    Relays.start();
  }

  /** Tells the run how far the threads have come, and records this process's own pauses. */
  private static void supervise(Path record) throws Exception {
    Path progress = record.resolve("progress" + number), draft = record.resolve("draft" + number);
    long last = now();
    for (int round = 1; !Files.exists(record.resolve("stop")); round++) {
      Thread.sleep(100);
      if (now() - last > 600_000) {
        log("stalled", last, now());
      }
      last = now();
      StringBuilder text = new StringBuilder();
      loops.forEach((name, loop) -> text.append(name + " " + loop.served + "\n"));
      Files.move(Files.writeString(draft, text), progress, StandardCopyOption.ATOMIC_MOVE);
      if (round % 50 == 0) {
        System.gc();
      }
      if (round % 20 == 0) {
        logStatistics();
      }
    }
  }

  private static void logStatistics() throws ReflectiveOperationException {
    NodeStatistics statistics = heap.statistics();
    StringJoiner counts = new StringJoiner(" ");
    for (RecordComponent count : NodeStatistics.class.getRecordComponents()) {
      if (count.getType() == long.class) {
        counts.add(count.getName() + " " + count.getAccessor().invoke(statistics));
      }
    }
    log("statistics", counts);
  }

  private static void finish(Path record) throws Exception {
    stopping = true;
    long limit = now() + 30_000_000;
    for (Loop loop : loops.values()) {
      Thread thread = loop.thread;
      thread.join(Math.max(1, (limit - now()) / 1000));
      log("ended", thread.getName(), !thread.isAlive());
      if (thread.isAlive()) {
        System.err.println(thread.getName() + Arrays.toString(thread.getStackTrace()));
      }
    }
    Files.createFile(record.resolve("finished" + number));
    while (!Files.exists(record.resolve("exit"))) {
      Thread.sleep(50);
    }
    Bells.stop();
  }

  /** Arguments: a role or a node's number, the record's file, the seed, the stripes, the pace. */
  public static void main(String[] args) throws Exception {
    Journal.open(args[1]);
    seed = Long.parseLong(args[2]);
    stripes = Integer.parseInt(args[3]);
    pace = Integer.parseInt(args[4]);
    heap = Heap.connect();
    switch (args[0]) {
      case "homes" -> Setup.makeHomes();
      case "setup" -> Setup.build(args[5].split(","));
      case "hog" -> Audit.fillStore();
      case "free" -> Audit.measureAndFree(args[5].split(","));
      case "churn" -> Audit.churn(args[5]);
      case "audit" -> Audit.readEverything();
      default -> {
        number = Integer.parseInt(args[0]);
        slot = number % 10;
        World.index(heap.root("world", World::new));
        startLoops();
        supervise(Path.of(args[1]).getParent());
        finish(Path.of(args[1]).getParent());
      }
    }
    System.exit(0);
  }
}
