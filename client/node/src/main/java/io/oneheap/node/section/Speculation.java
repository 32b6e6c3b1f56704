package io.oneheap.node.section;

import io.oneheap.HeapException;
import io.oneheap.UnshareableException;
import io.oneheap.node.object.Batch;
import io.oneheap.node.object.Dependencies;
import io.oneheap.node.object.Edit;
import io.oneheap.node.object.Handle;
import io.oneheap.node.object.Slots;
import io.oneheap.node.object.SpeculationRecord;
import io.oneheap.protocol.Limits;
import io.oneheap.protocol.OutOfLine;
import io.oneheap.protocol.ReadSet;
import io.oneheap.protocol.Shipment.HeldLock;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One run of a section without its lock, on cached copies. All that it reads and writes stays here,
 * so dropping this undoes it. It never waits: it <i>stops</i>, and all that it does next throws.
 *
 * <p>Meanwhile the strand counts as failed, and as owing a batch. So whatever does not come through
 * here can neither read a copy nor use the engine.
 */
@OutOfLine
public final class Speculation {
  /** Old copies can make a loop endless, so the reads and writes have a limit. */
  private static final int MAX_STEPS = 1024;

  public final Handle lock;
  public final List<SpeculatedObject> objects = new ArrayList<>(4);

  /** Set while the program stores the sum of a field and something else in that field. */
  public boolean isAdding;

  /** The object whose copy was lacking or behind. A later run may get further. */
  public @Nullable Handle obstacle;

  public boolean hasAskedForCopy;

  /** Whether it stores an object that has been freed, which another stripe would not notice. */
  public boolean storesCollected;

  /** The lock's {@link SpeculationRecord#turn} as it began. */
  public final int turn;

  /** Its batch, once that has left. */
  public @Nullable Batch batch;

  /** From when others could know of its thread's outer blocks, if that batch is saved. */
  public long sentAtMicros;

  // The drafts that the batch has taken, which the strand gets back after a refusal.
  public final List<Handle> drafted = new ArrayList<>(2);
  public final List<Edit> drafts = new ArrayList<>(2);

  private final Strand strand;
  private final BiPredicate<Speculation, SpeculatedObject> loader;
  private final ShippedBody body;
  private final Supplier<HeapException> failure = this::stop;
  private boolean isStopped;
  private int steps;
  private int slotReads;

  /** Begins one. {@code loader} gives an object its version, or returns false. */
  public Speculation(
      Strand strand, Handle lock, BiPredicate<Speculation, SpeculatedObject> loader) {
    this.strand = strand;
    this.lock = lock;
    this.loader = loader;
    SpeculationRecord record = lock.speculations;
    turn = record == null ? 0 : record.turn();
    List<HeldLock> held = strand.holds.forShipment();
    body = new ShippedBody(lock, held, 0);
    strand.readView().follow(Dependencies.NONE);
    strand.writes().mark();
    strand.shipped = body;
    strand.section.failure = failure;
    strand.section.owed = Dependencies.NONE;
    strand.speculation = this;
  }

  /** Ends the run, and leaves the strand as it was. */
  public void end() {
    isStopped |= body.trap != null || body.isInsideAny() || strand.section.failure != failure;
    strand.speculation = null;
    strand.shipped = null;
    strand.section.failure = null;
    strand.section.owed = null;
    strand.section.correction = null;
    strand.writes().unmark(false);
    strand.writes().forgetRefusals();
  }

  public boolean isStopped() {
    return isStopped;
  }

  /** Returns what to throw. */
  public HeapException stop() {
    isStopped = true;
    return new UnshareableException("This section cannot run ahead of its lock.");
  }

  public boolean hasWritten() {
    boolean written = false;
    for (int i = 0; i < objects.size(); i++) {
      written |= objects.get(i).isWritten();
    }
    return written;
  }

  public Slots read(Handle handle) {
    return use(handle, true).version();
  }

  /** Returns a slot's value, or its boxed bits. */
  public @Nullable Object get(Handle handle, int slot) {
    slotReads++;
    return use(handle, false).get(slot);
  }

  /** Counts the calls of {@link #get}. */
  public int slotReads() {
    return slotReads;
  }

  public void set(Handle handle, int slot, @Nullable Object value) {
    if (slot >= Limits.OBJECT_SLOTS) {
      throw stop();
    }
    use(handle, false).set(slot, value, isAdding);
  }

  public void splice(Handle handle, int index, int removed, int inserted) {
    if (Math.max(removed, (long) index + inserted) > Limits.OBJECT_SLOTS) {
      throw stop();
    }
    use(handle, true).splice(index, removed, inserted);
  }

  private SpeculatedObject use(Handle handle, boolean whole) {
    if (isStopped || ++steps > MAX_STEPS) {
      throw stop();
    }
    for (int i = objects.size() - 1; i >= 0; i--) {
      SpeculatedObject object = objects.get(i);
      if (object.handle.id() == handle.id()) {
        return whole && !object.isWhole ? makeWhole(object) : object;
      }
    }
    SpeculatedObject object = new SpeculatedObject(handle, whole);
    if (objects.size() == ReadSet.MAX_ENTRIES || !loader.test(this, object)) {
      throw stop();
    }
    objects.add(object);
    return object;
  }

  private SpeculatedObject makeWhole(SpeculatedObject object) {
    long stamp = object.stamp;
    object.isWhole = true;
    if (!loader.test(this, object)) {
      throw stop();
    } else if (object.stamp != stamp) {
      obstacle = object.handle;
      throw stop();
    }
    object.takeInSlots();
    return object;
  }
}
