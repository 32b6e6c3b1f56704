package io.oneheap.node.engine.garbage;

import io.oneheap.node.engine.cache.Handles;
import io.oneheap.node.engine.link.Memberships;
import io.oneheap.node.object.Piece;
import io.oneheap.protocol.Ids;
import it.unimi.dsi.fastutil.longs.LongArrayFIFOQueue;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayDeque;
import java.util.Queue;

/** Lists, piece by piece, the mortal ids of some stripes that the node refers to. */
final class IdWalk {
  private static final int MAX_PLACES_PER_ID = 16;

  /** The set of stripes. */
  final long stripes;

  private final Handles handles;
  private final Memberships memberships;

  /** These come first, since one may give an id a handle, and then go. */
  private final Queue<Piece> encoded;

  private final LongArrayFIFOQueue decoded = new LongArrayFIFOQueue();
  private int nextPlace;
  private boolean hasMore = true;

  IdWalk(Handles handles, Memberships memberships, long stripes) {
    this.handles = handles;
    this.memberships = memberships;
    this.stripes = stripes;
    this.encoded = stripes == 0 ? new ArrayDeque<>() : handles.pieces.list();
    this.nextPlace = stripes == 0 ? handles.placeCount() : 0;
  }

  /** Returns whether places were left after the last piece. */
  boolean hasMore() {
    return hasMore;
  }

  long[] nextPiece(int maxIds) {
    LongArrayList piece = new LongArrayList();
    for (int left = MAX_PLACES_PER_ID * maxIds;
        left > 0 && hasNext() && piece.size() < maxIds;
        left--) {
      long id = decoded.isEmpty() ? handles.idAt(nextPlace++) : decoded.dequeueLong();
      if (Ids.isMortal(id) && (memberships.of(id).bit() & stripes) != 0) {
        piece.add(id);
      }
    }
    hasMore = hasNext();
    return piece.toLongArray();
  }

  private boolean hasNext() {
    while (decoded.isEmpty() && !encoded.isEmpty()) {
      encoded.remove().forEachId(decoded::enqueue);
    }
    return !decoded.isEmpty() || nextPlace < handles.placeCount();
  }
}
