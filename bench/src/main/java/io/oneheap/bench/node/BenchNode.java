package io.oneheap.bench.node;

import io.oneheap.Heap;
import io.oneheap.bench.workload.Findings;
import io.oneheap.bench.workload.Ledger;
import io.oneheap.bench.workload.Ledgers;
import io.oneheap.bench.workload.Workload;
import io.oneheap.bench.workload.Workload.Client;
import io.oneheap.cluster.CommandChannel;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntConsumer;
import java.util.stream.Stream;

/** A node that takes an {@link Assignment}, and then each {@link Order} in turn. */
public final class BenchNode {
  /** Loading and auditing mostly wait for round trips, so they use many threads. */
  private static final int ITEM_THREADS = 32;

  private final CommandChannel channel;
  private final Assignment assignment;
  private final Path directory;
  private final Heap heap = Heap.connect();
  private final Workload workload;

  /** They last from the warm-up into the run, with the seats that they hold. */
  private final List<Client> clients = new ArrayList<>();

  private BenchNode(CommandChannel channel, Assignment assignment) {
    this.channel = channel;
    this.assignment = assignment;
    this.directory = Path.of(assignment.directory());
    this.workload = assignment.workload().open(heap, assignment.scale());
  }

  public static void main(String[] args) throws IOException, InterruptedException {
    // A thread that died unnoticed would make a run look better than it was.
    Thread.setDefaultUncaughtExceptionHandler(
        (thread, failure) -> {
          failure.printStackTrace();
          Runtime.getRuntime().halt(1);
        });
    CommandChannel channel = CommandChannel.open();
    BenchNode node = new BenchNode(channel, Messages.read(channel.receive(), Assignment.class));
    while (true) {
      node.obey(Messages.read(channel.receive(), Order.class));
    }
  }

  private void obey(Order order) throws IOException, InterruptedException {
    switch (order.step()) {
      case LOAD -> load();
      case RUN -> run(order);
      case AUDIT -> audit();
    }
  }

  private void load() throws InterruptedException {
    forEachOwnItem(workload::load);
    channel.send("");
  }

  private void run(Order order) throws IOException, InterruptedException {
    if (clients.isEmpty()) {
      int node = assignment.index();
      Ledger ledger = Ledger.open(directory, node, workload.counters());
      SplittableRandom random = new SplittableRandom(assignment.scale().seed() - node);
      for (int thread = 0; thread < assignment.scale().threads(); thread++) {
        clients.add(workload.client(node, ledger, random.split()));
      }
    }
    new Run(heap, order).execute(clients, second -> channel.send(Messages.write(second)));
  }

  private void audit() throws IOException, InterruptedException {
    Ledgers ledgers = new Ledgers(directory, assignment.scale().nodes(), workload.counters());
    Findings findings = new Findings();
    forEachOwnItem(item -> workload.audit(item, ledgers, findings));
    channel.send(Messages.write(findings));
  }

  private void forEachOwnItem(IntConsumer action) throws InterruptedException {
    AtomicInteger next = new AtomicInteger(assignment.index());
    Runnable work =
        () -> {
          int item;
          while ((item = next.getAndAdd(assignment.peers())) < workload.items()) {
            action.accept(item);
          }
        };
    List<Thread> threads = Stream.generate(() -> new Thread(work)).limit(ITEM_THREADS).toList();
    threads.forEach(Thread::start);
    for (Thread thread : threads) {
      thread.join();
    }
  }
}
