package io.oneheap.protocol.message;

import io.oneheap.protocol.Ids;
import io.oneheap.protocol.Input;

/** Writes and reads {@link CoverMessages}. */
public final class CoverCodec {
  private static final int COVER = Tags.COVER + 1;
  private static final int COVERS_RETURNED = Tags.COVER + 2;
  private static final int COVERED = Tags.COVER + 3;
  private static final int UNCOVERED = Tags.COVER + 4;
  private static final int RECALL_COVERS = Tags.COVER + 5;
  private static final int COVER_LIMIT = Tags.COVER + 6;
  private static final int WAITED_FOR = Tags.COVER + 7;
  private static final int WILL_CHANGE = Tags.COVER + 8;
  private static final int CALM = Tags.COVER + 9;
  private static final int CALM_ENDS = Tags.COVER + 10;
  private static final int CALM_IS_LONG = Tags.COVER + 11;

  private CoverCodec() {}

  /** Writes what a node sends. */
  public interface ToStripeWriter extends CoverMessages.ToStripe, MessageSink {
    @Override
    default void cover(long lock, long[] ids) {
      Ids.writeAll(begin(COVER).writeVar(lock), ids);
    }

    @Override
    default void coversReturned(long ticket) {
      begin(COVERS_RETURNED).writeVar(ticket);
    }

    @Override
    default void waitedFor(long id) {
      begin(WAITED_FOR).writeVar(id);
    }

    @Override
    default void willChange(long id) {
      begin(WILL_CHANGE).writeVar(id);
    }
  }

  static void readToStripe(int tag, Input in, CoverMessages.ToStripe to) {
    switch (tag) {
      case COVER -> to.cover(Ids.read(in), Ids.readAll(in));
      case COVERS_RETURNED -> to.coversReturned(in.readVar());
      case WAITED_FOR -> to.waitedFor(Ids.read(in));
      case WILL_CHANGE -> to.willChange(Ids.read(in));
      default -> throw Tags.unknown(tag);
    }
  }

  /** Writes what a server sends. */
  public interface ToNodeWriter extends CoverMessages.ToNode, MessageSink {
    @Override
    default void covered(long lock, long[] ids) {
      Ids.writeAll(begin(COVERED).writeVar(lock), ids);
    }

    @Override
    default void uncovered(long id) {
      begin(UNCOVERED).writeVar(id);
    }

    @Override
    default void recallCovers(long ticket) {
      begin(RECALL_COVERS).writeVar(ticket);
    }

    @Override
    default void coverLimit(long stamp) {
      begin(COVER_LIMIT).writeVar(stamp);
    }

    @Override
    default void calm(long id) {
      begin(CALM).writeVar(id);
    }

    @Override
    default void calmEnds(long id) {
      begin(CALM_ENDS).writeVar(id);
    }

    @Override
    default void calmIsLong() {
      begin(CALM_IS_LONG);
    }
  }

  static void readToNode(int tag, Input in, CoverMessages.ToNode to) {
    switch (tag) {
      case COVERED -> to.covered(Ids.read(in), Ids.readAll(in));
      case UNCOVERED -> to.uncovered(Ids.read(in));
      case RECALL_COVERS -> to.recallCovers(in.readVar());
      case COVER_LIMIT -> to.coverLimit(in.readVar());
      case CALM -> to.calm(Ids.read(in));
      case CALM_ENDS -> to.calmEnds(Ids.read(in));
      case CALM_IS_LONG -> to.calmIsLong();
      default -> throw Tags.unknown(tag);
    }
  }
}
