package io.oneheap.simulator.cluster;

import io.oneheap.HeapException;
import io.oneheap.node.object.Handle;
import io.oneheap.node.object.Slots;
import io.oneheap.node.section.SignalledWrites;
import io.oneheap.node.section.Strand;
import io.oneheap.protocol.Mode;
import io.oneheap.simulator.model.HeapLayout;
import io.oneheap.simulator.model.LockedCell;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A thread, and the words in which its program is written. Each word adds a step, and the thread
 * runs whenever it has any. An exception drops the remaining steps and unwinds the locks, as nested
 * {@code synchronized} blocks would.
 */
public final class SimulatedThread {
  private static final int LIST_ITEMS = 12;

  public final SimulatedNode node;

  /** The first exception of each section that failed. */
  public final List<HeapException> failures = new ArrayList<>();

  private final SimulatedCluster cluster;
  private final String name;
  private final Caller caller;
  private final Steps steps;

  SimulatedThread(SimulatedCluster cluster, SimulatedNode node, String name) {
    this.cluster = cluster;
    this.node = node;
    this.name = name;
    this.steps = new Steps(cluster.world, node, this::unwind);
    this.caller = new Caller(cluster, node, name, steps::wake);
  }

  /** Sets the time between steps, and what the thread does each time that it runs out of them. */
  public void drive(LongSupplier pausesNanos, Runnable more) {
    steps.drive(pausesNanos, more);
  }

  public boolean isIdle() {
    return steps.isEmpty();
  }

  public boolean holds(long lock) {
    return caller.holds(lock);
  }

  /** Returns how many writes the cell had had when the thread last read it. */
  public int saw(LockedCell cell) {
    return caller.lastSeen(cell).count;
  }

  public SimulatedThread lock(long lock) {
    return lock(lock, Mode.WRITE);
  }

  public SimulatedThread lock(long lock, Mode mode) {
    return step(() -> caller.acquire(lock, mode, Caller.Patience.ENDLESS));
  }

  /** Tries for a lock. Only with it does the thread run the steps that {@code body} adds. */
  public SimulatedThread tryLock(long lock, Mode mode, Caller.Patience patience, Runnable body) {
    return step(() -> caller.acquire(lock, mode, patience)).ifHeld(lock, body);
  }

  public SimulatedThread lockWithin(long nanos, long lock, Mode mode, Runnable body) {
    return within(
            nanos,
            timeIsUp -> {
              if (timeIsUp) {
                caller.cancel(lock);
              }
              return timeIsUp || caller.acquire(lock, mode, Caller.Patience.ENDLESS);
            })
        .ifHeld(lock, body);
  }

  /**
   * Runs the steps that {@code body} adds as part of one batch, and keeps or undoes their writes.
   */
  public SimulatedThread atomically(boolean keep, Runnable body) {
    return expand(
        () -> {
          node.core.beginAtomic(caller.strand);
          Runnable undo = caller.markDraft();
          body.run();
          expand(
              () -> {
                cluster.trace.note(
                    name, keep ? "thread keeps a stretch" : "thread undoes a stretch");
                node.core.endAtomic(caller.strand, keep).forEach(kept -> unlock(kept.id()));
                if (!keep) {
                  undo.run();
                }
              });
        });
  }

  /** Runs the reads and scans that {@code body} adds on one state of the heap. */
  public SimulatedThread snapshot(Runnable body) {
    step(caller::openSnapshot);
    body.run();
    return then(caller::closeSnapshot);
  }

  /** Runs the steps that {@code body} adds as one call on a shared object. */
  public SimulatedThread call(Runnable body) {
    then(caller::beginCall);
    body.run();
    return then(caller::endCall);
  }

  /** Reads a cell with no lock, and sleeps until it changes or the time is up. */
  public SimulatedThread awaitChange(long nanos, LockedCell cell) {
    int[] calls = {0};
    return read(cell)
        .within(nanos, timeIsUp -> caller.awaitChange(cell, calls[0]++ == 0, timeIsUp));
  }

  /** Saves as a web request does before its output. */
  public SimulatedThread saveInPlace() {
    return step(caller::saveInPlace);
  }

