package io.oneheap.node.engine.garbage;

import io.oneheap.node.engine.cache.Handles;
import io.oneheap.node.engine.link.Memberships;
import io.oneheap.protocol.Ids;
import it.unimi.dsi.fastutil.longs.LongArrayList;

/** Lists, piece by piece, the mortal ids of some stripes that the node has handles for. */
final class IdWalk {
  private static final int MAX_PLACES_PER_ID = 16;

  /** The set of stripes. */
  final long stripes;

  private final Handles handles;
  private final Memberships memberships;
  private int nextPlace;
  private boolean hasMore = true;

  IdWalk(Handles handles, Memberships memberships, long stripes) {
    this.handles = handles;
    this.memberships = memberships;
    this.stripes = stripes;
    this.nextPlace = stripes == 0 ? handles.placeCount() : 0;
  }

  /** Returns whether places were left after the last piece. */
  boolean hasMore() {
    return hasMore;
  }

  long[] nextPiece(int maxIds) {
    LongArrayList piece = new LongArrayList();
    int end = Math.min(handles.placeCount(), nextPlace + MAX_PLACES_PER_ID * maxIds);
    while (nextPlace < end && piece.size() < maxIds) {
      long id = handles.idAt(nextPlace++);
      if (Ids.isMortal(id) && (memberships.of(id).bit() & stripes) != 0) {
        piece.add(id);
      }
    }
    hasMore = nextPlace < handles.placeCount();
    return piece.toLongArray();
  }
}
