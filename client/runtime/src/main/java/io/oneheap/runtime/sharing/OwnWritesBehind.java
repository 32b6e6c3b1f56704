package io.oneheap.runtime.sharing;

import static io.oneheap.protocol.BucketLayout.ENTRY_SLOTS;
import static io.oneheap.protocol.BucketLayout.OWNER;

import io.oneheap.node.api.Node;
import io.oneheap.node.object.Handle;
import io.oneheap.node.object.Slots;
import io.oneheap.node.section.Strand;
import io.oneheap.protocol.Body;
import io.oneheap.protocol.Composite;
import io.oneheap.protocol.Ref;
import io.oneheap.runtime.spi.ValueKind;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Queue;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Tells whether a value leads to an object that this thread has changed, and not yet published. It
 * fetches nothing, since the thread has had all that lay on its way to that object.
 */
public final class OwnWritesBehind {
  /** The value may lead to all that the node has, so only its nearest objects count. */
  private static final int MOST_OBJECTS = 4096;

  private final Node node = Shared.node();
  private final Strand strand = node.strand();
  private final Set<Handle> seen = new HashSet<>();
  private final Queue<Handle> next = new ArrayDeque<>();

  private OwnWritesBehind() {}

  public static boolean exist(Object value) {
    OwnWritesBehind walk = new OwnWritesBehind();
    if (!walk.strand.hasDrafts()) {
      return false;
    }
    walk.addLoaded(value);
    return !walk.next.isEmpty() && (walk.findsDraft() || walk.hasSeenChangedMap());
  }

  /** A value such as a {@code List.of} is no shared object, but may hold some. */
  private void addLoaded(@Nullable Object value) {
    if (value == null || Shared.isSlotValue(value)) {
      return;
    }
    Handle handle = Shared.handleOf(value);
    if (handle != null) {
      addStored(handle);
    } else if (Graph.kindOf(value) instanceof ValueKind kind && !Graph.isConstant(kind)) {
      Arrays.stream(kind.referents(value)).forEach(this::addLoaded);
    }
  }

  private void addStored(@Nullable Object value) {
    if (value instanceof Composite composite) {
      composite.parts().forEach(this::addStored);
    } else if (value instanceof Ref && seen.size() < MOST_OBJECTS) {
      Handle handle = node.walks.resolve(value);
      if (seen.add(handle)) {
        next.add(handle);
      }
    }
  }

  private boolean findsDraft() {
    while (!next.isEmpty()) {
      Handle handle = next.remove();
      Slots copy = handle.shape();
      if (strand.work().hasDraftOf(handle)) {
        return true;
      } else if (copy != null && copy.width() == Body.VALUES) {
        for (int slot = 0; slot < copy.length() && seen.size() < MOST_OBJECTS; slot++) {
          addStored(copy.get(slot));
        }
      }
    }
    return false;
  }

  /** A concurrent map does not refer to its entries, but they refer to it. */
  private boolean hasSeenChangedMap() {
    return node.lookUps.draftedBuckets(strand).stream()
        .anyMatch(
            bucket -> hasSeenOwner(bucket.shape()) || hasSeenOwner(node.read(strand, bucket)));
  }

  private boolean hasSeenOwner(@Nullable Slots bucket) {
    for (int entry = 0; bucket != null && entry < bucket.length(); entry += ENTRY_SLOTS) {
      if (bucket.get(entry + OWNER) instanceof Ref map && seen.contains(node.walks.resolve(map))) {
        return true;
      }
    }
    return false;
  }
}
