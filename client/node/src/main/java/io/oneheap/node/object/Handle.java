package io.oneheap.node.object;

/**
 * A shared object's identity on this node, and the place for all that the node knows of it. An id
 * has one handle for as long as anything refers to that handle.
 *
 * <p>Each feature's fields are in a superclass of their own. A node may cache millions of handles,
 * so they are not separate objects.
 */
public final class Handle extends LockFields {
  /** Estimates a handle, its entries in the cache's tables, and its Java instance. */
  public static final int WEIGHT_BYTES = 256;

  public static final int UNMEASURED = -1;

  public int type;

  /** If this is an array, the runtime may note its length here, once its type is known. */
  private volatile int arrayLengthPlusOne;

  /** The identity hash of every instance, or 0 if that is not known yet. */
  public int identityHash;

  /** Whether this node has seen a woven hash table find the keys that it holds. */
  public boolean findsItsKeys;

  public Handle(long id, Creation creation) {
    super(id, creation);
  }

  /** Starts a new object. Nothing is sent until a batch refers to it or changes it. */
  public static Handle create(long id, int type) {
    Handle handle = new Handle(id, Creation.PRIVATE);
    handle.type = type;
    return handle;
  }

  /** Gives a new object its first image, before any other thread can know of its handle. */
  public void define(Slots image) {
    copy(image);
    open(image);
  }

  /** Takes what a copy's header says. Objects from before data format 5 have no hash there. */
  public void describe(int storedType, int storedHash) {
    type = storedType;
    if (storedHash != 0) {
      identityHash = storedHash;
    }
  }

  public int arrayLength() {
    return arrayLengthPlusOne - 1;
  }

  public void arrayLength(int length) {
    arrayLengthPlusOne = length + 1;
  }

  /** Returns the object's type. It is known once the object has been read. */
  public int type() {
    return type;
  }
}
