package io.oneheap.systemtests.monitoring;

import static io.oneheap.systemtests.monitoring.Operator.list;
import static io.oneheap.systemtests.monitoring.Operator.text;
import static java.util.concurrent.TimeUnit.DAYS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.gson.JsonObject;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.oneheap.cluster.Await;
import io.oneheap.junit.TestNode;
import io.oneheap.micrometer.OneHeapMetrics;
import io.oneheap.systemtests.harness.TestCluster;
import java.util.List;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.DoublePredicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** An executor's backlog, in the command and in a node's metrics. */
class BacklogsIT {
  @RegisterExtension static final TestCluster CLUSTER = new TestCluster();

  private static final int MAILS = 1000;

  /** Each node's own. */
  private static final MeterRegistry METERS = new SimpleMeterRegistry();

  private static OneHeapMetrics metrics;

  private final Operator operator = new Operator(CLUSTER.servers());

  /** It is stuck, as behind a database that is down, until its node is told to go on. */
  record Mail(int number) implements Runnable {
    @Override
    public void run() {
      Depot.GO_ON.acquireUninterruptibly();
      if (number % 100 == 0) {
        throw new IllegalStateException(Depot.HOSTILE);
      }
    }
  }

  @Test
  void aBacklogShowsUntilItIsWorkedOff_andThenItsFailuresDo() {
    TestNode first = measuredNode();
    first.run(
        heap -> {
          ScheduledExecutorService outbox = heap.executor("outbox");
          heap.atomically(
              List.of(heap.lock("sale")),
              () -> {
                for (int i = 0; i < MAILS; i++) {
                  outbox.execute(new Mail(i));
                }
                outbox.schedule(new Mail(1), 0, SECONDS).cancel(false);
                outbox.schedule(new Mail(1), 1, DAYS);
              });
        });
    awaitMeter(first, "due", "true", due -> due > 0);
    awaitMeter(first, "due", "false", due -> due > 0); // A node that is stuck gives pages back.
    awaitMeter(first, "oldest", "false", seconds -> seconds >= 2 && seconds < 600);
    first.process().kill();
    var active = CLUSTER.servers().active(0);
    active.kill();
    active.start();
    CLUSTER.servers().awaitServing();

    JsonObject backlog = operator.json("tasks", "outbox");
    assertThat(text(backlog, "due") + " " + text(backlog, "later")).isEqualTo(MAILS + " 1");
    assertThat(text(list(backlog, "classes").get(0), "type")).isEqualTo(Mail.class.getName());
    assertThat(operator.run("tasks", "outbox").out()).contains("1,000 due", "{number=");

    TestNode second = measuredNode();
    second.run(
        heap -> {
          Depot.GO_ON.release(2 * MAILS);
          heap.executor("outbox");
        });
    String done = "0 due, up to 1 for later, 10 failed";
    assertThat(operator.await(seen -> seen.out().startsWith(done), "tasks", "outbox").out())
        .contains("Mail threw java.lang.IllegalStateException: \\u001b[2J")
        .doesNotContain("\u001b");
    awaitMeter(second, "due", "true", due -> due == 0);
    awaitMeter(second, "due", "false", due -> due == 0);
    assertThat(
            second.<Double>call(
                heap -> METERS.get("oneheap.tasks.failed").functionCounter().count()))
        .isEqualTo(10);
    assertThat(operator.run("tasks").out()).isEqualTo("outbox\n");
    assertThat(operator.run("tasks", "inbox").err()).contains("No executor is named");
  }

  private static TestNode measuredNode() {
    TestNode node = CLUSTER.node();
    node.run(
        heap -> {
          metrics = new OneHeapMetrics(heap);
          metrics.bindTo(METERS);
        });
    return node;
  }

  private static void awaitMeter(
      TestNode node, String name, String claimed, DoublePredicate wanted) {
    String[] tags = {"executor", "outbox", "claimed", claimed};
    assertThat(
            Await.within(
                Operator.PATIENCE,
                () ->
                    wanted.test(
                        node.call(
                            heap ->
                                METERS.get("oneheap.tasks." + name).tags(tags).gauge().value()))))
        .as("%s, claimed %s", name, claimed)
        .isTrue();
  }
}
