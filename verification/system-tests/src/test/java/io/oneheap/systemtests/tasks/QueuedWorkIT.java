package io.oneheap.systemtests.tasks;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.util.concurrent.Uninterruptibles;
import io.oneheap.junit.TestNode;
import io.oneheap.systemtests.harness.Stranger;
import io.oneheap.systemtests.harness.TestCluster;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.DelayQueue;
import java.util.concurrent.Delayed;
import java.util.concurrent.FutureTask;
import java.util.concurrent.LinkedBlockingDeque;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.LinkedTransferQueue;
import java.util.concurrent.PriorityBlockingQueue;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A worker that is already running gets its work from an unshared queue. */
@Tag("newer-java") // The agent weaves each JDK's own queues.
class QueuedWorkIT {
  @RegisterExtension static final TestCluster cluster = new TestCluster();
  private static TestNode node;

  static final class Show {
    final Object report = new Object();
    int sold;
    int reported;
  }

  /** An item that says what to do, but is no {@link Runnable}. */
  static class Job implements Delayed {
    final Runnable work;

    Job(Runnable work) {
      this.work = work;
    }

    @Override
    public long getDelay(TimeUnit unit) {
      return 0;
    }

    @Override
    public int compareTo(Delayed other) {
      return 0;
    }
  }

  static final class RunnableJob extends Job implements Runnable {
    RunnableJob(Runnable work) {
      super(work);
    }

    @Override
    public void run() {
      work.run();
    }
  }

  interface Put {
    void put(Job job) throws InterruptedException;
  }

  record Ends(Put put, Callable<Job> take) {
    static Ends of(BlockingQueue<Job> queue) {
      return new Ends(queue::put, queue::take);
    }

    void startWorker(int jobs) {
      Stranger.start(
          work -> new Thread(work).start(),
          () -> {
            for (int i = 0; i < jobs; i++) {
              take.call().work.run();
            }
            return true;
          });
    }

    <T> CompletableFuture<T> send(Callable<T> task) throws InterruptedException {
      return send(task, RunnableJob::new);
    }

    <T> CompletableFuture<T> send(Callable<T> task, Function<Runnable, Job> wrap)
        throws InterruptedException {
      List<Runnable> made = new ArrayList<>();
      CompletableFuture<T> result = Stranger.start(made::add, task);
      put.put(wrap.apply(made.get(0)));
      return result;
    }
  }

  @Test
  void aJobThatALibraryPassesOnSeesTheBlocksWrites() {
    node.run(
        heap -> {
          Show show = heap.root("passed on", Show::new);
          BlockingQueue<Job> queue = new SynchronousQueue<>();
          Ends ends = new Ends(job -> Uninterruptibles.putUninterruptibly(queue, job), queue::take);
          ends.startWorker(1);
          synchronized (show) {
            show.sold = 7;
            assertThat(ends.send(() -> show.sold).join()).isEqualTo(7);
          }
        });
  }

  static final class Mailbox {
    private final Queue<Job> jobs = new ArrayDeque<>();

    synchronized void put(Job job) {
      jobs.add(job);
      notifyAll();
    }

    synchronized Job take() throws InterruptedException {
      while (jobs.isEmpty()) {
        wait();
      }
      return jobs.remove();
    }
  }

  @SuppressWarnings("ImmutableEnumChecker")
  enum Line {
    LINKED(() -> Ends.of(new LinkedBlockingQueue<>())),
    ARRAY(() -> Ends.of(new ArrayBlockingQueue<>(1))),
    PRIORITY(() -> Ends.of(new PriorityBlockingQueue<>())),
    SYNCHRONOUS(() -> Ends.of(new SynchronousQueue<>())),
    TRANSFER(() -> Ends.of(new LinkedTransferQueue<>())),
    DELAY(() -> Ends.of(new DelayQueue<>())),
    DEQUE(Line::fromTheBack),
    POLLED(Line::polled),
    IN_BULK(() -> inBulk(new LinkedBlockingQueue<>())),
    DELAY_IN_BULK(() -> inBulk(new DelayQueue<>())),
    MONITOR(Line::mailbox);

    final Supplier<Ends> ends;

    Line(Supplier<Ends> ends) {
      this.ends = ends;
    }

    private static Ends fromTheBack() {
      LinkedBlockingDeque<Job> deque = new LinkedBlockingDeque<>();
      return new Ends(deque::push, deque::takeLast);
    }

    private static Ends polled() {
      Queue<Job> queue = new ConcurrentLinkedQueue<>();
      return new Ends(
          queue::add,
          () -> {
            while (queue.isEmpty()) {
              Thread.sleep(1);
            }
            return requireNonNull(queue.poll());
          });
    }

    private static Ends inBulk(BlockingQueue<Job> queue) {
      return new Ends(
          job -> queue.addAll(List.of(job)),
          () -> {
            List<Job> jobs = new ArrayList<>();
            while (queue.drainTo(jobs) == 0) {
              Thread.sleep(1);
            }
            return jobs.get(0);
          });
    }

    private static Ends mailbox() {
      Mailbox mailbox = new Mailbox();
      return new Ends(mailbox::put, mailbox::take);
    }
  }