  public SimulatedThread unlock(long lock) {
    return then(() -> caller.prepareRelease(lock)).step(() -> caller.release(lock, false));
  }

  /**
   * Takes a cell's lock for writing, and only reads, as a {@code compareAndSet} that fails does.
   */
  public SimulatedThread failToChange(LockedCell cell) {
    return lock(cell.lock).read(cell).step(() -> caller.release(cell.lock, true));
  }

  /** Reads as woven code does: by the lock-free path if it is open. */
  public SimulatedThread read(LockedCell cell) {
    return read(cell, true);
  }

  public SimulatedThread read(LockedCell cell, boolean lockFree) {
    if (cell.tally != null) {
      read(cell.tally, lockFree);
    }
    return step(() -> caller.read(cell, lockFree));
  }

  public SimulatedThread scan(long afterBucket, int limit) {
    return step(() -> caller.scan(afterBucket, limit));
  }

  /** Adds one to a cell: reads it, and writes its next version. A list gains an item. */
  public SimulatedThread write(LockedCell cell) {
    return switch (cell.kind) {
      case FIELD -> edit(cell, draft -> draft.set(0, marker()));
      case LINK -> link(cell, null);
      case LIST -> splice(cell, 0, 0, 1);
      case BUCKET -> write(Objects.requireNonNull(cell.tally)).edit(cell, this::put);
    };
  }

  public SimulatedThread empty(LockedCell bucket) {
    return write(Objects.requireNonNull(bucket.tally)).edit(bucket, draft -> draft.splice(0, 3, 0));
  }

  public SimulatedThread link(LockedCell link, @Nullable LockedCell target) {
    return edit(
        link,
        draft -> {
          draft.set(0, marker());
          draft.set(1, target == null ? null : node.handle(target.object));
        });
  }

  /** Replaces some of a list's items. A long list loses its first items too. */
  public SimulatedThread splice(LockedCell list, int item, int removed, int inserted) {
    return edit(
        list,
        draft -> {
          draft.set(0, marker());
          if (draft.content.size() > LIST_ITEMS) {
            draft.splice(1, LIST_ITEMS / 2, 0);
          }
          int index = Math.min(1 + item, draft.content.size());
          draft.splice(index, removed, inserted);
          for (int i = 0; i < inserted; i++) {
            draft.set(index + i, (long) caller.readView.draft().number << 8 | i);
          }
        });
  }

  /** Makes the batch large, by filling the slot after a cell that is alone in its object. */
  public SimulatedThread pad(LockedCell cell, int bytes) {
    String filler = "x".repeat(bytes);
    return step(() -> node.calls.set(caller.strand, node.handle(cell.object), 1, filler));
  }

  /** Adds one to each cell in one section, under the lock of the first. */
  public SimulatedThread increment(LockedCell... cells) {
    lock(cells[0].lock);
    Arrays.stream(cells).forEach(this::write);
    return unlock(cells[0].lock);
  }

  public SimulatedThread readLocked(LockedCell cell) {
    return lock(cell.lock, Mode.READ).read(cell).unlock(cell.lock);
  }

  /** Gets a bucket's read grant, and so its copy, as a concurrent map's {@code get} does. */
  public SimulatedThread lookUp(LockedCell bucket) {
    return then(() -> node.core.bucketToRead(node.handle(HeapLayout.ROOT), bucket.object))
        .lock(bucket.lock, Mode.READ)
        .unlock(bucket.lock);
  }

  /** Does {@link #lookUp} as one call on the core, which is what a thread with no task does. */
  public SimulatedThread lookUpInOneCall(LockedCell bucket) {
    return expand(() -> step(new LookUp(cluster, node, bucket, steps::wake)::advance));
  }

  /** Says what the thread is about to read, as an iterator does. */
  public SimulatedThread prefetch(List<LockedCell> cells) {
    return then(
        () ->
            node.core.prefetch(
                caller.strand, cells.stream().map(cell -> node.handle(cell.object)).toList()));
  }

