package io.oneheap.protocol.message;

import io.oneheap.protocol.Ids;
import io.oneheap.protocol.Input;
import io.oneheap.protocol.Limits;

/** Writes and reads {@link MomentMessages}. */
public final class MomentCodec {
  private static final int OPEN_MOMENT = Tags.MOMENT + 1;
  private static final int FETCH_AT = Tags.MOMENT + 2;
  private static final int SCAN_AT = Tags.MOMENT + 3;
  private static final int MOMENT_OPENED = Tags.MOMENT + 4;
  private static final int PAST_COPY = Tags.MOMENT + 5;
  private static final int MOMENT_LOST = Tags.MOMENT + 6;
  private static final int CLOSE_MOMENT = Tags.MOMENT + 7;
  private static final int FIX_MOMENT = Tags.MOMENT + 8;
  private static final int REQUIRE_RECENT = Tags.MOMENT + 9;

  private MomentCodec() {}

  /** Writes what a node sends. */
  public interface ToStripeWriter extends MomentMessages.ToStripe, MessageSink {
    @Override
    default void openMoment(long moment) {
      begin(OPEN_MOMENT).writeVar(moment);
    }

    @Override
    default void fixMoment(long moment, long stamp) {
      begin(FIX_MOMENT).writeVar(moment).writeVar(stamp);
    }

    @Override
    default void closeMoment(long moment) {
      begin(CLOSE_MOMENT).writeVar(moment);
    }

    @Override
    default void fetchAt(long moment, long stamp, long[] ids) {
      Ids.writeAll(begin(FETCH_AT).writeVar(moment).writeVar(stamp), ids);
    }

    @Override
    default void requireRecent(long moment, long stamp, long ageMillis, long[] ids) {
      Ids.writeAll(begin(REQUIRE_RECENT).writeVar(moment).writeVar(stamp).writeVar(ageMillis), ids);
    }

    @Override
    default void scanAt(
        long moment, long stamp, long request, long map, long afterBucket, int limit) {
      begin(SCAN_AT)
          .writeVar(moment)
          .writeVar(stamp)
          .writeVar(request)
          .writeVar(map)
          .writeVar(afterBucket)
          .writeVar(limit);
    }
  }

  static void readToStripe(int tag, Input in, MomentMessages.ToStripe to) {
    switch (tag) {
      case OPEN_MOMENT -> to.openMoment(in.readVar());
      case FIX_MOMENT -> to.fixMoment(in.readVar(), in.readVar());
      case CLOSE_MOMENT -> to.closeMoment(in.readVar());
      case FETCH_AT -> to.fetchAt(in.readVar(), in.readVar(), Ids.readAll(in));
      case REQUIRE_RECENT ->
          to.requireRecent(in.readVar(), in.readVar(), in.readVar(), Ids.readAll(in));
      case SCAN_AT ->
          to.scanAt(
              in.readVar(),
              in.readVar(),
              in.readVar(),
              Ids.read(in),
              in.readVar(),
              in.readInt(Limits.IDS_PER_MESSAGE));
      default -> throw Tags.unknown(tag);
    }
  }

  /** Writes what a server sends. */
  public interface ToNodeWriter extends MomentMessages.ToNode, MessageSink {
    @Override
    default void momentOpened(long moment) {
      begin(MOMENT_OPENED).writeVar(moment);
    }

    @Override
    default void pastCopy(long moment, long id, long stamp, int type, int hash, Input body) {
      begin(PAST_COPY)
          .writeVar(moment)
          .writeVar(id)
          .writeVar(stamp)
          .writeVar(type)
          .writeVar(hash)
          .writeSized(body);
    }

    @Override
    default void momentLost(long moment) {
      begin(MOMENT_LOST).writeVar(moment);
    }
  }

  static void readToNode(int tag, Input in, MomentMessages.ToNode to) {
    switch (tag) {
      case MOMENT_OPENED -> to.momentOpened(in.readVar());
      case PAST_COPY ->
          to.pastCopy(
              in.readVar(),
              Ids.read(in),
              in.readVar(),
              in.readInt(Integer.MAX_VALUE),
              in.readInt(Integer.MAX_VALUE),
              in.readSized());
      case MOMENT_LOST -> to.momentLost(in.readVar());
      default -> throw Tags.unknown(tag);
    }
  }
}
