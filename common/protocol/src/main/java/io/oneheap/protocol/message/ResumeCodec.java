package io.oneheap.protocol.message;

import io.oneheap.protocol.Ids;
import io.oneheap.protocol.Input;
import io.oneheap.protocol.KeptRuns;
import io.oneheap.protocol.RunFilter;

/** Writes and reads {@link ResumeMessages}. */
public final class ResumeCodec {
  private static final int KEEP = Tags.RESUME + 1;
  private static final int KEEP_SINCE = Tags.RESUME + 2;
  private static final int KEPT = Tags.RESUME + 3;
  private static final int HELD_UP = Tags.RESUME + 4;
  private static final int KEEP_UNNAMED = Tags.RESUME + 8;
  private static final int NAMED = Tags.RESUME + 9;
  private static final int NAME_COPIES = Tags.RESUME + 10;

  private ResumeCodec() {}

  /** Writes what a node sends. */
  public interface ToStripeWriter extends ResumeMessages.ToStripe, MessageSink {
    @Override
    default void keep(long[] runs) {
      KeptRuns.write(begin(KEEP), runs);
    }

    @Override
    default void keepSince(long through) {
      begin(KEEP_SINCE).writeVar(through);
    }

    @Override
    default void keepUnnamed(long through, RunFilter copies) {
      copies.write(begin(KEEP_UNNAMED).writeVar(through));
    }

    @Override
    default void named(boolean isAll) {
      begin(NAMED).writeBoolean(isAll);
    }
  }

  static void readToStripe(int tag, Input in, ResumeMessages.ToStripe to) {
    switch (tag) {
      case KEEP -> to.keep(KeptRuns.read(in));
      case KEEP_UNNAMED -> to.keepUnnamed(in.readVar(), RunFilter.read(in));
      case NAMED -> to.named(in.readBoolean());
      case KEEP_SINCE -> to.keepSince(in.readVar());
      default -> throw Tags.unknown(tag);
    }
  }

  /** Writes what a server sends. */
  public interface ToNodeWriter extends ResumeMessages.ToNode, MessageSink {
    @Override
    default void kept() {
      begin(KEPT);
    }

    @Override
    default void nameCopies() {
      begin(NAME_COPIES);
    }

    @Override
    default void heldUp(long lock) {
      begin(HELD_UP).writeVar(lock);
    }
  }

  static void readToNode(int tag, Input in, ResumeMessages.ToNode to) {
    switch (tag) {
      case NAME_COPIES -> to.nameCopies();
      case KEPT -> to.kept();
      case HELD_UP -> to.heldUp(Ids.read(in));
      default -> throw Tags.unknown(tag);
    }
  }
}
