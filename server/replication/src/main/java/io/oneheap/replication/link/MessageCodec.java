package io.oneheap.replication.link;

import io.oneheap.protocol.Input;
import io.oneheap.protocol.MalformedException;
import io.oneheap.protocol.Output;
import io.oneheap.protocol.net.Address;
import io.oneheap.replication.base.StampDates;
import io.oneheap.replication.base.Uptime;
import io.oneheap.replication.block.Point;
import io.oneheap.replication.link.Message.AskDates;
import io.oneheap.replication.link.Message.AskHeld;
import io.oneheap.replication.link.Message.Busy;
import io.oneheap.replication.link.Message.Dates;
import io.oneheap.replication.link.Message.Follow;
import io.oneheap.replication.link.Message.Held;
import io.oneheap.replication.link.Message.Hello;
import io.oneheap.replication.link.Message.Invite;
import io.oneheap.replication.link.Message.Offer;
import io.oneheap.replication.link.Message.Ping;
import io.oneheap.replication.link.Message.Pong;
import io.oneheap.replication.link.Message.Progress;
import io.oneheap.replication.link.Message.Replaced;
import io.oneheap.replication.link.Message.Start;
import io.oneheap.replication.link.Message.State;
import io.oneheap.replication.link.Message.Vote;
import io.oneheap.replication.link.Message.VoteRequest;
import io.oneheap.replication.link.Message.Whereabouts;
import io.oneheap.replication.storage.DiskTrust;
import io.oneheap.replication.storage.PeerProcesses;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** The wire form of {@link Message}. Its version is the greeting's. */
public final class MessageCodec {
  private static final int HELLO = 16;
  private static final int STATE = 17;
  private static final int VOTE_REQUEST = 18;
  private static final int VOTE = 19;
  private static final int OFFER = 20;
  private static final int FOLLOW = 21;
  private static final int START = 22;
  private static final int PROGRESS = 23;
  private static final int BUSY = 24;
  private static final int PING = 25;
  private static final int PONG = 26;
  private static final int REPLACED = 27;
  private static final int ASK_DATES = 28;
  private static final int DATES = 29;
  private static final int ASK_HELD = 30;
  private static final int HELD = 31;
  private static final int INVITE = 60;
  private static final int WHEREABOUTS = 63;

  private static final int MAX_SERVERS = 3;

  /** Leaves room to add to a view or a position without overflow. */
  private static final long MAX_NUMBER = 1L << 60;

  private MessageCodec() {}

  public static byte[] encode(Message message) {
    Output out = new Output();
    if (message instanceof Progress m) {
      out.writeByte(PROGRESS).writeVar(m.view()).writeVar(m.forced()).writeBoolean(m.good());
    } else if (message instanceof AskHeld m) {
      out.writeByte(ASK_HELD).writeVar(m.view());
    } else if (message instanceof Held m) {
      out.writeByte(HELD).writeVar(m.view()).writeVar(m.end());
    } else if (message instanceof State m) {
      write(out.writeByte(STATE), m.report());
      write(out, m.end()).writeVar(m.saved()).writeVar(m.keepFrom());
    } else if (message instanceof Hello m) {
      out.writeByte(HELLO).writeVar(m.servers()).writeVar(m.from()).writeVar(m.to());
      out.writeFixed(m.heap()).writeFixed(m.process());
    } else if (message instanceof Whereabouts m) {
      out.writeByte(WHEREABOUTS).writeVar(m.from()).writeFixed(m.heap());
      out.writeText(m.address().toString());
    } else if (message instanceof Replaced m) {
      out.writeByte(REPLACED).writeVar(m.processes().size());
      m.processes().forEach(out::writeFixed);
    } else if (message instanceof VoteRequest m) {
      write(out.writeByte(VOTE_REQUEST).writeVar(m.view()), m.end());
    } else if (message instanceof Vote m) {
      out.writeByte(VOTE).writeVar(m.view()).writeBoolean(m.good()).writeChoice(m.trust());
    } else if (message instanceof Offer m) {
      out.writeByte(OFFER).writeVar(m.view()).writeFixed(m.heap()).writeVar(m.end());
      out.writeBoolean(m.unanimous());
    } else if (message instanceof Follow m) {
      out.writeByte(FOLLOW).writeVar(m.view()).writeVar(m.ends().size());
      m.ends().forEach(end -> write(out, end));
    } else if (message instanceof Start m) {
      write(out.writeByte(START).writeVar(m.view()), m.point()).writeVar(m.snapshotBytes());
    } else if (message instanceof Invite m) {
      out.writeByte(INVITE).writeVar(m.view()).writeBoolean(m.slow());
    } else if (message instanceof Ping m) {
      out.writeByte(PING).writeVar(m.diskNanos());
      out.writeVar(m.receiverNanos()).writeVar(m.otherNanos()).writeSigned(m.sentMillis());
    } else if (message instanceof Pong m) {
      out.writeByte(PONG).writeSigned(m.pingSentMillis());
      out.writeFixed(m.uptime().boot()).writeSigned(m.uptime().millis());
      Uptime date = m.uptime().date();
      if (date != null) {
        out.writeFixed(date.boot()).writeSigned(date.millis());
      }
    } else if (message instanceof AskDates m) {
      out.writeByte(ASK_DATES).writeVar(m.view());
    } else if (message instanceof Dates m) {
      out.writeByte(DATES).writeVar(m.view()).writeVar(m.samples().size());
      m.samples().forEach(sample -> out.writeSigned(sample.afterNanos()).writeVar(sample.stamp()));
    } else if (message instanceof Busy) {
      out.writeByte(BUSY);
    }
    return out.toArray();
  }

