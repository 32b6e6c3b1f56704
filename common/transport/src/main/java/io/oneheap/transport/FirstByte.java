package io.oneheap.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.util.function.Consumer;

/**
 * Notices that one side uses TLS and the other does not. It then answers in its own way, so that
 * the other side notices too.
 */
final class FirstByte extends ChannelInboundHandlerAdapter {
  private static final byte ALERT = 21;
  private static final byte HANDSHAKE = 22;
  private static final byte[] PROTOCOL_VERSION_ALERT = {ALERT, 3, 3, 0, 2, 2, 70};
  private static final byte[] EMPTY_FRAMES = new byte[8];

  private final boolean tls;
  private final Consumer<String> onFailure;
  private boolean failed;

  FirstByte(boolean tls, Consumer<String> onFailure) {
    this.tls = tls;
    this.onFailure = onFailure;
  }

  /** No frame is long enough for its length to start like this. */
  static boolean startsRecord(int first) {
    return first == ALERT || first == HANDSHAKE;
  }

  @Override
  @SuppressWarnings("FutureReturnValueIgnored")
  public void channelRead(ChannelHandlerContext context, Object message) {
    ByteBuf bytes = (ByteBuf) message;
    if (!failed && startsRecord(bytes.getByte(bytes.readerIndex())) == tls) {
      context.fireChannelRead(bytes).pipeline().remove(this);
      return;
    }
    bytes.release();
    if (!failed) {
      failed = true;
      context.writeAndFlush(Unpooled.wrappedBuffer(tls ? PROTOCOL_VERSION_ALERT : EMPTY_FRAMES));
      onFailure.accept(tls ? Security.SPEAKS_PLAIN : Security.SPEAKS_TLS);
    }
  }
}
