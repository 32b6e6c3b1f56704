package io.oneheap.node;

import io.oneheap.protocol.Premises.Scope;
import io.oneheap.protocol.Ref;
import java.util.concurrent.atomic.AtomicReferenceFieldUpdater;
import org.jspecify.annotations.Nullable;

/**
 * A shared object's identity on this node, and the place for all that the node knows of it. An id
 * has one handle for as long as anything refers to that handle. The public methods need no lock.
 */
public final class Handle extends Ref {
  /** Estimates a handle, its entries in the cache's tables, and its Java instance. */
  static final int WEIGHT_BYTES = 256;

  private static final int[] NO_FIELDS = {};
  private static final AtomicReferenceFieldUpdater<Handle, Object> INSTANCE =
      AtomicReferenceFieldUpdater.newUpdater(Handle.class, Object.class, "instance");

  /** How far an object's creation has come. */
  enum Creation {
    /** Made here, and no batch has carried it, so no other node can know its id. */
    PRIVATE,
    /** Carried by a batch that is unacknowledged or was refused. */
    SENT,
    SAVED
  }

  private volatile @Nullable Object instance;

  private volatile @Nullable Runnable prerequisite;

  /** Non-null only while every thread would read exactly this. See {@link Copies#refresh}. */
  private volatile @Nullable Slots clean;

  /** The first slots of {@link #clean}, or none. It saves a field's read two dependent loads. */
  private volatile @Nullable Object[] cleanValues = Slots.NO_VALUES;

  private volatile int[] fieldSlots = NO_FIELDS;

  /** True only while any thread could take this lock for reading, and would depend on nothing. */
  volatile boolean quiet;

  /** Its place in {@link Handles}, or -1 while it has none. */
  int place = -1;

  int type;
  Creation creation;

  /** The last batch that carried the creation, until that batch's result is known. */
  @Nullable Batch carrier;

  /** The version of {@link #stamp} or, until the creation is saved, the first image. */
  @Nullable Slots copy;

  long stamp;

  /** The earliest moment that {@link #copy} is known to suit. It is set before the copy opens. */
  volatile long since;

  /** Once the copy is no longer followed, the latest moment that it is known to suit. */
  long goodThrough;

  /** Whether the stripe will invalidate {@link #copy} when it changes, on this connection. */
  boolean followed;

  /** Whether the stripe has been told that a thread sleeps until the followed copy changes. */
  boolean awaited;

  /** Whether the object has been seen to change, which makes it worth bringing with a grant. */
  boolean changes;

  /** How much of the object a write to one slot relies on. */
  Scope scope = Scope.FIELDS;

  @Nullable Overlays overlays;
  int drafts;
  @Nullable Lock lock;

  /** The lock's score, which outlasts its grant. See {@link Affinity}. */
  byte affinity;

  /** The object whose guard this is, and whose copy should therefore come with the grant. */
  @Nullable Handle guarded;

  /** Counts the drafts, unacknowledged batches and fetches that forbid eviction. */
  int pins;

  /** What the cache counts for this; 0 while it is not in the cache. */
  volatile long cachedBytes;

  /** Set by the cache and cleared by the next use, which is how the cache hears of one. */
  boolean watched;

  /** How often the cache has heard of a use, less the times that this has been spared for it. */
  byte uses;

  /** The last of this node's reports in answer to which the stripe called it unreachable. */
  int unreachableIn;

  Handle(long id, Creation creation) {
    super(id);
    this.creation = creation;
  }

  /** Starts a new object. Nothing is sent until a batch refers to it or changes it. */
  static Handle create(long id, int type) {
    Handle handle = new Handle(id, Creation.PRIVATE);
    handle.type = type;
    return handle;
  }

  /** Gives a new object its first image, before any other thread can know of its handle. */
  void define(Slots image) {
    copy = image;
    open(image);
  }

  /** Lets every thread read this version with no lock. */
  void open(Slots version) {
    if (clean != version) {
      cleanValues = version.decodedValues();
      clean = version;
    }
  }

  /** Sends every read to the slow path. */
  void close() {
    disturb();
    if (clean != null) {
      cleanValues = Slots.NO_VALUES;
      clean = null;
    }
  }

  /** Loads what a read of this object begins with, and returns a number that depends on it. */
  int touch() {
    Object known = instance;
    @Nullable Object[] values = cleanValues;
    int found = known instanceof Ref ? 1 : 0; // Testing an object's class is what loads it.
    return values.length > 0 && values[0] instanceof Ref ? found + 1 : found;
  }

  /** Sends every locked read to the slow path. */
  void disturb() {
    if (quiet) {
      quiet = false;
    }
  }

  /** Returns the object's type. It is known once the object has been read. */
  public int type() {
    return type;
  }

  /** Returns the latest version, or null. It is a hint: to read, ask {@link Viewpoint#clean}. */
  public @Nullable Slots clean() {
    return clean;
  }

  /**
   * Returns the first slots of {@link #clean}, perhaps none, in an array that nobody may change.
   */
  @Nullable Object[] cleanValues() {
    return cleanValues;
  }

  /** Returns the slot of each of the instance's fields, or none until the runtime has said. */
  public int[] fieldSlots() {
    return fieldSlots;
  }

  public void fieldSlots(int[] slots) {
    fieldSlots = slots;
  }

  /** Says how much of a collection a write to one slot relies on. Call it before any write. */
  public void scope(Scope reliedOn) {
    scope = reliedOn;
  }

  /** Returns whether the node's cache holds this now. The answer may be slightly out of date. */
  public boolean isCached() {
    return cachedBytes != 0;
  }

  public @Nullable Object instance() {
    return instance;
  }

  /** Attaches the Java object for this handle, and returns the first that was ever attached. */
  public Object attach(Object candidate) {
    return INSTANCE.updateAndGet(this, first -> first == null ? candidate : first);
  }

  /** Returns what the runtime must still do before it stores a reference to this, or null. */
  public @Nullable Runnable prerequisite() {
    return prerequisite;
  }

  public void prerequisite(@Nullable Runnable work) {
    prerequisite = work;
  }

  /** Returns the copy if it is known to lack no change that this node has heard of. */
  @Nullable Slots goodCopy() {
    return followed || creation != Creation.SAVED ? copy : null;
  }
}
