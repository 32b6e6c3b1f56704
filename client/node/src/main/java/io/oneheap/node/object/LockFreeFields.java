package io.oneheap.node.object;

import io.oneheap.protocol.Ref;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReferenceFieldUpdater;
import org.jspecify.annotations.Nullable;

/** The part of a {@link Handle} that any thread may use without the node's mutex. */
public abstract class LockFreeFields extends Ref {
  private static final AtomicReferenceFieldUpdater<LockFreeFields, Object> INSTANCE =
      AtomicReferenceFieldUpdater.newUpdater(LockFreeFields.class, Object.class, "instance");

  private volatile @Nullable Object instance;

  private volatile @Nullable Runnable prerequisite;

  /** The runtime's record of the instance, if that has no field for this handle. */
  public volatile @Nullable InstanceEntry entry;

  /**
   * True only while every thread would read exactly {@link #clean}. That stays while this is false,
   * since storing it again would dirty an old handle for the JVM's collector.
   */
  private volatile boolean isOpen;

  private volatile @Nullable SlotSource clean;

  /** None until the runtime has said. It does so once a field is read. */
  public FieldSlots fields = FieldSlots.NONE;

  /** True only while any thread could take this lock for reading, and would depend on nothing. */
  public volatile boolean quiet;

  /**
   * The earliest moment that the copy is known to suit. It is set before the copy opens or changes.
   */
  public volatile long since;

  /** Set by the cache, to hear of the next use, and cleared by that. See {@link NotedUses}. */
  public volatile boolean watched;

  /** The object's stripe. It is set before the copy opens. */
  public byte stripe;

  LockFreeFields(long id) {
    super(id);
  }

  /** Lets every thread read this copy with no lock. */
  public void open(SlotSource copy) {
    if (clean != copy) {
      clean = copy;
    }
    if (!isOpen) {
      isOpen = true;
    }
  }

  /** Sends every read to the slow path. */
  public void close() {
    disturb();
    if (isOpen) {
      isOpen = false;
    }
  }

  /** Closes, and lets go of the copy that was open. */
  void closeForGood() {
    close();
    if (clean != null) {
      clean = null;
    }
  }

  /** Loads what a read of this object begins with, and returns a number that depends on it. */
  int touch() {
    SlotSource copy = clean;
    int found = instance instanceof Handle ? 1 : 0; // Testing an object's class is what loads it.
    return copy == null ? found : found + copy.first.length + copy.numbers.length;
  }

  /** Sends every locked read to the slow path. */
  public void disturb() {
    if (quiet) {
      quiet = false;
    }
  }

  /** Returns the latest copy, or null. It is a hint: to read, ask a read view. */
  public @Nullable SlotSource cleanSource() {
    return isOpen ? clean : null;
  }

  /** Returns {@link #cleanSource} if it is an immutable version, or null. */
  public @Nullable Slots clean() {
    return cleanSource() instanceof Slots version ? version : null;
  }

  public @Nullable Object instance() {
    return instance;
  }

  /** Attaches the Java object for this handle, and returns the first that was ever attached. */
  public Object attach(Object candidate) {
    return INSTANCE.compareAndSet(this, null, candidate)
        ? candidate
        : Objects.requireNonNull(instance);
  }

  /** Returns what the runtime must still do before it stores a reference to this, or null. */
  public @Nullable Runnable prerequisite() {
    return prerequisite;
  }

  public void prerequisite(@Nullable Runnable work) {
    prerequisite = work;
  }
}
