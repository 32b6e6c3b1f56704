package io.oneheap.protocol.message;

import io.oneheap.protocol.Input;
import io.oneheap.protocol.Output;
import io.oneheap.protocol.Release;
import io.oneheap.protocol.net.StripeList;
import io.oneheap.protocol.net.Topology;

/** Writes and reads {@link SessionMessages}. */
public final class SessionCodec {
  private static final int LEVEL = Tags.SESSION;
  private static final int PING = Tags.SESSION + 1;
  private static final int CHECK_IN = Tags.SESSION + 2;
  private static final int CHECKED_IN = Tags.SESSION + 3;
  private static final int RENEW = Tags.SESSION + 4;
  private static final int LEAVE = Tags.SESSION + 5;
  private static final int INSPECTED = Tags.SESSION + 6;
  private static final int ROLE = Tags.SESSION + 7;
  private static final int REJECTED = Tags.SESSION + 8;
  private static final int WELCOME = Tags.SESSION + 9;
  private static final int EXPIRED = Tags.SESSION + 10;
  private static final int RENEWED = Tags.SESSION + 11;
  private static final int INSPECT = Tags.SESSION + 12;
  private static final int PONG = Tags.SESSION + 13;
  private static final int COMPLAIN = Tags.SESSION + 14;
  private static final int ERA = Tags.SESSION + 15;

  private SessionCodec() {}

  /** Writes what a node sends. */
  public interface ToStripeWriter extends SessionMessages.ToStripe, MessageSink {
    @Override
    default void ping() {
      begin(PING);
    }

    @Override
    default void complain() {
      begin(COMPLAIN);
    }

    @Override
    default void checkIn(CheckIn checkIn) {
      begin(CHECK_IN)
          .writeVar(checkIn.view())
          .writeFixed(checkIn.incarnation())
          .writeBoolean(checkIn.joining())
          .writeVar(checkIn.connection())
          .writeVar(checkIn.highestStamp())
          .writeVar(checkIn.lastChange())
          .writeVar(checkIn.era())
          .writeText(checkIn.name());
    }

    @Override
    default void checkedIn() {
      begin(CHECKED_IN);
    }

    @Override
    default void renew(long sentAt) {
      begin(RENEW).writeFixed(sentAt);
    }

    @Override
    default void leave() {
      begin(LEAVE);
    }

    @Override
    default void inspected(long ticket, Input report) {
      begin(INSPECTED).writeVar(ticket).writeSized(report);
    }
  }

  static void readToStripe(int tag, Input in, SessionMessages.ToStripe to) {
    switch (tag) {
      case PING -> to.ping();
      case COMPLAIN -> to.complain();
      case CHECK_IN ->
          to.checkIn(
              new CheckIn(
                  in.readVar(),
                  in.readFixed(),
                  in.readBoolean(),
                  in.readVar(),
                  in.readVar(),
                  in.readVar(),
                  in.readVar(),
                  in.readText()));
      case CHECKED_IN -> to.checkedIn();
      case RENEW -> to.renew(in.readFixed());
      case LEAVE -> to.leave();
      case INSPECTED -> to.inspected(in.readVar(), in.readSized());
      default -> throw Tags.unknown(tag);
    }
  }

  /** Writes what a server sends. */
  public interface ToNodeWriter extends SessionMessages.ToNode, MessageSink {
    @Override
    default void role(Role role) {
      Output out = begin(ROLE).writeFixed(role.heap()).writeVar(role.view());
      role.stripes().write(out.writeBoolean(role.active()));
      out.writeVar(role.stripe()).writeVar(role.self()).writeVar(role.batchBytes());
    }

    @Override
    default void pong() {
      begin(PONG);
    }

    @Override
    default void rejected(String reason) {
      begin(REJECTED).writeText(reason);
    }

    @Override
    default void era(long era) {
      begin(ERA).writeVar(era);
    }

    @Override
    default void level(int level) {
      begin(LEVEL).writeVar(level);
    }

    @Override
    default void welcome(long lastBatch, long leaseNanos, long through, ActiveClock clock) {
      begin(WELCOME)
          .writeVar(lastBatch)
          .writeVar(leaseNanos)
          .writeVar(through)
          .writeFixed(clock.timeline())
          .writeSigned(clock.elapsedMillis())
          .writeSigned(clock.wallMillis());
    }

    @Override
    default void expired(long lastBatch, long through) {
      begin(EXPIRED).writeSigned(lastBatch).writeVar(through);
    }

    @Override
    default void renewed(long sentAt) {
      begin(RENEWED).writeFixed(sentAt);
    }

    @Override
    default void inspect(long ticket, boolean threads) {
      begin(INSPECT).writeVar(ticket).writeBoolean(threads);
    }
  }

  static void readToNode(int tag, Input in, SessionMessages.ToNode to) {
    switch (tag) {
      case ROLE -> to.role(readRole(in));
      case PONG -> to.pong();
      case REJECTED -> to.rejected(in.readText());
      case LEVEL -> to.level(Release.readLevel(in));
      case ERA -> to.era(in.readVar());
      case WELCOME -> to.welcome(in.readVar(), in.readVar(), in.readVar(), readClock(in));
      case EXPIRED -> to.expired(in.readSigned(), in.readVar());
      case RENEWED -> to.renewed(in.readFixed());
      case INSPECT -> to.inspect(in.readVar(), in.readBoolean());
      default -> throw Tags.unknown(tag);
    }
  }

  private static Role readRole(Input in) {
    long heap = in.readFixed();
    long view = in.readVar();
    boolean active = in.readBoolean();
    StripeList stripes = StripeList.read(in);
    Topology topology = stripes.topology();
    int stripe = in.readInt(topology.count() - 1);
    int self = in.readInt(topology.servers(stripe).size() - 1);
    return new Role(heap, view, active, stripe, self, stripes, in.readVar());
  }

  private static ActiveClock readClock(Input in) {
    return new ActiveClock(in.readFixed(), in.readSigned(), in.readSigned());
  }
}
