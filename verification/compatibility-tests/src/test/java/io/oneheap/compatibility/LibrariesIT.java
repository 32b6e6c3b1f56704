package io.oneheap.compatibility;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.quartz.CronScheduleBuilder.cronSchedule;
import static org.quartz.JobBuilder.newJob;
import static org.quartz.SimpleScheduleBuilder.simpleSchedule;
import static org.quartz.TriggerBuilder.newTrigger;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.HashMultimap;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.LinkedListMultimap;
import com.google.common.collect.Multimap;
import com.google.common.collect.TreeMultimap;
import io.oneheap.Heap;
import io.oneheap.cluster.Await;
import io.oneheap.cluster.Jvm;
import io.oneheap.junit.HeapCluster;
import io.oneheap.junit.TestNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.apache.commons.logging.LogFactory;
import org.apache.logging.log4j.LogManager;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.quartz.DisallowConcurrentExecution;
import org.quartz.Job;
import org.quartz.JobDetail;
import org.quartz.JobExecutionContext;
import org.quartz.PersistJobDataAfterExecution;
import org.quartz.Scheduler;
import org.quartz.SchedulerException;
import org.quartz.Trigger;
import org.quartz.impl.DirectSchedulerFactory;
import org.quartz.simpl.RAMJobStore;
import org.quartz.simpl.SimpleThreadPool;
import org.quartz.spi.OperableTrigger;
import org.quartz.spi.SchedulerSignaler;
import org.quartz.spi.TriggerFiredBundle;
import org.quartz.spi.TriggerFiredResult;
import org.slf4j.LoggerFactory;

/** Libraries as Maven Central has them, on two nodes, one of which is killed as it works. */
class LibrariesIT {
  private static final int TRIGGERS = 8;

  @RegisterExtension
  static final HeapCluster CLUSTER =
      new HeapCluster("io.oneheap.compatibility,org.quartz,com.google.common.collect") {
        @Override
        protected Jvm childJvm() {
          return smallJvm().withJavaHome(Path.of(System.getProperty("child.java.home")));
        }
      };

  private static void await(BooleanSupplier condition) {
    assertThat(Await.within(Duration.ofMinutes(2), condition)).isTrue();
  }

  /** Notes each firing outside the heap, in its node's file. */
  public static final class Note implements Job {
    private static volatile Path file;

