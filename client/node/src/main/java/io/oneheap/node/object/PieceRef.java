package io.oneheap.node.object;

import io.oneheap.protocol.Ref;
import org.jspecify.annotations.Nullable;

/** A reference that was read from a {@link Piece}. It gets a handle only if it is followed. */
public final class PieceRef extends Ref {
  /** The node reports this id to the heap's collector for as long as the piece lives. */
  @SuppressWarnings("unused")
  private final Piece piece;

  public volatile @Nullable Handle handle;

  PieceRef(long id, Piece piece) {
    super(id);
    this.piece = piece;
  }
}
