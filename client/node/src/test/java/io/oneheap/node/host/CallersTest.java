package io.oneheap.node.host;

import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.node.engine.core.NodeSettings;
import io.oneheap.node.object.Creation;
import io.oneheap.node.object.Handle;
import io.oneheap.node.object.Lock;
import io.oneheap.node.object.LockTables;
import io.oneheap.node.object.Waiter;
import io.oneheap.node.section.Strand;
import io.oneheap.protocol.Mode;
import io.oneheap.protocol.net.Address;
import io.oneheap.transport.Security;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The runners here have no clock and no connection, so nothing makes up for a lost wake-up. */
class CallersTest {
  private static final Duration LIMIT = Duration.ofSeconds(10);

  private static CoreRunner newRunner() {
    List<Address> servers = List.of(new Address("127.0.0.1", 1));
    return new CoreRunner(
        new NodeSettings(servers, 1 << 20, LIMIT, LIMIT, "node", Security.LOOPBACK),
        (address, listener) -> {
          throw new UnsupportedOperationException();
        });
  }

  @Test
  @Timeout(300)
  void noCallIsLostOrEndedTwice() throws Exception {
    CoreRunner runner = newRunner();
    ExecutorService threads = Executors.newCachedThreadPool();
    try {
      List<Ring> rings = List.of(new Ring(runner), new Ring(runner), new Ring(runner));
      List<Callable<Void>> players = new ArrayList<>();
      for (Ring ring : rings) {
        for (int place = 0; place < Ring.PLAYERS; place++) {
          players.add(ring.player(place));
        }
      }
      for (Future<Void> player : threads.invokeAll(players)) {
        player.get();
      }
      assertThat(rings).allSatisfy(ring -> assertThat(ring.turn).isEqualTo(Ring.TURNS));
    } finally {
      threads.shutdownNow();
      runner.close();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"alone", "second", "first of a turn"})
  @Timeout(60)
  void onlyTheFirstInALocksQueueIsServedUnlessItSharesATurn(String place) throws Exception {
    CoreRunner runner = newRunner();
    Handle handle = new Handle(1, Creation.SAVED);
    Lock lock = new Lock(handle, 0, new LockTables());
    handle.lock = lock;
    if (place.equals("second")) {
      lock.enqueue(new Waiter(() -> {}), Mode.WRITE);
    }
    CompletableFuture<Strand> queued = new CompletableFuture<>();
    FutureTask<Thread> attempter =
        new FutureTask<>(
            () -> {
              Strand strand = runner.newStrand();
              strand.waiter.awaited = handle;
              return runner.blockForAnswer(
                  () -> {
                    lock.enqueue(strand.waiter, Mode.WRITE);
                    return queued.complete(strand) ? null : Thread.currentThread();
                  },
                  strand);
            });
    Thread sleeper = new Thread(attempter);
    try {
      sleeper.start();
      Strand strand = queued.get();
      runner.run(
          () -> {
            if (place.equals("first of a turn")) {
              lock.enqueue(new Waiter(() -> {}), Mode.WRITE);
              lock.grant(Mode.WRITE, 1, 0);
            }
            strand.wake();
          });
      assertThat(attempter.get())
          .isSameAs(place.equals("alone") ? Thread.currentThread() : sleeper);
    } finally {
      runner.close();
    }
  }

  @Test
  void aCallThatOneNodeLeftUnfinishedDoesNotHoldUpTheThreadOnAnother() {
    CoreRunner runner = newRunner();
    try {
      Callers next = new Callers(new Breakdown());
      for (Callers callers : List.of(new Callers(new Breakdown()), next)) {
        callers.current().beServed(runner.newStrand(), () -> "served");
        callers.waits(callers.current());
        callers.woken(Thread.currentThread());
      }
      next.serve();
      assertThat(next.current().result).isEqualTo("served");
    } finally {
      runner.close();
    }
  }

  /** Threads that take turns. Each call ends at its own turn, and wakes the next thread. */
  private static final class Ring {
    static final int PLAYERS = 4;
    static final int TURNS = 8000;

    private final CoreRunner runner;
    private final Strand[] strands = new Strand[PLAYERS];
    private int turn;

    Ring(CoreRunner runner) {
      this.runner = runner;
    }

    Callable<Void> player(int place) {
      return () -> {
        Strand strand = runner.newStrand();
        runner.run(() -> strands[place] = strand);
        SplittableRandom random = new SplittableRandom(place);
        for (int own = place; own < TURNS; own += PLAYERS) {
          boolean isInterrupted = random.nextInt(8) == 0;
          if (isInterrupted) {
            Thread.currentThread().interrupt();
          }
          assertThat(call(strand, attemptOf(own, random.nextInt(8)), random)).isEqualTo(own);
          assertThat(Thread.interrupted()).isEqualTo(isInterrupted);
        }
        return null;
      };
    }

