package io.oneheap.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.DecoderException;
import io.oneheap.protocol.Limits;
import io.oneheap.protocol.Output;
import io.oneheap.protocol.net.Address;
import io.oneheap.protocol.net.Connection;
import io.oneheap.protocol.net.Party;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** One socket. Only its loop closes it or calls the listener. */
@SuppressWarnings("FutureReturnValueIgnored")
final class SocketConnection extends ChannelInboundHandlerAdapter
    implements Connection, TlsLayer.Owner {
  private static final System.Logger LOG = System.getLogger(SocketConnection.class.getName());
  private static final int LINGER_MILLIS = 2_000;

  /** Bounds a caller's first frame, and each read before it. */
  private static final int GREETING_BYTES = 4 << 10;

  private static final int OPERATOR_FRAME_BYTES = 1 << 20;

  /** A frame of this size waits until the listener has room, and asks again this often. */
  private static final int LARGE_FRAME_BYTES = 64 << 10;

  private static final int RETRY_MILLIS = 2;

  /** What is read ahead waits on the Java heap, so it is little. */
  private static final ThreadLocal<ByteBuffer> AHEAD =
      ThreadLocal.withInitial(() -> ByteBuffer.allocateDirect(16 << 10));

  private final EventLoop loop;
  private final Listener listener;
  private final SocketWork work;
  private final FrameMemory frameMemory;
  private final Security security;
  private final Handshakers handshakes;
  private final AtomicReference<@Nullable Failure> failure = new AtomicReference<>();
  private final ReadAhead ahead = new ReadAhead(this::readAhead, this::readFailed);
  private final Frames frames;
  private volatile String host = "";
  private volatile @Nullable Party certified;
  private volatile boolean closing;
  private @Nullable TlsLayer tls;
  private volatile @Nullable Sender sender;
  private @Nullable NioSocketChannel channel;
  private @Nullable Dialler dialler;
  private boolean ended;
  private long framesDelivered;

  /** What to do on a caller's first frame. Null after it, and if this side dialled. */
  private volatile @Nullable Runnable onGreeting;

  private long reads;

  SocketConnection(
      EventLoop loop,
      Listener listener,
      SocketWork work,
      FrameMemory frameMemory,
      Security security,
      Handshakers handshakes) {
    this.security = security;
    this.handshakes = handshakes;
    this.loop = loop;
    this.listener = listener;
    this.work = work;
    this.frameMemory = frameMemory;
    this.frames = new Frames();
  }

  void accept(NioSocketChannel socket, Runnable greeted) {
    onGreeting = greeted;
    host = socket.remoteAddress().getHostString();
    attach(socket, false);
  }

  private void attach(NioSocketChannel socket, boolean dialled) {
    channel = socket;
    socket.config().setOption(ChannelOption.TCP_NODELAY, true);
    socket.config().setRecvByteBufAllocator(new ReadSizes());
    socket.pipeline().addLast(new FirstByte(security.isTls(), this::fail));
    if (security.isTls()) {
      tls = new TlsLayer(security, dialled, handshakes, this);
      socket.pipeline().addLast(tls);
    }
    socket.pipeline().addLast(frames, this);
  }

  /** Looking up a name blocks, so it happens on {@code resolver}. */
  void dial(Address address, Executor resolver) {
    host = address.toString();
    Runnable lookUp =
        () -> {
          List<InetSocketAddress> resolved = Security.resolveAll(address);
          later(loop, () -> connect(resolved));
        };
    later(resolver, lookUp);
  }

  private void connect(List<InetSocketAddress> addresses) {
    InetSocketAddress first = addresses.get(0);
    List<InetSocketAddress> allowed =
        addresses.stream().filter(address -> security.refusal(address) == null).toList();
    if (first.isUnresolved()) {
      fail("its name does not resolve");
    } else if (allowed.isEmpty()) {
      fail(Objects.requireNonNull(security.refusal(first)));
    }
    if (closing) {
      end();
    } else {
      dialler = new Dialler(loop, allowed, socket -> attach(socket, true), this::close);
      dialler.tryNext();
    }
  }

  @Override
  public void send(byte[] frame) {
    Sender open = sender;
    if (open != null && !closing) {
      open.send(frame);
    }
  }

  @Override
  public void sendAll(List<byte[]> all) {
    Sender open = sender;
    if (open != null && !closing) {
      open.sendAll(all);
    }
  }

  @Override
  public void sendAndClear(Output frame) {
    Sender open = sender;
    if (open != null && !closing) {
      open.sendAndClear(frame);
    } else {
      frame.clear();
    }
  }

  @Override
  public long queuedBytes() {
    Sender open = sender;
    return open == null ? 0 : open.queuedBytes();
  }

  @Override
  public long reads() {
    return reads;
  }

  @Override
  public @Nullable Party certified() {
    return certified;
  }

  @Override
  public @Nullable Failure failure() {
    return failure.get();
  }

  @Override
  public void flush() {
    Objects.requireNonNull(sender).prod();
  }

  @Override
  public void secured(Party peer) {
    certified = peer;
    if (!closing) {
      listener.opened(this);
    }
  }

  @Override
  public void fail(String cause) {
    if (!closing) {
      failure.compareAndSet(null, new Failure(host, cause));
    }
    close();
  }

  /** Frees the socket at once, unless its caller has greeted. Any thread may call this. */
  void turnAway() {
    later(
        loop,
        () -> {
          if (onGreeting != null) {
            fail("it had not greeted, and too many callers were waiting to");
            Objects.requireNonNull(channel).close();
          }
        });
  }

  @Override
  public void close() {
    if (!closing) {
      closing = true;
      later(loop, this::end);
    }
  }

  /**
   * Closing a socket that has unread input resets it, which can discard the last frames sent. So
   * this only ends the output, and discards input until the peer closes or time runs out.
   */
  private void end() {
    if (ended) {
      return;
    }
    ended = true;
    closing = true;
    if (dialler != null) {
      dialler.stop();
    }
    NioSocketChannel socket = channel;
    Sender open = sender;
    if (open != null) {
      open.finish();
    }
    if (socket != null && socket.isActive()) {
      socket.shutdownOutput();
      loop.schedule(() -> socket.close(), LINGER_MILLIS, TimeUnit.MILLISECONDS);
    } else if (socket != null) {
      socket.close();
    }
    try {
      listener.closed(this);
    } catch (RuntimeException e) {
      LOG.log(Level.ERROR, "A connection's listener failed", e);
    }
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    UnaryOperator<ByteBuf> seal = tls == null ? UnaryOperator.identity() : tls::seal;
    Executor writer = write -> work.write(this, write);
    sender =
        new Sender((NioSocketChannel) context.channel(), frameMemory, seal, writer, this::close);
    if (!closing && tls == null) {
      listener.opened(this);
    }
  }

  boolean isClosing() {
    return closing;
  }

  /**
   * Reads what has arrived, without waiting for the loop to notice. Returns whether a frame had.
   */
  boolean readNow() {
    long before = framesDelivered;
    NioSocketChannel socket = Objects.requireNonNull(channel);
    if (!closing && socket.isOpen() && socket.config().isAutoRead()) {
      socket.unsafe().read();
    }
    return framesDelivered > before;
  }

  /** Strangers and unfinished frames are read by the loop, which bounds what they may buffer. */
  private boolean isReadAhead() {
    return ahead.isOpen()
        || (framesDelivered > 0
            && !closing
            && frames.isBetweenFrames()
            && (tls == null || tls.isBetweenRecords())
            && work.takesRead(this, ahead));
  }

  private Runnable readAhead() throws IOException {
    NioSocketChannel socket = Objects.requireNonNull(channel);
    ByteBuffer buffer = AHEAD.get().clear();
    if (((SocketChannel) socket.unsafe().ch()).read(buffer) < 0) {
      return socket::close;
    }
    byte[] bytes = new byte[buffer.flip().remaining()];
    buffer.get(bytes);
    ByteBuf arrived = Unpooled.wrappedBuffer(bytes);
    return tls != null ? tls.openAhead(arrived) : () -> socket.pipeline().fireChannelRead(arrived);
  }

  private void readFailed(Throwable cause) {
    NioSocketChannel socket = Objects.requireNonNull(channel);
    if (socket.isOpen()) {
      socket.pipeline().fireExceptionCaught(cause).close();
    }
  }

  private void deliver(byte[] frame) {
    if (frame.length == 0) {
      close();
    } else {
      listener.received(this, frame);
      framesDelivered++;
      Runnable greeted = onGreeting;
      if (greeted != null && !closing) {
        onGreeting = null;
        greeted.run();
      }
    }
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    reads++;
  }

  /** Netty always sends this as a task of its own, never from within a write. */
  @Override
  public void channelUnregistered(ChannelHandlerContext context) {
    end();
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    close(); // First, since logging may fail too, and no frame may follow one that was lost.
    boolean peersFault = cause instanceof IOException || cause instanceof DecoderException;
    LOG.log(
        peersFault ? Level.DEBUG : Level.ERROR,
        () -> "Closing the connection with " + context.channel().remoteAddress(),
        cause);
  }

  private void later(Executor executor, Runnable task) {
    try {
      executor.execute(task);
    } catch (RejectedExecutionException networkClosed) {
      closing = true;
    }
  }

  /**
   * Cuts the input into frames, and buffers no more than this caller has earned. It delivers them
   * itself, which spares each a slice and a trip down the pipeline.
   */
  private final class Frames extends ByteToMessageDecoder {
    private boolean isWaiting;
    private boolean isRetryDue;

    Frames() {
      setCumulator(frameMemory);
    }

    boolean isBetweenFrames() {
      return actualReadableBytes() == 0;
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> unused) {
      int arrived = in.readableBytes() - FRAME_HEADER_BYTES;
      long bytes = arrived < 0 ? 0 : in.getUnsignedInt(in.readerIndex());
      if (bytes > largestFrame()) {
        close();
      }
      if (closing) {
        in.skipBytes(in.readableBytes());
        return;
      }
      setWaiting(context, mustWait(bytes, arrived));
      if (!isWaiting && arrived >= bytes) {
        byte[] frame = new byte[(int) bytes];
        in.skipBytes(FRAME_HEADER_BYTES).readBytes(frame);
        try {
          deliver(frame);
        } catch (RuntimeException e) {
          context.fireExceptionCaught(e); // The superclass would blame the peer.
        }
      }
    }

    private boolean mustWait(long bytes, int arrived) {
      if (bytes < LARGE_FRAME_BYTES) {
        return false;
      }
      boolean mayRead = listener.mayReadLargeFrame(SocketConnection.this, bytes, arrived);
      return arrived < bytes ? !mayRead : !listener.hasRoomForLargeFrame(SocketConnection.this);
    }

    private void setWaiting(ChannelHandlerContext context, boolean waits) {
      if (waits || isWaiting) {
        context.channel().config().setAutoRead(!waits);
      }
      isWaiting = waits;
      if (waits && !isRetryDue) {
        isRetryDue = true;
        loop.schedule(() -> retry(context), RETRY_MILLIS, TimeUnit.MILLISECONDS);
      }
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) throws Exception {
      if (!context.channel().config().isAutoRead()) {
        context.fireChannelReadComplete(); // The superclass would ask for another read.
      } else {
        super.channelReadComplete(context);
      }
    }

    private void retry(ChannelHandlerContext context) {
      isRetryDue = false;
      if (!closing) {
        reads++; // The peer is not silent: this side is not listening.
        try {
          channelRead(context, Unpooled.EMPTY_BUFFER);
        } catch (Throwable failed) {
          context.fireExceptionCaught(failed); // As Netty does when it calls a handler.
        }
      }
    }

    private int largestFrame() {
      if (onGreeting != null) {
        return GREETING_BYTES;
      }
      return certified == Party.OPERATOR ? OPERATOR_FRAME_BYTES : Limits.FRAME_BYTES;
    }
  }

  /** Reads in small steps until the caller has greeted, and nothing that is read ahead. */
  private final class ReadSizes extends AdaptiveRecvByteBufAllocator {
    ReadSizes() {
      super(1 << 10, 16 << 10, Limits.FRAME_TARGET_BYTES);
    }

    @Override
    @SuppressWarnings("deprecation") // Netty's own signature has this type.
    public Handle newHandle() {
      return new DelegatingHandle(super.newHandle()) {
        @Override
        public ByteBuf allocate(ByteBufAllocator memory) {
          if (isReadAhead()) {
            return Unpooled.EMPTY_BUFFER;
          }
          return onGreeting == null ? super.allocate(memory) : memory.ioBuffer(GREETING_BYTES);
        }
      };
    }
  }
}
