package io.oneheap.runtime.spi;

import io.oneheap.node.object.Handle;
import io.oneheap.node.object.Slots;
import org.jspecify.annotations.Nullable;

/**
 * How the instances of one class become shared objects, with identity. Sharing calls {@link
 * #contents}, and only if the whole graph can be shared, the other steps in the order given here.
 */
public interface Kind {
  /** Returns the name in the heap's type table. */
  String name();

  /**
   * Returns the Java values that an unshared instance holds, in a new array. Changes nothing.
   *
   * @throws io.oneheap.UnshareableException if this instance cannot be shared; the caller adds the
   *     path to the message
   */
  @Nullable Object[] contents(Object instance);

  /**
   * Tells whether a write that races the sharing lands in real fields. If so, {@link #contents} is
   * called again once the instance has its handle, to find such a write.
   */
  default boolean keepsContentsInFields() {
    return false;
  }

  /** Tells whether one of the contents is a value that is made anew for each call. */
  default boolean isDerived(int index) {
    return false;
  }

  /** Returns the step of a path that leads to one of the contents, such as {@code [3]}. */
  default String step(int index) {
    return "[" + index + "]";
  }

  /**
   * Returns the first version, given the contents as slot values. Runs under the node-wide sharing
   * lock, so it neither waits nor runs a program's code.
   */
  default Slots image(Object instance, @Nullable Object[] values) {
    return Slots.of(values);
  }

  /**
   * Finishes the sharing, for example by dropping local state. Every object of the graph has its
   * handle by now, and the sharing lock is free. The store that shared the graph comes after.
   */
  default void shared(Object instance, Handle handle, @Nullable Object[] values) {}

  /** Tells whether the image leaves out contents, for {@link #savePendingEntries} to save. */
  default boolean hasPendingEntries() {
    return false;
  }

  /** Saves what the image left out, in batches of its own. If it throws, it is called again. */
  default void savePendingEntries(Object instance) {}

  /** Returns the identity hash that data format 4 kept among an object's slots, or 0. */
  default int identityHashIn(Slots version) {
    return 0;
  }

  /** Returns whether every version of an object gives the same shell and identity hash. */
  default boolean hasBlankShells() {
    return false;
  }

  /** Returns an empty instance for an object from elsewhere. The caller gives it its handle. */
  Object newShell(Slots version);
}
