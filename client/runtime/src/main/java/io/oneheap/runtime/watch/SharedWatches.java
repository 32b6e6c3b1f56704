package io.oneheap.runtime.watch;

import static java.util.Objects.requireNonNull;

import io.oneheap.node.api.Node;
import io.oneheap.node.engine.cache.Watches.Watcher;
import io.oneheap.node.object.Handle;
import io.oneheap.node.section.Strand;
import io.oneheap.runtime.sharing.Shared;
import io.oneheap.runtime.shipping.Traps;
import io.oneheap.runtime.watch.Turns.Job;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** The objects that this node's program watches. Thread-safe. Not for programs. */
public final class SharedWatches {
  private final Node node;
  private final Turns turns = new Turns();
  private final Map<Handle, Subject> subjects = new HashMap<>();

  /** The watches that have begun in each strand's snapshot. */
  private final Map<Strand, List<Watch>> owed = new ConcurrentHashMap<>();

  private boolean hasStarted;

  public SharedWatches(Node node) {
    this.node = node;
  }

  /** See {@link io.oneheap.Heap#watch}. */
  public AutoCloseable watch(Object shared, Runnable changed) {
    requireNonNull(shared, "A watch needs a shared object, but was given null.");
    requireNonNull(changed, "A watch needs a Runnable to call, but was given null.");
    Traps.trap("starts a watch");
    Handle handle = Shared.handleOf(shared);
    if (handle == null) {
      throw new IllegalArgumentException(
          "Cannot watch this "
              + shared.getClass().getTypeName()
              + ", since it is not a shared object. Store it in a root or a shared object first."
              + " If it is a value or a view, watch the object that holds it.");
    }
    Watch watch = open(handle, changed);
    try {
      watch.subject.begin();
    } catch (Throwable e) {
      watch.close();
      throw e;
    }
    catchUpIfBehind(watch);
    return watch;
  }

  /**
   * What the caller shows first is of its moment, which may be older than the watch. In a snapshot
   * the call must also come after that, or the older view would be the last.
   */
  private void catchUpIfBehind(Watch watch) {
    Strand strand = node.strand();
    if (strand.isInSnapshot()) {
      owed.merge(
          strand.snapshotOwner(),
          List.of(watch),
          (earlier, one) -> Stream.concat(earlier.stream(), one.stream()).toList());
    } else if (strand.readView().isFixed()) {
      turns.request(watch.call);
    }
  }

  /** Call it as each {@code heap.snapshot} of this thread's ends. */
  public void leftSnapshot() {
    if (!owed.isEmpty() && !node.strand().isInSnapshot()) {
      List<Watch> begun = owed.remove(node.strand());
      if (begun != null) {
        begun.forEach(watch -> turns.request(watch.call));
      }
    }
  }

  private synchronized Watch open(Handle handle, Runnable changed) {
    if (!hasStarted) {
      node.watches.start(turns::dispatch);
      hasStarted = true;
    }
    Watch watch = new Watch(subjects.computeIfAbsent(handle, Subject::new), changed);
    watch.subject.watches.add(watch);
    return watch;
  }

  /** Returns whether it was its subject's last. */
  private synchronized boolean remove(Watch watch) {
    Subject subject = watch.subject;
    return subject.watches.remove(watch)
        && subject.watches.isEmpty()
        && subjects.remove(subject.handle, subject);
  }

  /** A watched object. Its parts are found once, however many watches it has. */
  private final class Subject {
    final Handle handle;
    final Set<Watch> watches = ConcurrentHashMap.newKeySet(1);

    /** A thread with this floor sees every change that the parts have been updated for. */
    volatile long floor;

    private final Job update = new Job(this::update);
    private final Parts parts;

    /** Guards the parts. A monitor would pin a virtual thread while it waits for the heap. */
    private final Lock lock = new ReentrantLock();

    Subject(Handle handle) {
      this.handle = handle;
      parts = new Parts(handle, new Watcher(() -> turns.request(update)));
    }

    void begin() {
      locked(parts::update);
      node.strand().readView().raiseFloor(floor);
      node.strand().readView().renew(); // Or the caller could miss what changed just before.
    }

    /** New parts are watched before the calls, so no change falls between the two. */
    private void update() {
      locked(
          strand -> {
            parts.takeChanges(strand);
            parts.update(strand);
          });
      watches.forEach(watch -> turns.request(watch.call));
    }

    void end() {
      locked(strand -> parts.unwatch());
    }

    private void locked(Consumer<Strand> work) {
      Strand strand = node.newStrand();
      lock.lock();
      try {
        strand.readView().raiseFloor(floor);
        work.accept(strand);
      } finally {
        floor = strand.readView().floor();
        lock.unlock();
      }
    }
  }

  private final class Watch implements AutoCloseable {
    final Subject subject;
    final Job call = new Job(this::call);
    private final Runnable changed;

    Watch(Subject subject, Runnable changed) {
      this.subject = subject;
      this.changed = changed;
    }

    private void call() {
      if (subject.watches.contains(this)) {
        node.strand().readView().raiseFloor(subject.floor);
        changed.run();
      }
    }

    /** It leaves the rest to another thread, since an update may be waiting for a stripe. */
    @Override
    public void close() {
      if (remove(this)) {
        turns.request(new Job(subject::end));
      }
    }
  }
}
