package io.oneheap.node.section;

import io.oneheap.node.object.Handle;
import java.util.BitSet;
import java.util.Map;
import java.util.WeakHashMap;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The fields that a thread has read under an unshared lock since its last write, and on which its
 * next may rest. It keeps nothing from being collected. Thread-safe.
 */
public final class Premises {
  private @Nullable Map<Handle, BitSet> slots;

  /** One field. */
  public record Premise(Handle handle, int slot) {}

  public synchronized void add(Handle handle, int slot) {
    slots = slots == null ? new WeakHashMap<>(4) : slots;
    slots.computeIfAbsent(handle, any -> new BitSet()).set(slot);
  }

  /** Returns one that is in doubt, or null. It forgets those that it finds not to be. */
  public synchronized @Nullable Premise find(BiPredicate<Handle, Integer> isInDoubt) {
    if (slots != null) {
      for (var all = slots.entrySet().iterator(); all.hasNext(); all.remove()) {
        Map.Entry<Handle, BitSet> object = all.next();
        BitSet read = object.getValue();
        for (int slot = read.nextSetBit(0); slot >= 0; slot = read.nextSetBit(slot)) {
          if (isInDoubt.test(object.getKey(), slot)) {
            return new Premise(object.getKey(), slot);
          }
          read.clear(slot);
        }
      }
      slots = null;
    }
    return null;
  }

  public synchronized void remove(Premise premise) {
    BitSet read = slots == null ? null : slots.get(premise.handle);
    if (read != null) {
      read.clear(premise.slot);
    }
  }

  public synchronized void clear() {
    slots = null;
  }
}
