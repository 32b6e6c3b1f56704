package io.oneheap.node.object;

import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Queue;
import java.util.Set;
import java.util.WeakHashMap;

/**
 * A node's live {@link Piece}s, which are the only references that have no handles. Thread-safe.
 */
public final class Pieces {
  private final Set<Piece> live = Collections.newSetFromMap(new WeakHashMap<>());

  synchronized Piece add(Piece piece) {
    live.add(piece);
    return piece;
  }

  public synchronized boolean isEmpty() {
    return live.isEmpty();
  }

  public synchronized Queue<Piece> list() {
    return new ArrayDeque<>(live);
  }
}
