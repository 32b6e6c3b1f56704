package io.oneheap.node.api;

import io.oneheap.node.section.Parents;
import io.oneheap.node.section.Parents.Link;
import io.oneheap.node.section.TaskTable;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletableFuture.AsynchronousCompletionTask;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import org.jspecify.annotations.Nullable;

/**
 * Says which tasks share the fate of an atomic body, and keeps their links to it, since they may
 * run after it has thrown. Thread-safe.
 */
final class BodyFates {
  /** How a task comes to be handed over. */
  enum Way {
    /** It is new work of the thread that hands it over. */
    NEW,

    /** It is a fork of that thread's call. */
    FORK,

    /** It is that thread's own coroutine in another context, as in {@code withContext}. */
    SCOPE,

    /** It got its parents when it was made. A timer or a dispatcher may be passing it along. */
    AGAIN;

    static Way of(Object taker, Object task) {
      boolean isBeingMade = taker == task || taker instanceof CompletableFuture;
      return isStep(task) || (getsParentsWhenMade(task) && !isBeingMade) ? AGAIN : NEW;
    }

    static Way ofCoroutine(Object coroutine) {
      return isA("kotlinx.coroutines.internal.ScopeCoroutine", coroutine) ? SCOPE : NEW;
    }
  }

  /** The links for one run of a task, which may be due to run more than once. */
  private record DueRun(List<Link> bodies, @Nullable DueRun other) {}

  private final TaskTable<DueRun> ofRuns = new TaskTable<>();

  /** From whoever has resumed a coroutine. They go to that coroutine as the step begins. */
  private final TaskTable<List<Link>> ofSteps = new TaskTable<>();

  private final TaskTable<List<Link>> ofCoroutines = new TaskTable<>();

  /** Returns what a task gets of the links that the thread which hands it over has inherited. */
  static List<Link> passedOn(List<Link> inherited, Way way) {
    return way == Way.SCOPE
        ? inherited
        : inherited.stream()
            .filter(link -> way != Way.AGAIN || link.isOpen())
            .map(link -> link.forSubtask(way == Way.FORK))
            .toList();
  }

  /** One run may come here several times: as it is made, as it is submitted and as it is queued. */
  void handedOver(Object taker, Object task, List<Link> links) {
    List<Link> bodies = ofBodies(links);
    if (bodies.isEmpty()) {
      return;
    } else if (isStep(task)) {
      ofSteps.merge(task, bodies, Parents::union);
      return;
    }
    boolean isAnotherRun = taker instanceof Executor && !(task instanceof Future);
    ofRuns.merge(
        task,
        new DueRun(bodies, null),
        (earlier, later) ->
            isAnotherRun
                ? new DueRun(bodies, earlier)
                : new DueRun(Parents.union(earlier.bodies, bodies), earlier.other));
  }

  /**
   * Returns the links for the run that begins. A future keeps its own, since it may be periodic, or
   * begin on one thread only to be submitted to another. So does a thread, for {@link #forget}.
   */
  List<Link> takeForRun(Object task) {
    DueRun run =
        ofRuns.getAndUpdate(
            task,
            due ->
                (getsParentsWhenMade(task) || task instanceof Thread)
                        && due.bodies.stream().anyMatch(Link::matters)
                    ? due
                    : due.other);
    return run == null ? List.of() : run.bodies;
  }

  /** Returns whether an atomic body had started the thread, which may have its link by now. */
  boolean forget(Thread thread) {
    return ofRuns.remove(thread) != null;
  }

  /** Gives a coroutine links that it keeps through all its suspensions. */
  void giveToCoroutine(Object coroutine, List<Link> links) {
    List<Link> bodies = ofBodies(links);
    if (!bodies.isEmpty()) {
      ofCoroutines.merge(coroutine, bodies, Parents::union);
    }
  }

  /** Returns the coroutine's links, as one of its steps begins. */
  List<Link> takeForStep(Object step, Object coroutine) {
    List<Link> ofResumer = ofSteps.remove(step);
    if (ofResumer != null) {
      giveToCoroutine(coroutine, ofResumer);
    }
    List<Link> links = ofCoroutines.get(coroutine);
    return links == null ? List.of() : links;
  }

  void forgetCoroutine(Object coroutine) {
    ofCoroutines.remove(coroutine);
  }

  private static List<Link> ofBodies(List<Link> links) {
    return links.isEmpty() ? links : links.stream().filter(Link::isOfAtomicBody).toList();
  }

  private static boolean getsParentsWhenMade(Object task) {
    return task instanceof FutureTask || task instanceof AsynchronousCompletionTask;
  }

  /** A step is the part of a coroutine from one suspension to the next. */
  private static boolean isStep(Object task) {
    return isA("kotlinx.coroutines.DispatchedTask", task);
  }

  /** Goes by name, since any loader may have the class. */
  private static boolean isA(String className, Object object) {
    for (Class<?> type = object.getClass(); type != null; type = type.getSuperclass()) {
      if (type.getName().equals(className)) {
        return true;
      }
    }
    return false;
  }
}
