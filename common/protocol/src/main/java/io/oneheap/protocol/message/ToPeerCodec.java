package io.oneheap.protocol.message;

import io.oneheap.protocol.Input;
import io.oneheap.protocol.Output;
import io.oneheap.protocol.net.Connection;
import java.util.OptionalLong;

/**
 * Writes and reads the messages between stripes. Each feature has its own part. A {@link Hello} has
 * a frame to itself.
 */
public final class ToPeerCodec extends FrameWriter
    implements ToPeer, OutcomeCodec.Writer, CycleCodec.Writer, MoveCodec.ToPeerWriter {
  private static final int HELLO = Tags.SESSION + 1;

  public ToPeerCodec(Connection connection) {
    super(connection);
  }

  @Override
  public CycleMessages cycles() {
    return this;
  }

  @Override
  public MoveMessages.ToPeer moves() {
    return this;
  }

  /** Reads one message and passes it on. */
  public static void read(Input in, ToPeer to) {
    int tag = in.readByte();
    switch (Tags.feature(tag)) {
      case Tags.COMMIT -> OutcomeCodec.read(tag, in, to);
      case Tags.GARBAGE -> CycleCodec.read(tag, in, to.cycles());
      case Tags.MOVE -> MoveCodec.readToPeer(tag, in, to.moves());
      default -> throw Tags.unknown(tag);
    }
  }

  public static byte[] frame(Hello hello) {
    Output out = new Output().writeByte(HELLO).writeFixed(hello.stripeId()).writeVar(hello.view());
    out.writeBoolean(hello.active()).writeVar(hello.link()).writeBoolean(hello.inUse().isPresent());
    hello.inUse().ifPresent(out::writeFixed);
    return hello.news().write(hello.progress().write(out)).toArray();
  }

  public static boolean isHello(Input frame) {
    return frame.duplicate().readByte() == HELLO;
  }

  public static Hello readHello(Input frame) {
    int tag = frame.readByte();
    if (tag != HELLO) {
      throw Tags.unknown(tag);
    }
    return new Hello(
        frame.readFixed(),
        frame.readVar(),
        frame.readBoolean(),
        frame.readVar(),
        frame.readBoolean() ? OptionalLong.of(frame.readFixed()) : OptionalLong.empty(),
        Progress.read(frame),
        ListNews.read(frame));
  }
}