  /** Signals another thread of the node, as a latch does. This one must have drafts. */
  public SimulatedThread wake(SimulatedThread other) {
    return then(
        () -> {
          SignalledWrites writes =
              Objects.requireNonNullElseGet(
                  caller.strand.drafts.signalled, () -> new SignalledWrites(caller.strand));
          writes.signalled();
          caller.strand.drafts.signalled = writes;
          other.caller.strand.signals.add(writes, true);
        });
  }

  public SimulatedThread sleep(long nanos) {
    return within(nanos, timeIsUp -> timeIsUp);
  }

  public SimulatedThread then(Runnable action) {
    return step(
        () -> {
          action.run();
          return true;
        });
  }

  /** Creates the layout's objects on one stripe, in one batch. */
  SimulatedThread createObjects(int stripe) {
    List<Handle> objects = new ArrayList<>();
    cluster.layout.images.forEach(
        (id, image) -> {
          if (cluster.topology.stripeOf(id) == stripe) {
            objects.add(node.create(id, Slots.of(image.toArray())));
          }
        });
    Handle root = node.create(HeapLayout.rootOn(stripe), Slots.of(objects.toArray()));
    return lock(root.id())
        .step(() -> node.calls.set(caller.strand, root, objects.size(), null))
        .unlock(root.id());
  }

  @Override
  public String toString() {
    return name;
  }

  /** A cell's content, and the steps that make the same changes to the real thing. */
  private final class Draft {
    final LockedCell cell;
    final Handle handle;
    final List<@Nullable Object> content;

    Draft(LockedCell.Version base) {
      cell = base.cell;
      handle = node.handle(cell.object);
      content = new ArrayList<>(base.content);
    }

    void set(int index, @Nullable Object value) {
      content.addAll(Collections.nCopies(Math.max(0, index + 1 - content.size()), null));
      content.set(index, value);
      int slot = cell.slot + index;
      Strand strand = caller.strand;
      step(
          () ->
              strand.setAgain(handle, slot, value) || node.calls.set(strand, handle, slot, value));
    }

    void splice(int index, int removed, int inserted) {
      content.subList(index, Math.min(content.size(), index + removed)).clear();
      content.addAll(index, Collections.nCopies(inserted, null));
      step(() -> node.calls.splice(caller.strand, handle, cell.slot + index, removed, inserted));
    }
  }

  private void put(Draft bucket) {
    bucket.set(0, node.handle(HeapLayout.ROOT));
    bucket.set(1, marker());
    bucket.set(2, node.handle(cluster.layout.valueIn(bucket.cell).lock()));
  }

  private String marker() {
    return caller.readView.draft().marker;
  }

  private SimulatedThread edit(LockedCell cell, Consumer<Draft> change) {
    return step(() -> caller.read(cell, true))
        .expand(
            () -> {
              LockedCell.Version base = caller.lastSeen(cell);
              Draft draft = new Draft(base);
              change.accept(draft);
              then(() -> caller.wrote(base, draft.content));
            });
  }

  /** When the thread gets here, it runs the steps that {@code more} adds, ahead of the rest. */
  public SimulatedThread expand(Runnable more) {
    return then(() -> steps.insert(more));
  }

  /** Adds a step that is told whether its time is up, and is woken when it is. */
  private SimulatedThread within(long nanos, Predicate<Boolean> step) {
    return expand(
        () -> {
          long untilNanos = cluster.world.nowNanos() + nanos;
          cluster.world.after(nanos, steps::wake);
          step(() -> step.test(cluster.world.nowNanos() >= untilNanos));
        });
  }

  private SimulatedThread ifHeld(long lock, Runnable body) {
    return expand(
        () -> {
          if (holds(lock)) {
            body.run();
            unlock(lock);
          }
        });
  }

  private SimulatedThread step(BooleanSupplier step) {
    steps.add(step);
    return this;
  }

  private void unwind(HeapException failure, long sinceNanos) {
    if (caller.failed(failure, sinceNanos)) {
      failures.add(failure);
    }
    unwind();
  }

  private void unwind() {
    long lock = caller.innermostLock();
    if (lock != 0) {
      unlock(lock).then(this::unwind);
    }
  }
}
