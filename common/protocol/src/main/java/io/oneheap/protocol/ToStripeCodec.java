package io.oneheap.protocol;

import io.oneheap.protocol.net.Connection;
import java.util.ArrayList;
import java.util.List;

/** Writes and reads a node's messages. */
public final class ToStripeCodec extends FrameWriter implements ToStripe {
  private static final int PING = 1;
  private static final int CHECK_IN = 2;
  private static final int CLAIM = 3;
  private static final int CHECKED_IN = 4;
  private static final int BATCH = 5;
  private static final int ACQUIRE = 6;
  private static final int WITHDRAW = 20;
  private static final int PARTLY_SAVED = 27;
  private static final int GIVE_BACK = 7;
  private static final int FETCH = 8;
  private static final int DROP = 9;
  private static final int SCAN = 10;
  private static final int RENEW = 11;
  private static final int LEAVE = 12;
  private static final int PROBE = 13;
  private static final int BUSY = 14;
  private static final int OPEN_MOMENT = 15;
  private static final int FETCH_AT = 16;
  private static final int SCAN_AT = 17;
  private static final int HOLDS = 19;
  private static final int LEND = 30;
  private static final int SUBSCRIBE = 31;
  private static final int AWAIT = 35;
  private static final int CALL = 40;
  private static final int DECLINE = 41;
  private static final int CONFIRM_CALLS = 42;
  private static final int INSPECTED = 50;

  public ToStripeCodec(Connection connection) {
    super(connection);
  }

  /** Reads one message and passes it on. A batch's changes are left for the receiver to check. */
  public static void read(Input in, ToStripe to) {
    int tag = in.readByte();
    switch (tag) {
      case PING -> to.ping();
      case CHECK_IN ->
          to.checkIn(
              new CheckIn(
                  in.readVar(),
                  in.readFixed(),
                  in.readBoolean(),
                  in.readVar(),
                  in.readVar(),
                  in.readText()));
      case CLAIM -> to.claim(Ids.read(in), Mode.read(in), in.readVar());
      case CHECKED_IN -> to.checkedIn();
      case BATCH -> {
        long number = in.readVar();
        to.batch(number, number - in.readVar(), Premises.read(in), in.readSized());
      }
      case ACQUIRE -> to.acquire(Ids.read(in), Mode.read(in), readWants(in));
      case WITHDRAW -> to.withdraw(Ids.read(in));
      case PARTLY_SAVED -> to.partlySaved(Ids.read(in), in.readText());
      case LEND -> to.lend(Ids.read(in), readWants(in));
      case GIVE_BACK -> to.giveBack(Ids.read(in), in.readVar(), Mode.read(in), in.readVar());
      case FETCH -> to.fetch(readWants(in));
      case AWAIT -> to.await(Ids.read(in));
      case SUBSCRIBE -> to.subscribe(Ids.read(in), in.readInt(Limits.PUSHES));
      case DROP -> to.drop(Ids.readAll(in));
      case SCAN ->
          to.scan(in.readVar(), Ids.read(in), in.readVar(), in.readInt(Limits.IDS_PER_MESSAGE));
      case RENEW -> to.renew(in.readFixed());
      case LEAVE -> to.leave();
      case PROBE -> to.probe(Ids.read(in), in.readInt(Integer.MAX_VALUE));
      case BUSY -> to.busy(Ids.read(in), in.readVar());
      case OPEN_MOMENT -> to.openMoment(in.readVar());
      case FETCH_AT -> to.fetchAt(in.readVar(), in.readVar(), Ids.readAll(in));
      case SCAN_AT ->
          to.scanAt(
              in.readVar(),
              in.readVar(),
              in.readVar(),
              Ids.read(in),
              in.readVar(),
              in.readInt(Limits.IDS_PER_MESSAGE));
      case HOLDS -> to.holds(Ids.readAll(in), in.readBoolean());
      case CALL -> to.call(Ids.read(in), in.readVar(), in.readSized());
      case DECLINE -> to.decline(in.readFixed(), in.readVar());
      case CONFIRM_CALLS -> to.confirmCalls(in.readVar(), Ids.readAll(in));
      case INSPECTED -> to.inspected(in.readVar(), in.readSized());
      default -> throw new MalformedException("unknown message " + tag);
    }
  }

  @Override
  public void ping() {
    begin(PING);
  }

