package io.oneheap.runtime.sharing;

import io.oneheap.node.state.Handle;
import io.oneheap.runtime.jvm.HashHeaders;
import io.oneheap.runtime.jvm.OwnCode;
import io.oneheap.runtime.spi.Kind;
import io.oneheap.runtime.spi.KindWithFields;
import io.oneheap.runtime.spi.Shareable;
import io.oneheap.runtime.types.Kinds;
import java.util.BitSet;
import java.util.EnumSet;
import java.util.IdentityHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The ids for one sharing. A collection or a lock has no slot for its identity hash, so other nodes
 * work that out from its id. The first instance gets the same hash here, if it has none yet.
 */
final class NewIds {
  private final int partition;
  private @Nullable Map<Object, Long> reserved;

  NewIds(int partition) {
    this.partition = partition;
  }

  /** Precedes the first use of an unshared object's identity hash by the sharing. */
  void reserve(Object instance) {
    if (goesById(instance) && HashHeaders.isUnhashed(instance)) {
      long id = Shared.node().newId(partition);
      HashHeaders.offer(instance, Shared.identityHashFor(id));
      reserved = reserved != null ? reserved : new IdentityHashMap<>(4);
      reserved.put(instance, id);
    }
  }

  /** Returns an id that no handle has had. */
  long take(Object instance) {
    Long id = reserved == null ? null : reserved.remove(instance);
    return id != null ? id : Shared.node().newId(partition);
  }

  /** Tells whether the {@code hashCode} of a new instance would differ from this one's. */
  static boolean hasOwnHash(Object instance, Handle handle) {
    return goesById(instance)
        && System.identityHashCode(instance) != Shared.identityHashFor(handle.id())
        && OwnCode.hashesByIdentity(instance.getClass());
  }

  private static boolean goesById(Object instance) {
    return (instance instanceof Shareable
            || instance instanceof BitSet
            || instance instanceof EnumSet)
        && Kinds.of(instance.getClass()) instanceof Kind kind
        && !(kind instanceof KindWithFields);
  }
}
