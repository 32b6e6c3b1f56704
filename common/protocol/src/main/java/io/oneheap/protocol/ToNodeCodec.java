package io.oneheap.protocol;

import io.oneheap.protocol.net.Address;
import io.oneheap.protocol.net.Connection;
import java.util.ArrayList;
import java.util.List;

/** Writes and reads a server's messages to a node. */
public final class ToNodeCodec extends FrameWriter implements ToNode {
  private static final int ROLE = 1;
  private static final int REJECTED = 2;
  private static final int WELCOME = 3;
  private static final int EXPIRED = 4;
  private static final int RENEWED = 5;
  private static final int SAVED = 6;
  private static final int REFUSED = 7;
  private static final int GRANT = 8;
  private static final int RECALL = 9;
  private static final int COPY = 10;
  private static final int UNCHANGED = 11;
  private static final int INVALIDATE = 12;
  private static final int PAGE = 13;
  private static final int PROBE = 14;
  private static final int BUSY = 15;
  private static final int MOMENT_OPENED = 16;
  private static final int PAST_COPY = 17;
  private static final int MOMENT_LOST = 18;
  private static final int REPORT = 19;
  private static final int UNREACHABLE = 20;
  private static final int THROUGH = 29;
  private static final int LENT = 30;
  private static final int PATCH = 31;
  private static final int SERVE = 40;
  private static final int ANSWERED = 41;
  private static final int ANSWERS_FORGOTTEN = 42;
  private static final int INSPECT = 50;
  private static final int MAX_SERVERS = 3;

  public ToNodeCodec(Connection connection) {
    super(connection);
  }

  /** Reads one message and passes it on. */
  public static void read(Input in, ToNode to) {
    int tag = in.readByte();
    switch (tag) {
      case ROLE -> to.role(readRole(in));
      case REJECTED -> to.rejected(in.readText());
      case WELCOME -> to.welcome(in.readVar(), in.readVar(), in.readVar());
      case THROUGH -> to.through(in.readVar());
      case EXPIRED -> to.expired(in.readSigned());
      case RENEWED -> to.renewed(in.readFixed());
      case SAVED -> to.saved(in.readVar(), in.readVar());
      case REFUSED -> to.refused(in.readVar(), Refusal.read(in));
      case GRANT -> to.grant(Ids.read(in), Mode.read(in), in.readVar());
      case RECALL -> to.recall(Ids.read(in), Mode.read(in));
      case LENT -> to.lent(Ids.read(in));
      case COPY ->
          to.copy(Ids.read(in), in.readVar(), in.readInt(Integer.MAX_VALUE), in.readSized());
      case UNCHANGED -> to.unchanged(Ids.read(in), in.readVar());
      case PATCH -> to.patch(Ids.read(in), in.readVar(), in.readSized());
      case INVALIDATE -> to.invalidate(Ids.read(in));
      case PAGE -> to.page(in.readVar(), in.readVar(), Ids.readAll(in), in.readBoolean());
      case PROBE -> to.probe(Ids.read(in), in.readVar());
      case BUSY -> to.busy(Ids.read(in), in.readInt(Integer.MAX_VALUE));
      case MOMENT_OPENED -> to.momentOpened(in.readVar());
      case PAST_COPY ->
          to.pastCopy(
              in.readVar(),
              Ids.read(in),
              in.readVar(),
              in.readInt(Integer.MAX_VALUE),
              in.readSized());
      case MOMENT_LOST -> to.momentLost(in.readVar());
      case REPORT -> to.report(in.readInt(Limits.IDS_PER_MESSAGE), in.readVar());
      case UNREACHABLE -> to.unreachable(Ids.readAll(in));
      case SERVE -> to.serve(Ids.read(in), in.readFixed(), in.readVar(), in.readSized());
      case ANSWERED -> to.answered(in.readVar(), in.readSized());
      case ANSWERS_FORGOTTEN -> to.answersForgotten();
      case INSPECT -> to.inspect(in.readVar(), in.readBoolean());
      default -> throw new MalformedException("unknown message " + tag);
    }
  }

  @Override
  public void role(Role role) {
    Output out = begin(ROLE).writeFixed(role.heap()).writeVar(role.view());
    out.writeBoolean(role.active()).writeVar(role.servers().size());
    role.servers().forEach(server -> out.writeText(server.toString()));
    out.writeVar(role.self());
  }

