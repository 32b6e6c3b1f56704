package io.oneheap.runtime.executor;

import static java.util.Objects.requireNonNull;

import io.oneheap.BacklogHooks.Backlog;
import io.oneheap.Heap;
import io.oneheap.protocol.Mode;
import io.oneheap.runtime.jvm.Apart;
import io.oneheap.runtime.sharing.Hold;
import io.oneheap.runtime.sharing.Shared;
import io.oneheap.runtime.shipping.Counterparts;
import io.oneheap.runtime.stored.Agenda;
import io.oneheap.runtime.stored.FailedTasks;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.Consumer;

/** The executors that this node has asked for. Thread-safe. Not for programs. */
public final class SharedExecutors {
  private static final String ROOT_PREFIX = "oneheap/executor/";
  private static final String FAILED_PREFIX = "oneheap/failed tasks/";

  // Guarded by this.
  private final Map<String, ExecutorBacklog> backlogs = new HashMap<>();
  private final List<Consumer<Backlog>> listeners = new CopyOnWriteArrayList<>();

  private final Heap heap;
  private final Map<String, SharedExecutor> byName = new ConcurrentHashMap<>();

  public SharedExecutors(Heap heap) {
    this.heap = heap;
    Counterparts.findExecutorsWith(byName::get);
  }

  public ScheduledExecutorService named(String name) {
    if (requireNonNull(name, "An executor needs a name.").isEmpty()) {
      throw new IllegalArgumentException("An executor's name cannot be empty.");
    }
    SharedExecutor known = byName.get(name);
    if (known != null && !known.isShutdown()) {
      return known;
    }
    List<Agenda> agendas = Apart.call(() -> agendasOf(name));
    ExecutorBacklog backlog = Apart.call(() -> backlogOf(name));
    return byName.compute(
        name,
        (same, other) ->
            other != null && !other.isShutdown()
                ? other
                : SharedExecutor.start(backlog, agendas, () -> agendasOf(name)));
  }

  private synchronized ExecutorBacklog backlogOf(String name) {
    ExecutorBacklog known = backlogs.get(name);
    if (known != null) {
      return known;
    }
    ExecutorBacklog added =
        new ExecutorBacklog(name, () -> heap.root(FAILED_PREFIX + name, FailedTasks::new));
    backlogs.put(name, added);
    listeners.forEach(listener -> listener.accept(added));
    return added;
  }

  /** See {@link io.oneheap.BacklogHooks#listenToExecutors}. */
  public synchronized Runnable listen(Consumer<Backlog> listener) {
    listeners.add(listener);
    backlogs.values().forEach(listener);
    return () -> listeners.remove(listener);
  }

  /** Returns one agenda on each stripe, and then any from when the heap had more stripes. */
  @SuppressWarnings("try")
  private List<Agenda> agendasOf(String name) {
    List<Agenda> agendas = heap.root(ROOT_PREFIX + name, Agenda::newList);
    try (Hold hold = new Hold(requireNonNull(Shared.handleOf(agendas)), Mode.WRITE)) {
      for (int stripe = agendas.size(); stripe < Shared.node().stripes(); stripe++) {
        Agenda agenda = new Agenda();
        Shared.encode(agenda, stripe, "an agenda"); // Partition k goes to stripe k first.
        agendas.add(agenda);
      }
      return List.copyOf(agendas);
    }
  }
}