    @Override
    public void execute(JobExecutionContext context) {
      String firing =
          context.getTrigger().getKey().getName() + "@" + context.getScheduledFireTime().getTime();
      try {
        Files.writeString(file, firing + "\n", StandardOpenOption.APPEND);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  private static Scheduler startScheduler(Heap heap, String root, String file)
      throws SchedulerException {
    Note.file = Path.of(file);
    RAMJobStore store = heap.root(root, RAMJobStore::new);
    DirectSchedulerFactory factory = DirectSchedulerFactory.getInstance();
    SimpleThreadPool threads = new SimpleThreadPool(2, Thread.NORM_PRIORITY);
    factory.createScheduler("jobs", file, threads, store, null, 0, 1000, -1);
    Scheduler scheduler = factory.getScheduler("jobs");
    scheduler.start();
    return scheduler;
  }

  private static List<String> firingsIn(Path file) {
    try {
      return Files.readAllLines(file);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static long triggersIn(List<String> firings, String prefix) {
    return firings.stream()
        .filter(firing -> firing.startsWith(prefix))
        .map(firing -> firing.substring(0, firing.indexOf('@')))
        .distinct()
        .count();
  }

  @Test
  void quartzFiresNoTriggerTwice(@TempDir Path directory) throws IOException {
    List<TestNode> nodes = CLUSTER.nodes(2);
    Path first = Files.createFile(directory.resolve("first"));
    Path second = Files.createFile(directory.resolve("second"));
    String firstName = first.toString();
    String secondName = second.toString();
    nodes
        .get(0)
        .run(
            heap -> {
              Scheduler scheduler = startScheduler(heap, "jobs", firstName);
              for (int i = 0; i < TRIGGERS; i++) {
                scheduler.scheduleJob(
                    newJob(Note.class).usingJobData("number", i).build(),
                    newTrigger()
                        .withIdentity("simple" + i)
                        .withSchedule(
                            simpleSchedule().withIntervalInMilliseconds(300).repeatForever())
                        .build());
              }
              for (int i = 0; i < 2; i++) {
                scheduler.scheduleJob(
                    newJob(Note.class).build(),
                    newTrigger()
                        .withIdentity("cron" + i)
                        .withSchedule(cronSchedule("* * * * * ?"))
                        .build());
              }
            });
    nodes.get(1).run(heap -> startScheduler(heap, "jobs", secondName));
    await(() -> firingsIn(second).size() >= 2 * TRIGGERS);
    int whileAlone = firingsIn(first).size();
    await(() -> firingsIn(first).size() >= whileAlone + 2 * TRIGGERS);

    nodes.get(0).process().kill();
    int before = firingsIn(second).size();
    await(
        () -> {
          List<String> all = firingsIn(second);
          List<String> since = all.subList(before, all.size());
          return since.size() >= 4 * TRIGGERS && triggersIn(since, "") == TRIGGERS + 2;
        });
    nodes.get(1).process().kill();

    List<String> firings = new ArrayList<>(firingsIn(first));
    firings.addAll(firingsIn(second));
    assertThat(firings).doesNotHaveDuplicates();
  }

  /** Notes its firing, and on a node that says so never ends. */
  @DisallowConcurrentExecution
  public static final class Alone implements Job {
    private static volatile boolean hangs;

    @Override
    public void execute(JobExecutionContext context) {
      new Note().execute(context);
      while (hangs) {
        LockSupport.parkNanos(1_000_000);
      }
    }
  }

  @Test
  void aQuartzJobStaysBlockedWhileItsNodeLives_andNoLonger(@TempDir Path directory)
      throws IOException {
    List<TestNode> nodes = CLUSTER.nodes(2);
    Path first = Files.createFile(directory.resolve("first"));
    Path second = Files.createFile(directory.resolve("second"));
    String firstName = first.toString();
    String secondName = second.toString();
    nodes
        .get(0)
        .run(
            heap -> {
              Alone.hangs = true;
              startScheduler(heap, "blocked jobs", firstName)
                  .scheduleJob(newJob(Alone.class).build(), everySecond("alone"));
            });
    await(() -> firingsIn(first).size() == 1);
    // A scheduler that has a trigger mostly gets it again, so this one must leave the clock alone.
    nodes.get(0).run(heap -> DirectSchedulerFactory.getInstance().getScheduler("jobs").standby());
    nodes
        .get(1)
        .run(
            heap ->
                startScheduler(heap, "blocked jobs", secondName)
                    .scheduleJob(newJob(Note.class).build(), everySecond("clock")));
    await(() -> firingsIn(second).size() >= 6);
    assertThat(firingsIn(second)).allMatch(firing -> firing.startsWith("clock"));

    nodes.get(0).process().kill();
    await(() -> triggersIn(firingsIn(second), "alone") == 1);
    nodes.get(1).process().kill();
  }

  /** In an atomic body that throws, the shutdown's changes to the store are dropped. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aTriggerThatAQuartzSchedulerHadAcquiredFiresAfterItsShutdown(
      boolean isUndone, @TempDir Path directory) throws IOException {
    List<TestNode> nodes = CLUSTER.nodes(2);
    Path file = Files.createFile(directory.resolve("second"));
    String name = file.toString();
    nodes
        .get(0)
        .run(
            heap -> {
              RAMJobStore store = heap.root("acquired jobs " + isUndone, RAMJobStore::new);
              JobDetail job = newJob(Note.class).build();
              OperableTrigger trigger = (OperableTrigger) everySecond("held");
              trigger.setJobKey(job.getKey());
              trigger.computeFirstFireTime(null);
              trigger.setMisfireInstruction(Trigger.MISFIRE_INSTRUCTION_IGNORE_MISFIRE_POLICY);
              store.storeJobAndTrigger(job, trigger);
              assertThat(store.acquireNextTriggers(Long.MAX_VALUE, 1, 0)).hasSize(1);
              Runnable failing =
                  () -> {
                    store.shutdown();
                    throw new IllegalStateException("undone");
                  };
              if (isUndone) {
                assertThatThrownBy(() -> heap.atomically(List.of(store), failing))
                    .hasMessage("undone");
              } else {
                store.shutdown();
              }
            });
    nodes.get(1).run(heap -> startScheduler(heap, "acquired jobs " + isUndone, name));
    await(() -> !firingsIn(file).isEmpty());
    nodes.get(1).process().kill();
  }

  /** Keeps a number in its data. */
  @DisallowConcurrentExecution
  @PersistJobDataAfterExecution
  public static final class Billing implements Job {
    private static final AtomicInteger SIGNALS = new AtomicInteger();
    private static final Queue<TriggerFiredBundle> FIRINGS = new ConcurrentLinkedQueue<>();

    @Override
    public void execute(JobExecutionContext context) {}

    static RAMJobStore store(Heap heap, String name) {
      RAMJobStore store = heap.root(name, RAMJobStore::new);
      Class<?>[] type = {SchedulerSignaler.class};
      store.initialize(
          null,
          (SchedulerSignaler)
              Proxy.newProxyInstance(
                  type[0].getClassLoader(), type, (self, call, with) -> SIGNALS.incrementAndGet()));
      return store;
    }

    static void addTo(RAMJobStore store) throws SchedulerException {
      JobDetail job = newJob(Billing.class).build();
      OperableTrigger trigger = (OperableTrigger) everySecond("billing");
      trigger.setJobKey(job.getKey());
      trigger.computeFirstFireTime(null);
      trigger.setMisfireInstruction(Trigger.MISFIRE_INSTRUCTION_IGNORE_MISFIRE_POLICY);
      store.storeJobAndTrigger(job, trigger);
    }

    static boolean fire(RAMJobStore store) {
      return FIRINGS.addAll(
          store.triggersFired(store.acquireNextTriggers(Long.MAX_VALUE, 1, 0)).stream()
              .map(TriggerFiredResult::getTriggerFiredBundle)
              .toList());
    }

    /** Ends this node's oldest firing with a number, and returns the number that is then stored. */
    static int complete(RAMJobStore store, int number) {
      TriggerFiredBundle firing = FIRINGS.remove();
      JobDetail job = firing.getJobDetail();
      job.getJobDataMap().put("number", number);
      store.triggeredJobComplete(
          firing.getTrigger(), job, Trigger.CompletedExecutionInstruction.NOOP);
      return store.retrieveJob(job.getKey()).getJobDataMap().getInt("number");
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aQuartzFiringThatWasTakenBackNeitherUnblocksItsJobNorSavesItsData(int nextNode) {
    List<TestNode> nodes = CLUSTER.nodes(2);
    TestNode paused = nodes.get(0);
    String name = "billing " + nextNode;
    paused.run(
        heap -> {
          Billing.addTo(Billing.store(heap, name));
          assertThat(Billing.fire(Billing.store(heap, name))).isTrue();
        });
    paused.process().freeze();
    nodes
        .get(1)
        .run(
            heap -> {
              await(() -> Billing.fire(Billing.store(heap, name)));
              assertThat(Billing.complete(Billing.store(heap, name), 2)).isEqualTo(2);
            });
    paused.process().thaw();
    nodes.get(nextNode).run(heap -> await(() -> Billing.fire(Billing.store(heap, name))));
    paused.run(
        heap -> {
          assertThat(Billing.complete(Billing.store(heap, name), 1)).isEqualTo(2);
          assertThat(Billing.fire(Billing.store(heap, name))).isFalse();
        });
    nodes
        .get(nextNode)
        .run(heap -> assertThat(Billing.complete(Billing.store(heap, name), 3)).isEqualTo(3));
    nodes.forEach(node -> node.process().kill());
  }

  @Test
  void anIdleQuartzSchedulerIsWokenForATriggerThatAnotherHasLeft() {
    List<TestNode> nodes = CLUSTER.nodes(2);
    TestNode leaving = nodes.get(0);
    TestNode idle = nodes.get(1);
    leaving.run(
        heap -> {
          RAMJobStore store = Billing.store(heap, "left");
          Billing.addTo(store);
          assertThat(store.acquireNextTriggers(Long.MAX_VALUE, 1, 0)).hasSize(1);
        });
    idle.run(heap -> assertThat(Billing.fire(Billing.store(heap, "left"))).isFalse());
    leaving.run(heap -> Billing.store(heap, "left").shutdown());
    idle.run(heap -> await(() -> Billing.SIGNALS.get() > 0));
    nodes.forEach(node -> node.process().kill());
  }

  private static Trigger everySecond(String name) {
    return newTrigger()
        .withIdentity(name)
        .withSchedule(simpleSchedule().withIntervalInSeconds(1).repeatForever())
        .build();
  }

  /** Guava's collections, which all hold the numbers below {@link #count}. */
  static final class Numbers {
    final List<Multimap<Integer, Integer>> byDigit =
        List.of(
            ArrayListMultimap.create(),
            LinkedListMultimap.create(),
            HashMultimap.create(),
            LinkedHashMultimap.create(),
            TreeMultimap.create());
    List<Integer> list = ImmutableList.of();
    Set<Integer> set = ImmutableSet.of();
    Map<String, Integer> byText = ImmutableMap.of();
    int count;

    synchronized int add() {
      int next = count++;
      byDigit.forEach(each -> each.put(next % 10, next));
      list = ImmutableList.<Integer>builder().addAll(list).add(next).build();
      set = ImmutableSet.copyOf(list);
      byText = ImmutableMap.<String, Integer>builder().putAll(byText).put("" + next, next).build();
      return count;
    }

    synchronized void assertAsInOneJvm() {
      Numbers plain = new Numbers();
      while (plain.count < count) {
        plain.add();
      }
      assertThat(List.of(byDigit, list, set, byText))
          .isEqualTo(List.of(plain.byDigit, plain.list, plain.set, plain.byText));
      for (int number = 0; number < count; number++) {
        assertThat(set.contains(number)).isTrue();
        assertThat(byText.get("" + number)).isEqualTo(number);
      }
    }
  }

  private static Numbers numbers(Heap heap) {
    return heap.root("numbers", Numbers::new);
  }

  @Test
  void guavasCollectionsStayWhole() {
    TestNode victim = CLUSTER.node();
    TestNode survivor = CLUSTER.node();
    victim.run(heap -> numbers(heap).add());
    survivor.run(heap -> numbers(heap).add());
    victim.start(
        heap -> {
          while (true) {
            numbers(heap).add();
            Thread.sleep(5);
          }
        });
    // Both write until the victim has had many turns.
    survivor.run(
        heap -> {
          for (int own = 2; numbers(heap).add() - own++ < 10; ) {
            Thread.sleep(20);
          }
        });
    victim.process().kill();
    survivor.run(
        heap -> {
          numbers(heap).add();
          numbers(heap).assertAsInOneJvm();
        });
    CLUSTER.node().run(heap -> numbers(heap).assertAsInOneJvm());
  }

  private static List<Object> loggers() {
    return List.of(
        LoggerFactory.getLogger("a"),
        LogManager.getLogger("b"),
        LogFactory.getLog("c"),
        System.getLogger("d"));
  }

  @Test
  void eachNodeGetsItsOwnLoggers() {
    CLUSTER.node().run(heap -> heap.root("loggers", LibrariesIT::loggers));
    CLUSTER
        .node()
        .run(
            heap -> {
              List<Object> found = heap.root("loggers", List::of);
              assertThat(found.subList(0, 2)).isEqualTo(loggers().subList(0, 2));
              assertThat(found.get(2)).hasSameClassAs(loggers().get(2));
              assertThat(((System.Logger) found.get(3)).getName()).isEqualTo("d");
            });
  }
}
