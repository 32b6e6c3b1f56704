package io.oneheap.runtime.watch;

import static java.util.Objects.requireNonNull;

import io.oneheap.CollectedException;
import io.oneheap.node.api.Node;
import io.oneheap.node.engine.cache.Watches.Watcher;
import io.oneheap.node.object.Handle;
import io.oneheap.node.object.Slots;
import io.oneheap.node.section.Strand;
import io.oneheap.protocol.Body;
import io.oneheap.protocol.Composite;
import io.oneheap.protocol.Ref;
import io.oneheap.runtime.sharing.Shared;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a watcher on an object and on all its parts, as those come and go. Whatever a part refers
 * to is a part too, unless a field leads straight from one of the program's objects to another.
 * That could lead to the whole heap. One thread at a time may use this.
 */
final class Parts {
  private static final int FETCHED_TOGETHER = 256;

  /** A part as it was last read. If it {@code isFixed}, no change can give it other parts. */
  private record Part(List<Handle> inner, boolean isFixed) {
    static final Part UNREAD = new Part(List.of(), false);
    static final Part LEAF = new Part(List.of(), true);
  }

  private final Node node = Shared.node();
  private final Handle whole;
  private final Watcher watcher;
  private final Map<Handle, Part> parts = new HashMap<>();
  private final Set<Handle> toRead = new LinkedHashSet<>();
  private boolean mayHaveStrays;

  Parts(Handle whole, Watcher watcher) {
    this.whole = whole;
    this.watcher = watcher;
    add(whole);
  }

  private void add(Handle handle) {
    if (parts.putIfAbsent(handle, Part.UNREAD) == null) {
      toRead.add(handle);
    }
  }

  /** Notes what has changed, for {@link #update}. */
  void takeChanges(Strand strand) {
    for (Handle changed : node.watches.takeChanged(strand, watcher)) {
      if (!parts.getOrDefault(changed, Part.LEAF).isFixed) {
        toRead.add(changed);
      }
    }
  }

  /** Reads and watches the parts that are new or changed. If it throws, a later call goes on. */
  void update(Strand strand) {
    while (!toRead.isEmpty()) {
      List<Handle> some = toRead.stream().limit(FETCHED_TOGETHER).toList();
      node.watches.prefetch(some);
      for (Handle handle : some) {
        Part part = readUnlessCollected(strand, handle);
        List<Handle> before = requireNonNull(parts.put(handle, part)).inner;
        int kept = startsWith(part.inner, before) ? before.size() : 0;
        mayHaveStrays |= kept < before.size();
        part.inner.subList(kept, part.inner.size()).forEach(this::add);
        toRead.remove(handle);
      }
    }
    if (mayHaveStrays) {
      keepOnly(reachable());
      mayHaveStrays = false;
    }
  }

  void unwatch() {
    keepOnly(Set.of());
    toRead.clear();
    mayHaveStrays = false;
  }

  private static boolean startsWith(List<Handle> list, List<Handle> start) {
    return list.size() >= start.size() && list.subList(0, start.size()).equals(start);
  }

  private Part readUnlessCollected(Strand strand, Handle handle) {
    try {
      return read(strand, handle);
    } catch (CollectedException e) {
      if (handle.equals(whole)) {
        throw e;
      }
      return Part
          .UNREAD; // Something was unlinked while the node was away, and news of that is due.
    }
  }

  private Part read(Strand strand, Handle handle) {
    Makeup makeup = makeupOf(strand, handle);
    if (makeup == Makeup.BUCKETS) {
      node.watches.watchEntries(strand, watcher, handle);
      return Part.LEAF;
    }
    Slots version = node.watches.watch(strand, watcher, handle);
    if (version.width() != Body.VALUES) {
      return Part.LEAF;
    } else if (makeup == Makeup.QUEUE) {
      return new Part(List.of(node.resolve(version, 0)), true);
    }
    List<Handle> inner = new ArrayList<>();
    for (int slot = 0; slot < version.length(); slot++) {
      Object value = version.get(slot);
      boolean isLink =
          makeup == Makeup.FIELDS
              && value instanceof Handle other
              && makeupOf(strand, other) == Makeup.FIELDS;
      if (!isLink) {
        addObjects(value, inner);
      }
    }
    return new Part(List.copyOf(inner), false);
  }

  private Makeup makeupOf(Strand strand, Handle handle) {
    if (handle.type() == 0) {
      node.read(strand, handle);
    }
    return Makeup.of(handle.type());
  }

  /** A value such as a {@code List.of} lies in the slot itself. */
  private void addObjects(@Nullable Object value, List<Handle> found) {
    if (value instanceof Ref reference) {
      found.add(node.walks.resolve(reference));
    } else if (value instanceof Composite composite) {
      composite.parts().forEach(part -> addObjects(part, found));
    }
  }

  private Set<Handle> reachable() {
    Set<Handle> found = new HashSet<>(Set.of(whole));
    Queue<Handle> next = new ArrayDeque<>(found);
    while (!next.isEmpty()) {
      for (Handle inner : requireNonNull(parts.get(next.remove())).inner) {
        if (found.add(inner)) {
          next.add(inner);
        }
      }
    }
    return found;
  }

  private void keepOnly(Set<Handle> kept) {
    for (Handle handle : parts.keySet()) {
      if (!kept.contains(handle)) {
        node.watches.unwatch(watcher, handle);
      }
    }
    parts.keySet().retainAll(kept);
  }
}
