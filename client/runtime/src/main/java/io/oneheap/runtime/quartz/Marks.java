package io.oneheap.runtime.quartz;

import static io.oneheap.runtime.quartz.JobStore.get;
import static java.util.Objects.requireNonNull;

import io.oneheap.Heap;
import io.oneheap.HeapException;
import io.oneheap.HeapUnavailableException;
import io.oneheap.LeaseExpiredException;
import io.oneheap.OutcomeUnknownException;
import io.oneheap.node.object.Handle;
import io.oneheap.protocol.Mode;
import io.oneheap.runtime.collections.CollectionHooks;
import io.oneheap.runtime.jvm.Background;
import io.oneheap.runtime.jvm.WeakIdentityMap;
import io.oneheap.runtime.sharing.Hold;
import io.oneheap.runtime.sharing.Shared;
import java.lang.invoke.MethodHandle;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;

/**
 * A {@code RAMJobStore} marks triggers as acquired and jobs as blocked, and expects those marks to
 * die with their scheduler. For a shared store, this records which node made each, and takes it
 * back once that node has gone or has given it up. Thread-safe. Not for programs.
 */
public final class Marks {
  /** The store's methods that woven code sends through {@link #around}. */
  public static final Set<String> METHODS =
      Set.of(
          "acquireNextTriggers",
          "releaseAcquiredTrigger",
          "triggersFired",
          "triggeredJobComplete",
          "shutdown");

  /** A node that has lost its lease gets this many looks to come back. */
  private static final int LOOKS = 3;

  /** Stands in the record once the marks that were made before it began have been taken back. */
  private static final String BEGUN = "begun";

  private static final Map<Handle, Marks> BY_STORE = new ConcurrentHashMap<>();

  /** The firings that have blocked their jobs. Each has a {@code JobDetail} of its own. */
  private static final WeakIdentityMap<Boolean> BLOCKERS = new WeakIdentityMap<>(gone -> {});

  private final JobStore store;
  private final Handle lock;

  /** The {@link Presence} behind each marked trigger's or job's key. The store's lock guards it. */
  private final Map<Object, String> owners;

  /** The keys that this node's scheduler is still to come back for. */
  private final Set<Object> pending = ConcurrentHashMap.newKeySet();

  /** This node's latest blocking firing of each job, until its completion is saved. */
  private final Map<Object, Object> latestBlockers = new ConcurrentHashMap<>();

  private record Completion(MethodHandle original, List<Object> arguments) {}

  /** The completions that an outage has failed. Quartz does not repeat them. */
  private final Queue<Completion> unsaved = new ConcurrentLinkedQueue<>();

  private volatile boolean stopped;

  private Marks(JobStore store, Handle handle) {
    this.store = store;
    lock = requireNonNull(Shared.handleOf(store.lock()));
    owners =
        Heap.connect().root("quartz/marks " + handle.id(), () -> CollectionHooks.newHashMap(0));
  }

  /** Runs one of the {@link #METHODS}. */
  public static @Nullable Object around(
      String method, MethodHandle original, Object store, Object[] arguments) throws Throwable {
    Handle handle = Shared.handleOf(store);
    if (handle == null) {
      return original.bindTo(store).invokeWithArguments(arguments);
    }
    Marks marks = BY_STORE.get(handle);
    if (marks == null) {
      Presence.await();
      Marks made = new Marks(new JobStore(original.type().parameterType(0), store), handle);
      marks = BY_STORE.putIfAbsent(handle, made);
      if (marks == null) {
        marks = made;
        Background.start(() -> made.watch(handle)).setName("oneheap-quartz-marks");
      }
    }
    if (method.equals("triggeredJobComplete")) {
      marks.complete(new Completion(original.bindTo(store), Arrays.asList(arguments)));
      return null;
    }
    return marks.call(method, original.bindTo(store), arguments);
  }

  /** If an earlier try was saved after all, this one finds its block gone, and spares the job. */
  private void complete(Completion completion) throws Throwable {
    Object job = completion.arguments.get(1);
    boolean isOver = true;
    try {
      call("triggeredJobComplete", completion.original, completion.arguments.toArray());
    } catch (HeapUnavailableException | LeaseExpiredException | OutcomeUnknownException outage) {
      isOver = false;
      unsaved.add(completion);
      throw outage;
    } finally {
      if (isOver) {
        latestBlockers.computeIfPresent(
            get(job, "getKey"), (key, latest) -> latest == job ? null : latest);
      }
    }
  }

  private void repeatCompletions() {
    for (int left = unsaved.size(); left > 0; left--) {
      try {
        complete(unsaved.remove());
      } catch (Throwable e) {
        System.getLogger(Marks.class.getName())
            .log(System.Logger.Level.WARNING, "Could not save the end of a Quartz job: " + e);
      }
    }
  }

