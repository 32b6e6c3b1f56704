package io.oneheap.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.oneheap.protocol.Limits;
import java.io.DataInputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class SenderTest {
  /** A peer that hears nothing while a whole long frame is encrypted would end the lease. */
  @Test
  void aLongFrameIsSealedAndWrittenPieceByPiece() throws Exception {
    List<byte[]> frames = List.of(frame(10), frame(5_000_003), frame(1), frame(700_000), frame(20));
    List<Integer> sealedBytes = new CopyOnWriteArrayList<>();
    UnaryOperator<ByteBuf> seal =
        plain -> {
          sealedBytes.add(plain.readableBytes());
          return plain;
        };
    EventLoopGroup loops = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
    try (ServerSocket server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      Bootstrap dialler = new Bootstrap().group(loops).channel(NioSocketChannel.class);
      dialler.handler(new ChannelInboundHandlerAdapter());
      var channel =
          (NioSocketChannel) dialler.connect(server.getLocalSocketAddress()).sync().channel();
      Sender sender = new Sender(channel, seal, channel.eventLoop(), () -> {});

      frames.forEach(sender::send);

      try (Socket peer = server.accept()) {
        DataInputStream in = new DataInputStream(peer.getInputStream());
        for (byte[] frame : frames) {
          assertThat(in.readNBytes(in.readInt())).isEqualTo(frame);
        }
      }
      assertThat(sealedBytes).allMatch(bytes -> bytes < 3 * Limits.FRAME_TARGET_BYTES);
      assertThat(channel.eventLoop().submit(sender::queuedBytes).get()).isZero();
    } finally {
      loops.shutdownGracefully(0, 0, TimeUnit.SECONDS).sync();
    }
  }

  private static byte[] frame(int length) {
    byte[] frame = new byte[length];
    new Random(length).nextBytes(frame);
    return frame;
  }
}
