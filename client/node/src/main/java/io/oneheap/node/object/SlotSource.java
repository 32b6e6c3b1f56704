package io.oneheap.node.object;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a thread reads single slots from with no lock: a version, or a copy that changes in place.
 */
public sealed interface SlotSource permits Slots, MutableCopy {
  /** Returns a slot of a body of values, or null past its end. */
  @Nullable Object get(int slot);

  /** Returns a slot of a packed body, extended with its sign. */
  long bits(int slot);

  /**
   * Returns the first values, perhaps none, in an array that nobody may change. A {@link
   * MutableCopy} puts itself where it has a number.
   */
  @Nullable Object[] decodedValues();

  /** Returns what the first 64 slots refer to, directly or inside values. */
  List<Handle> references();

  /** Estimates the heap that this keeps alive. */
  long weightBytes();
}