  @Override
  public void checkIn(CheckIn checkIn) {
    begin(CHECK_IN)
        .writeVar(checkIn.view())
        .writeFixed(checkIn.incarnation())
        .writeBoolean(checkIn.joining())
        .writeVar(checkIn.connection())
        .writeVar(checkIn.highestStamp())
        .writeText(checkIn.name());
  }

  @Override
  public void claim(long lock, Mode mode, long token) {
    begin(CLAIM).writeVar(lock).writeChoice(mode).writeVar(token);
  }

  @Override
  public void checkedIn() {
    begin(CHECKED_IN);
  }

  @Override
  public void batch(long number, long confirmed, Premises premises, Input changes) {
    premises.write(begin(BATCH).writeVar(number).writeVar(number - confirmed)).writeSized(changes);
  }

  @Override
  public void acquire(long lock, Mode mode, List<Want> wants) {
    writeWants(begin(ACQUIRE).writeVar(lock).writeChoice(mode), wants);
  }

  @Override
  public void partlySaved(long lock, String site) {
    begin(PARTLY_SAVED).writeVar(lock).writeText(site);
  }

  @Override
  public void withdraw(long lock) {
    begin(WITHDRAW).writeVar(lock);
  }

  @Override
  public void lend(long lock, List<Want> wants) {
    writeWants(begin(LEND).writeVar(lock), wants);
  }

  @Override
  public void giveBack(long lock, long token, Mode keep, long afterBatch) {
    begin(GIVE_BACK).writeVar(lock).writeVar(token).writeChoice(keep).writeVar(afterBatch);
  }

  @Override
  public void fetch(List<Want> wants) {
    writeWants(begin(FETCH), wants);
  }

  @Override
  public void await(long id) {
    begin(AWAIT).writeVar(id);
  }

  @Override
  public void subscribe(long id, int changes) {
    begin(SUBSCRIBE).writeVar(id).writeVar(changes);
  }

  @Override
  public void drop(long[] ids) {
    Ids.writeAll(begin(DROP), ids);
  }

  @Override
  public void scan(long request, long map, long afterBucket, int limit) {
    begin(SCAN).writeVar(request).writeVar(map).writeVar(afterBucket).writeVar(limit);
  }

  @Override
  public void renew(long sentAt) {
    begin(RENEW).writeFixed(sentAt);
  }

  @Override
  public void leave() {
    begin(LEAVE);
  }

  @Override
  public void probe(long lock, int number) {
    begin(PROBE).writeVar(lock).writeVar(number);
  }

  @Override
  public void busy(long lock, long ticket) {
    begin(BUSY).writeVar(lock).writeVar(ticket);
  }

  @Override
  public void openMoment(long moment) {
    begin(OPEN_MOMENT).writeVar(moment);
  }

  @Override
  public void fetchAt(long moment, long stamp, long[] ids) {
    Ids.writeAll(begin(FETCH_AT).writeVar(moment).writeVar(stamp), ids);
  }

  @Override
  public void scanAt(long moment, long stamp, long request, long map, long afterBucket, int limit) {
    begin(SCAN_AT)
        .writeVar(moment)
        .writeVar(stamp)
        .writeVar(request)
        .writeVar(map)
        .writeVar(afterBucket)
        .writeVar(limit);
  }

  @Override
  public void holds(long[] ids, boolean more) {
    Ids.writeAll(begin(HOLDS), ids).writeBoolean(more);
  }

  @Override
  public void call(long lock, long number, Input parcel) {
    begin(CALL).writeVar(lock).writeVar(number).writeSized(parcel);
  }

  @Override
  public void decline(long caller, long number) {
    begin(DECLINE).writeFixed(caller).writeVar(number);
  }

  @Override
  public void confirmCalls(long through, long[] open) {
    Ids.writeAll(begin(CONFIRM_CALLS).writeVar(through), open);
  }

  @Override
  public void inspected(long ticket, Input report) {
    begin(INSPECTED).writeVar(ticket).writeSized(report);
  }

  private static void writeWants(Output out, List<Want> wants) {
    out.writeVar(wants.size());
    for (Want want : wants) {
      out.writeVar(want.id()).writeSigned(want.stamp());
    }
  }

  private static List<Want> readWants(Input in) {
    int count = in.readCount(Limits.IDS_PER_MESSAGE);
    List<Want> wants = new ArrayList<>(count);
    for (int i = 0; i < count; i++) {
      wants.add(new Want(Ids.read(in), in.readSigned()));
    }
    return wants;
  }
}