  @BeforeAll
  static void startNode() {
    node = cluster.node();
    node.run(heap -> Stranger.hire());
  }

  @ParameterizedTest
  @EnumSource(names = "MONITOR", mode = EnumSource.Mode.EXCLUDE)
  void aWorkerReadsTheWritesOfTheThreadThatQueuedItsItem(Line line) {
    node.run(
        heap -> {
          Show show = heap.root("read " + line, Show::new);
          Ends ends = line.ends.get();
          ends.startWorker(3);
          for (int round = 1; round <= 3; round++) {
            synchronized (show) {
              show.sold = round;
              assertThat(ends.send(() -> show.sold).get()).isEqualTo(round);
              assertThat(Stranger.start(() -> heap.snapshot(() -> show.sold)).get())
                  .isEqualTo(round - 1);
              if (round == 1) { // It waits for a second.
                assertThat(Stranger.start(() -> show.sold).get()).isZero();
              }
            }
          }
        });
  }

  @Test
  void anItemThatIsNoRunnableIsOnlyASignal() {
    node.run(
        heap ->
            ToldReader.assertEachReaderThrows(
                List.of(Line.values()),
                line -> () -> askWorker(heap.root("plain " + line, Show::new), line, Job::new)));
  }

  @Test
  void aFutureTaskIsATaskWhateverCarriesIt() {
    node.run(
        heap -> {
          Function<Runnable, Job> wrap = work -> new Job(new FutureTask<>(work, true));
          assertThat(askWorker(heap.root("carried", Show::new), Line.MONITOR, wrap)).isOne();
        });
  }

  private static int askWorker(Show show, Line line, Function<Runnable, Job> wrap)
      throws Exception {
    Ends ends = line.ends.get();
    ends.startWorker(1);
    synchronized (show) {
      show.sold = 1;
      return ends.send(() -> show.sold, wrap).get();
    }
  }

  @Test
  void aRunnableThatIsPutBackInItsPoolIsNoTask() {
    node.run(
        heap -> {
          Show show = heap.root("pooled", Show::new);
          Queue<Runnable> pool = new ConcurrentLinkedQueue<>(List.of(new RunnableJob(() -> {})));
          Runnable borrowed = pool.remove();
          ToldReader reader =
              new ToldReader(
                  new Orderings.Signal(() -> {}, () -> pool.poll() != null),
                  () -> List.of(show.sold, show.reported));
          synchronized (show) {
            show.sold = 1;
            pool.add(borrowed);
            reader.awaitItsRead();
            show.reported = 1;
          }
          assertThat(reader.result.get()).isEqualTo(List.of(1, 1));
        });
  }

  @Test
  void butOneThatAnotherWorkerOfThatQueueHasMadeIs() {
    node.run(
        heap -> {
          Show show = heap.root("follow-up", Show::new);
          Ends ends = Line.LINKED.ends.get();
          ends.put.put(new RunnableJob(() -> {}));
          ends.take.call();
          ends.startWorker(1);
          synchronized (show) {
            show.sold = 1;
            assertThat(ends.send(() -> show.sold).get()).isOne();
          }
        });
  }

  @Test
  void anAnswerDoesNotPutOneBlockBehindAnotherThatUsesTheSameWorker() {
    node.run(
        heap -> {
          Show first = heap.root("asks first", Show::new);
          Show second = heap.root("asks second", Show::new);
          Ends ends = Line.LINKED.ends.get();
          ends.startWorker(2);
          Callable<Integer> other =
              () -> {
                synchronized (second) {
                  second.sold = 2;
                  second.reported = ends.send(() -> second.sold).get();
                }
                return second.reported;
              };
          synchronized (first) {
            first.sold = 1;
            assertThat(ends.send(() -> first.sold).get()).isOne();
            assertThat(Stranger.start(other).get()).isEqualTo(2);
          }
        });
  }

  @Test
  void aWorkerMayTakeTheLockUnderWhichItsItemWasQueued() {
    node.run(
        heap -> {
          Show show = heap.root("later", Show::new);
          Ends ends = Line.LINKED.ends.get();
          ends.startWorker(1);
          CompletableFuture<Integer> sold;
          synchronized (show) {
            show.sold = 1;
            sold =
                ends.send(
                    () -> {
                      synchronized (show) {
                        return ++show.sold;
                      }
                    });
          }
          assertThat(sold.get()).isEqualTo(2);
        });
  }

  @Test
  void draftsThatWereDroppedDoNotFailTheWorkersNextItem() {
    node.run(
        heap -> {
          Show show = heap.root("dropped", Show::new);
          Ends ends = Line.LINKED.ends.get();
          ends.startWorker(2);
          Runnable failing =
              () -> {
                show.sold = 1;
                int seen =
                    Stranger.start(Runnable::run, () -> ends.send(() -> show.sold).get()).join();
                throw new IllegalStateException("saw " + seen);
              };
          assertThatThrownBy(() -> heap.atomically(List.of(show), failing)).hasMessage("saw 1");
          Callable<Integer> report =
              () -> {
                synchronized (show.report) {
                  show.reported = show.sold + 10;
                }
                return show.reported;
              };
          assertThat(ends.send(report).get()).isEqualTo(10);
        });
  }
}
