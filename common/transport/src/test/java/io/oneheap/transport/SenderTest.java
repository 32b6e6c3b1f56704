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
import io.oneheap.protocol.Output;
import java.io.DataInputStream;
import java.lang.ref.WeakReference;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

@Timeout(60)
class SenderTest {
  private final EventLoopGroup loops =
      new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());

  @AfterEach
  void stop() throws InterruptedException {
    loops.shutdownGracefully(0, 0, TimeUnit.SECONDS).sync();
  }

  /** A peer that hears nothing while a whole long frame is encrypted would end the lease. */
  @ParameterizedTest
  @EnumSource
  void aLongFrameIsSealedAndWrittenPieceByPiece(FrameMemory memory) throws Exception {
    List<byte[]> frames = List.of(frame(10), frame(5_000_003), frame(1), frame(700_000), frame(20));
    List<Integer> sealedBytes = new CopyOnWriteArrayList<>();
    UnaryOperator<ByteBuf> seal =
        plain -> {
          sealedBytes.add(plain.readableBytes());
          return plain;
        };
    try (ServerSocket server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      NioSocketChannel channel = dial(server);
      Sender sender = new Sender(channel, memory, seal, channel.eventLoop(), () -> {});

      frames.forEach(sender::send);

      try (Socket peer = server.accept()) {
        DataInputStream in = new DataInputStream(peer.getInputStream());
        for (byte[] frame : frames) {
          assertThat(in.readNBytes(in.readInt())).isEqualTo(frame);
        }
      }
      assertThat(sealedBytes).allMatch(bytes -> bytes < 3 * Limits.FRAME_TARGET_BYTES);
      assertThat(channel.eventLoop().submit(sender::queuedBytes).get()).isZero();
    }
  }

  @Test
  void copiesArriveAsTheyWereThoughEveryArrayIsReused() throws Exception {
    int[] lengths = new Random(1).ints(3000, 1, 3000).toArray();
    try (ServerSocket server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      NioSocketChannel channel = dial(server);
      Sender sender =
          new Sender(channel, FrameMemory.DIRECT, plain -> plain, channel.eventLoop(), () -> {});

      Output reused = new Output();
      for (int length : lengths) {
        sender.sendAndClear(reused.writeBytes(frame(length), 0, length));
      }

      try (Socket peer = server.accept()) {
        DataInputStream in = new DataInputStream(peer.getInputStream());
        for (int length : lengths) {
          assertThat(in.readNBytes(in.readInt())).isEqualTo(frame(length));
        }
      }
    }
  }

  /** Many readers of a large object would otherwise fill a server's Java heap. */
  @Test
  void aLongFrameWaitsOffTheJavaHeap() throws Exception {
    try (ServerSocket neverReads = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      Sender sender =
          new Sender(dial(neverReads), FrameMemory.DIRECT, plain -> plain, Runnable::run, () -> {});
      WeakReference<byte[]> frame = new WeakReference<>(send(sender, new byte[32 << 20]));

      // The JVM may skip one request to collect. A frame that the sender keeps never goes.
      long endNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(20);
      while (!frame.refersTo(null) && System.nanoTime() - endNanos < 0) {
        System.gc();
      }

      assertThat(sender.queuedBytes()).isPositive();
      assertThat(frame.refersTo(null)).isTrue();
      sender.finish();
    }
  }

  private static byte[] send(Sender sender, byte[] frame) {
    sender.send(frame);
    return frame;
  }

  private NioSocketChannel dial(ServerSocket server) throws InterruptedException {
    Bootstrap dialler = new Bootstrap().group(loops).channel(NioSocketChannel.class);
    dialler.handler(new ChannelInboundHandlerAdapter());
    return (NioSocketChannel) dialler.connect(server.getLocalSocketAddress()).sync().channel();
  }

  private static byte[] frame(int length) {
    byte[] frame = new byte[length];
    new Random(length).nextBytes(frame);
    return frame;
  }
}
