package io.oneheap.protocol.message;

import io.oneheap.protocol.Ids;
import io.oneheap.protocol.Input;
import io.oneheap.protocol.Limits;
import io.oneheap.protocol.Output;
import io.oneheap.protocol.Want;
import java.util.List;

/** Writes and reads {@link CopyMessages}. */
public final class CopyCodec {
  private static final int FETCH = Tags.COPY + 1;
  private static final int SUBSCRIBE = Tags.COPY + 2;
  private static final int AWAIT = Tags.COPY + 3;
  private static final int DROP = Tags.COPY + 4;
  private static final int SCAN = Tags.COPY + 5;
  private static final int THROUGH = Tags.COPY + 6;
  private static final int COPY = Tags.COPY + 7;
  private static final int UNCHANGED = Tags.COPY + 8;
  private static final int PATCH = Tags.COPY + 9;
  private static final int INVALIDATE = Tags.COPY + 10;
  private static final int PAGE = Tags.COPY + 11;
  private static final int SEEN = Tags.COPY + 12;
  private static final int REACH = Tags.COPY + 13;
  private static final int FETCH_AHEAD = Tags.COPY + 14;
  private static final int PAGE_BEGINS = Tags.COPY + 15;

  private CopyCodec() {}

  /** Writes what a node sends. */
  public interface ToStripeWriter extends CopyMessages.ToStripe, MessageSink {
    @Override
    default void seen(long stamp) {
      begin(SEEN).writeVar(stamp);
    }

    @Override
    default void reach(long stamp) {
      begin(REACH).writeVar(stamp);
    }

    @Override
    default void fetch(List<Want> wants) {
      Want.writeAll(begin(FETCH), wants);
    }

    @Override
    default void subscribe(long id, int changes) {
      begin(SUBSCRIBE).writeVar(id).writeVar(changes);
    }

    @Override
    default void await(long id) {
      begin(AWAIT).writeVar(id);
    }

    @Override
    default void drop(long[] ids) {
      Ids.writeAll(begin(DROP), ids);
    }

    @Override
    default void scan(long request, long map, long afterBucket, int limit) {
      begin(SCAN).writeVar(request).writeVar(map).writeVar(afterBucket).writeVar(limit);
    }

    @Override
    default void fetchAhead(long request, List<Want> wants, int maxBytes, boolean withParts) {
      Output out = begin(FETCH_AHEAD).writeVar(request);
      Want.writeAll(out, wants);
      out.writeVar(maxBytes).writeBoolean(withParts);
    }
  }

  static void readToStripe(int tag, Input in, CopyMessages.ToStripe to) {
    switch (tag) {
      case SEEN -> to.seen(in.readVar());
      case REACH -> to.reach(in.readVar());
      case FETCH -> to.fetch(Want.readAll(in));
      case SUBSCRIBE -> to.subscribe(Ids.read(in), in.readInt(Limits.PUSHES));
      case AWAIT -> to.await(Ids.read(in));
      case DROP -> to.drop(Ids.readAll(in));
      case FETCH_AHEAD ->
          to.fetchAhead(
              in.readVar(), Want.readAll(in), in.readInt(Limits.AHEAD_BYTES), in.readBoolean());
      case SCAN ->
          to.scan(in.readVar(), Ids.read(in), in.readVar(), in.readInt(Limits.IDS_PER_MESSAGE));
      default -> throw Tags.unknown(tag);
    }
  }

  /** Writes what a server sends. */
  public interface ToNodeWriter extends CopyMessages.ToNode, MessageSink {
    @Override
    default void through(long stamp) {
      begin(THROUGH).writeVar(stamp);
    }

    @Override
    default void copy(long id, long stamp, int type, int hash, Input body) {
      begin(COPY).writeVar(id).writeVar(stamp).writeVar(type).writeVar(hash).writeSized(body);
    }

    @Override
    default void unchanged(long id, long stamp) {
      begin(UNCHANGED).writeVar(id).writeVar(stamp);
    }

    @Override
    default void patch(long id, long fromStamp, Input changes) {
      begin(PATCH).writeVar(id).writeVar(fromStamp).writeSized(changes);
    }

    @Override
    default void invalidate(long id) {
      begin(INVALIDATE).writeVar(id);
    }

    @Override
    default void pageBegins(long request) {
      begin(PAGE_BEGINS).writeVar(request);
    }

    @Override
    default void page(long request, long entries, long[] buckets, boolean more) {
      Ids.writeAll(begin(PAGE).writeVar(request).writeVar(entries), buckets).writeBoolean(more);
    }
  }

  static void readToNode(int tag, Input in, CopyMessages.ToNode to) {
    switch (tag) {
      case THROUGH -> to.through(in.readVar());
      case COPY ->
          to.copy(
              Ids.read(in),
              in.readVar(),
              in.readInt(Integer.MAX_VALUE),
              in.readInt(Integer.MAX_VALUE),
              in.readSized());
      case UNCHANGED -> to.unchanged(Ids.read(in), in.readVar());
      case PATCH -> to.patch(Ids.read(in), in.readVar(), in.readSized());
      case INVALIDATE -> to.invalidate(Ids.read(in));
      case PAGE_BEGINS -> to.pageBegins(in.readVar());
      case PAGE -> to.page(in.readVar(), in.readVar(), Ids.readAll(in), in.readBoolean());
      default -> throw Tags.unknown(tag);
    }
  }
}
