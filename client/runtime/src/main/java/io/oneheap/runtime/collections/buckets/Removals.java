package io.oneheap.runtime.collections.buckets;

import io.oneheap.node.api.Node;
import io.oneheap.runtime.collections.contents.ReadAhead;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The entries that one {@code removeIf} on a concurrent map has chosen, saved many to a batch. */
final class Removals {
  /** With a value, the entry goes only if it still has that value. */
  record Removal(Object key, @Nullable Object value) {}

  private final BulkWrites<?, ?> writes;
  private final Node node;
  private List<Removal> waiting = new ArrayList<>();
  private int window = 1;
  private boolean anyRemoved;

  Removals(BulkWrites<?, ?> writes, Node node) {
    this.writes = writes;
    this.node = node;
  }

  void add(Object key, @Nullable Object value) {
    waiting.add(new Removal(key, value));
    if (waiting.size() >= window) {
      save();
    }
  }

  /** Removes those that wait. Returns whether any entry has been removed so far. */
  boolean save() {
    if (!waiting.isEmpty()) {
      List<Removal> due = waiting;
      waiting = new ArrayList<>();
      window = ReadAhead.maxWindow(node);
      anyRemoved |= writes.removeAll(due);
    }
    return anyRemoved;
  }
}