  private @Nullable Object call(String method, MethodHandle original, Object[] arguments)
      throws Throwable {
    List<Object> ending = endedBy(method, arguments);
    List<Object> made = new ArrayList<>();
    try (Hold hold = new Hold(lock, Mode.WRITE)) {
      hold.written(true);
      begin();
      ending = endedBy(method, arguments); // The job may have fired again meanwhile.
      ending.forEach(pending::remove);
      List<Object> own = ending.stream().filter(key -> owners.remove(key, Presence.NAME)).toList();
      if (method.equals("triggersFired")) {
        arguments[0] = thatMayFire((List<?>) arguments[0], own);
      } else if (method.equals("releaseAcquiredTrigger") && owners.containsKey(ending.get(0))) {
        return null; // Another scheduler has it by now.
      } else if (method.equals("triggeredJobComplete")
          && own.isEmpty()
          && BLOCKERS.get(arguments[1]) != null) {
        // Its block was taken back, so the job's data and any new block are a later firing's.
        arguments[1] = store.unknownJob();
      } else if (method.equals("shutdown")) {
        own.forEach(store::free);
      }
      Object result = original.invokeWithArguments(arguments);
      made.addAll(madeBy(method, result));
      made.forEach(key -> owners.put(key, Presence.NAME));
      pending.addAll(made);
      return result;
    } catch (Throwable e) {
      // Quartz does not repeat the call, so these are left for watch.
      ending.forEach(pending::remove);
      made.forEach(pending::remove);
      made.forEach(latestBlockers::remove);
      throw e;
    }
  }

  /** An earlier release recorded no marks, and none of its nodes still runs. */
  private void begin() {
    if (owners.putIfAbsent(BEGUN, BEGUN) == null) {
      List.copyOf(store.blockedJobs()).forEach(store::free);
      List.copyOf(store.triggerKeys()).forEach(store::free);
    }
  }

  private List<Object> endedBy(String method, Object[] arguments) {
    return switch (method) {
      case "releaseAcquiredTrigger" -> List.of(get(arguments[0], "getKey"));
      case "triggersFired" -> keysOf((List<?>) arguments[0]);
      case "triggeredJobComplete" -> {
        Object key = get(arguments[1], "getKey");
        yield latestBlockers.get(key) == arguments[1] ? List.of(key) : List.of();
      }
      case "shutdown" -> {
        stopped = true;
        yield pending.stream().filter(JobStore::isTriggers).toList(); // Its jobs may run on.
      }
      default -> {
        stopped = false;
        yield List.of();
      }
    };
  }

  private List<Object> madeBy(String method, @Nullable Object result) {
    if (!(result instanceof List<?> all)) {
      return List.of();
    } else if (method.equals("acquireNextTriggers")) {
      return keysOf(all);
    }
    List<Object> blocked = new ArrayList<>();
    for (Object fired : all) {
      Object job = get(get(fired, "getTriggerFiredBundle"), "getJobDetail");
      Object key = get(job, "getKey");
      if (store.blockedJobs().contains(key)) {
        blocked.add(key);
        BLOCKERS.put(job, true);
        latestBlockers.put(key, job);
      }
    }
    return blocked;
  }

  private static List<Object> keysOf(List<?> triggersOrJobs) {
    return triggersOrJobs.stream().map(each -> get(each, "getKey")).toList();
  }

  /** Leaves out those that were taken back, and those whose job another scheduler has started. */
  private List<Object> thatMayFire(List<?> triggers, List<Object> own) {
    List<Object> allowed = new ArrayList<>();
    for (Object trigger : triggers) {
      Object key = get(trigger, "getKey");
      if (own.contains(key) && store.blockedJobs().contains(get(trigger, "getJobKey"))) {
        store.block(key);
      } else if (own.contains(key)) {
        allowed.add(trigger);
      }
    }
    return allowed;
  }

  /** Runs until this node's scheduler has stopped and left no mark. */
  private void watch(Handle handle) {
    Map<String, Integer> absences = new HashMap<>();
    boolean done = false;
    while (!done) {
      Presence.pause();
      try {
        done = !takeBack(absences) && stopped && unsaved.isEmpty();
        repeatCompletions();
        store.wakeSchedulerIfDue();
      } catch (HeapException outage) {
        absences.clear();
      }
    }
    BY_STORE.remove(handle);
  }

  /** Returns whether this node had any mark. */
  private boolean takeBack(Map<String, Integer> absences) {
    Map<Object, String> seen = new HashMap<>(owners);
    seen.remove(BEGUN);
    absences.keySet().retainAll(seen.values());
    for (String owner : Set.copyOf(seen.values())) {
      boolean shown = owner.equals(Presence.NAME) || Presence.isShown(owner);
      absences.put(owner, shown ? 0 : absences.getOrDefault(owner, 0) + 1);
    }
    seen.forEach(
        (key, owner) -> {
          if (isGivenUp(key, owner) || absences.getOrDefault(owner, 0) >= LOOKS) {
            takeBack(key, owner);
          }
        });
    return seen.containsValue(Presence.NAME);
  }

  private boolean isGivenUp(Object key, String owner) {
    return owner.equals(Presence.NAME)
        && !pending.contains(key)
        && !latestBlockers.containsKey(key);
  }

  private void takeBack(Object key, String owner) {
    try (Hold hold = new Hold(lock, Mode.WRITE)) {
      if ((!owner.equals(Presence.NAME) || isGivenUp(key, owner)) && owners.remove(key, owner)) {
        hold.written(true);
        store.free(key);
      }
    }
  }
}