  private static Role readRole(Input in) {
    long heap = in.readFixed();
    long view = in.readVar();
    boolean active = in.readBoolean();
    List<Address> servers = new ArrayList<>();
    for (int count = in.readInt(MAX_SERVERS); count > 0; count--) {
      try {
        servers.add(Address.parse(in.readText()));
      } catch (IllegalArgumentException e) {
        throw new MalformedException("a server's address is malformed");
      }
    }
    return new Role(heap, view, active, in.readInt(servers.size() - 1), servers);
  }

  @Override
  public void rejected(String reason) {
    begin(REJECTED).writeText(reason);
  }

  @Override
  public void welcome(long lastBatch, long leaseNanos, long through) {
    begin(WELCOME).writeVar(lastBatch).writeVar(leaseNanos).writeVar(through);
  }

  @Override
  public void through(long stamp) {
    begin(THROUGH).writeVar(stamp);
  }

  @Override
  public void expired(long lastBatch) {
    begin(EXPIRED).writeSigned(lastBatch);
  }

  @Override
  public void renewed(long sentAt) {
    begin(RENEWED).writeFixed(sentAt);
  }

  @Override
  public void saved(long number, long stamp) {
    begin(SAVED).writeVar(number).writeVar(stamp);
  }

  @Override
  public void refused(long number, Refusal reason) {
    begin(REFUSED).writeVar(number).writeChoice(reason);
  }

  @Override
  public void grant(long lock, Mode mode, long token) {
    begin(GRANT).writeVar(lock).writeChoice(mode).writeVar(token);
  }

  @Override
  public void recall(long lock, Mode keep) {
    begin(RECALL).writeVar(lock).writeChoice(keep);
  }

  @Override
  public void lent(long lock) {
    begin(LENT).writeVar(lock);
  }

  @Override
  public void copy(long id, long stamp, int type, Input body) {
    begin(COPY).writeVar(id).writeVar(stamp).writeVar(type).writeSized(body);
  }

  @Override
  public void unchanged(long id, long stamp) {
    begin(UNCHANGED).writeVar(id).writeVar(stamp);
  }

  @Override
  public void patch(long id, long fromStamp, Input changes) {
    begin(PATCH).writeVar(id).writeVar(fromStamp).writeSized(changes);
  }

  @Override
  public void invalidate(long id) {
    begin(INVALIDATE).writeVar(id);
  }

  @Override
  public void page(long request, long entries, long[] buckets, boolean more) {
    Ids.writeAll(begin(PAGE).writeVar(request).writeVar(entries), buckets).writeBoolean(more);
  }

  @Override
  public void probe(long lock, long ticket) {
    begin(PROBE).writeVar(lock).writeVar(ticket);
  }

  @Override
  public void busy(long lock, int number) {
    begin(BUSY).writeVar(lock).writeVar(number);
  }

  @Override
  public void momentOpened(long moment) {
    begin(MOMENT_OPENED).writeVar(moment);
  }

  @Override
  public void pastCopy(long moment, long id, long stamp, int type, Input body) {
    begin(PAST_COPY).writeVar(moment).writeVar(id).writeVar(stamp).writeVar(type).writeSized(body);
  }

  @Override
  public void momentLost(long moment) {
    begin(MOMENT_LOST).writeVar(moment);
  }

  @Override
  public void report(int pieceIds, long gainBytes) {
    begin(REPORT).writeVar(pieceIds).writeVar(gainBytes);
  }

  @Override
  public void unreachable(long[] ids) {
    Ids.writeAll(begin(UNREACHABLE), ids);
  }

  @Override
  public void serve(long lock, long caller, long number, Input parcel) {
    begin(SERVE).writeVar(lock).writeFixed(caller).writeVar(number).writeSized(parcel);
  }

  @Override
  public void answered(long number, Input parcel) {
    begin(ANSWERED).writeVar(number).writeSized(parcel);
  }

  @Override
  public void answersForgotten() {
    begin(ANSWERS_FORGOTTEN);
  }

  @Override
  public void inspect(long ticket, boolean threads) {
    begin(INSPECT).writeVar(ticket).writeBoolean(threads);
  }
}