    /** Some attempts first wake their own thread a few times, as the core may. */
    private Supplier<Integer> attemptOf(int own, int falseStarts) {
      int[] attempts = {0};
      return () -> {
        assertThat(turn).as("the turn at an attempt").isLessThanOrEqualTo(own);
        if (turn < own) {
          return null;
        } else if (attempts[0]++ < falseStarts) {
          strands[own % PLAYERS].wake();
          return null;
        }
        Strand next = strands[++turn % PLAYERS];
        if (next != null) {
          next.wake();
        }
        return own;
      };
    }

    /** Makes a call that only its thread attempts, a served one, or one that often times out. */
    private Integer call(Strand strand, Supplier<Integer> attempt, SplittableRandom random) {
      int kind = random.nextInt(4);
      Integer result = kind == 0 ? runner.block(attempt) : null;
      for (int tries = kind == 1 ? 3 : 0; result == null && tries > 0; tries--) {
        result = runner.blockFor(attempt, strand, random.nextLong(20_000));
      }
      return result != null ? result : runner.blockForAnswer(attempt, strand);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"attempt", "queue"})
  @Timeout(300)
  void everySleeperHearsThatMemoryRanOutInAnotherThread(String where) throws Exception {
    Process child =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx24m",
                "-XX:+UseSerialGC",
                "-XX:TieredStopAtLevel=1",
                "-cp",
                System.getProperty("java.class.path"),
                Shortage.class.getName(),
                where)
            .redirectErrorStream(true)
            .start();
    try {
      assertThat(new String(child.getInputStream().readAllBytes(), StandardCharsets.UTF_8))
          .contains("This node has left the heap", "Still asleep: 0.");
    } finally {
      child.destroyForcibly();
    }
  }

  /** Runs out of memory while it serves a sleeper's attempt, or takes up the queued calls. */
  static final class Shortage {
    private static final int QUEUED_CALLS = 40;

    private static final CoreRunner RUNNER = newRunner();
    private static final List<Thread> SLEEPERS = new ArrayList<>();
    private static volatile Object[] ballast;
    private static volatile Strand lastStrand;
    private static volatile boolean attemptsFill;

    private Shortage() {}

    public static void main(String[] args) throws InterruptedException {
      // Nothing can be linked once memory is short.
      RUNNER.run(() -> System.out.println("Awaiting " + OutOfMemoryError.class));
      RUNNER.run(Shortage::startSleeper);
      try {
        if (args[0].equals("attempt")) {
          attemptsFill = true;
          RUNNER.run(lastStrand::wake);
        } else {
          runOutInTheQueue();
        }
      } catch (OutOfMemoryError expected) {
        ballast = null;
      }
      RUNNER.close();
      long endNanos = System.nanoTime() + 3 * LIMIT.toNanos();
      while (SLEEPERS.stream().anyMatch(Thread::isAlive) && System.nanoTime() - endNanos < 0) {
        Thread.sleep(10);
      }
      System.out.println(
          "Still asleep: " + SLEEPERS.stream().filter(Thread::isAlive).count() + ".");
    }

    /** A few calls may fit in what another thread has freed since the heap was filled. */
    private static void runOutInTheQueue() {
      for (int calls : new int[] {QUEUED_CALLS, 4 * QUEUED_CALLS, 16 * QUEUED_CALLS}) {
        RUNNER.run(() -> queueCallsAndFill(calls));
        ballast = null;
      }
    }

    private static void queueCallsAndFill(int calls) {
      for (int i = 0; i < calls; i++) {
        startSleeper();
      }
      fill();
    }

    private static void startSleeper() {
      Thread sleeper =
          new Thread(
              () -> {
                Strand strand = RUNNER.newStrand();
                lastStrand = strand;
                RUNNER.leave(strand, () -> attemptsFill && fill());
              });
      sleeper.setDaemon(true);
      sleeper.setUncaughtExceptionHandler((thread, heard) -> {});
      SLEEPERS.add(sleeper);
      sleeper.start();
      while (sleeper.getState() != Thread.State.WAITING) {
        Thread.onSpinWait();
      }
    }

    /** The JVM's first few errors are made ahead, and each leaves a little room as it dies. */
    private static boolean fill() {
      for (int errors = 0; errors < 8; ) {
        try {
          ballast = new Object[] {ballast, errors == 0 ? new byte[1000] : null};
        } catch (OutOfMemoryError full) {
          errors++;
        }
      }
      return true;
    }
  }
}