  public static Message decode(byte[] frame) {
    Input in = new Input(frame);
    Message message =
        switch (in.readByte()) {
          case HELLO -> new Hello(small(in), small(in), small(in), in.readFixed(), in.readFixed());
          case WHEREABOUTS -> new Whereabouts(small(in), in.readFixed(), address(in));
          case REPLACED -> new Replaced(processes(in));
          case STATE -> new State(report(in), point(in), number(in), number(in));
          case VOTE_REQUEST -> new VoteRequest(number(in), point(in));
          case VOTE -> new Vote(number(in), in.readBoolean(), in.readChoice(DiskTrust.values()));
          case OFFER -> new Offer(number(in), in.readFixed(), number(in), in.readBoolean());
          case FOLLOW -> new Follow(number(in), points(in));
          case START -> new Start(number(in), point(in), number(in));
          case PROGRESS -> new Progress(number(in), number(in), in.readBoolean());
          case ASK_HELD -> new AskHeld(number(in));
          case HELD -> new Held(number(in), number(in));
          case INVITE -> new Invite(number(in), in.readBoolean());
          case PING -> new Ping(number(in), number(in), number(in), in.readSigned());
          case PONG ->
              new Pong(in.readSigned(), clock(in).withDate(in.hasRemaining() ? clock(in) : null));
          case ASK_DATES -> new AskDates(number(in));
          case DATES -> new Dates(number(in), samples(in));
          case BUSY -> new Busy();
          default -> throw new MalformedException("unknown kind of message");
        };
    if (in.hasRemaining()) {
      throw new MalformedException("bytes follow a message");
    }
    return message;
  }

  private static Uptime clock(Input in) {
    return new Uptime(in.readFixed(), in.readSigned());
  }

  private static Address address(Input in) {
    try {
      return Address.parse(in.readText());
    } catch (IllegalArgumentException e) {
      throw new MalformedException("its address is malformed");
    }
  }

  private static void write(Output out, SelfReport report) {
    out.writeFixed(report.heap())
        .writeVar(report.view())
        .writeBoolean(report.good())
        .writeChoice(report.trust())
        .writeBoolean(report.leading())
        .writeBoolean(report.leaderless())
        .writeBoolean(report.fit())
        .writeBoolean(report.hasNodes())
        .writeVar(report.goodPeers());
  }

  private static Output write(Output out, Point point) {
    return out.writeVar(point.view()).writeVar(point.position());
  }

  private static SelfReport report(Input in) {
    return new SelfReport(
        in.readFixed(),
        number(in),
        in.readBoolean(),
        in.readChoice(DiskTrust.values()),
        in.readBoolean(),
        in.readBoolean(),
        in.readBoolean(),
        in.readBoolean(),
        small(in));
  }

  private static Point point(Input in) {
    return new Point(number(in), number(in));
  }

  private static List<Point> points(Input in) {
    List<Point> points = new ArrayList<>();
    for (int left = in.readCount(Integer.MAX_VALUE); left > 0; left--) {
      points.add(point(in));
    }
    return points;
  }

  private static List<Long> processes(Input in) {
    return IntStream.range(0, in.readCount(PeerProcesses.MAX_REPLACED))
        .mapToObj(unused -> in.readFixed())
        .toList();
  }

  private static List<StampDates.Sample> samples(Input in) {
    return IntStream.range(0, in.readCount(StampDates.SAMPLES))
        .mapToObj(unused -> new StampDates.Sample(in.readSigned(), in.readVar()))
        .toList();
  }

  private static int small(Input in) {
    return in.readInt(MAX_SERVERS);
  }

  private static long number(Input in) {
    long number = in.readVar();
    if (number < 0 || number > MAX_NUMBER) {
      throw new MalformedException("a view or a position is out of range");
    }
    return number;
  }
}
