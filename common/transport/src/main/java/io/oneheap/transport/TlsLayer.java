package io.oneheap.transport;

import static java.util.Objects.requireNonNull;
import static javax.net.ssl.SSLEngineResult.HandshakeStatus.NEED_TASK;
import static javax.net.ssl.SSLEngineResult.HandshakeStatus.NEED_WRAP;
import static javax.net.ssl.SSLEngineResult.HandshakeStatus.NOT_HANDSHAKING;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.oneheap.protocol.net.Party;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLEngineResult;
import javax.net.ssl.SSLEngineResult.HandshakeStatus;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/**
 * One socket's TLS, on the JDK's engine. Whichever thread reads decrypts, whichever writes
 * encrypts, and others do the handshake's arithmetic. Netty's handler would do it all on the loop,
 * which in a server is the thread that limits its speed.
 */
@SuppressWarnings("FutureReturnValueIgnored")
final class TlsLayer extends ByteToMessageDecoder {
  private static final int HEADER_BYTES = 5;
  private static final int MAX_RECORD_BYTES = 17 << 10;

  /** Reading stops at this while a helper works. Below it, a caller that leaves is noticed. */
  private static final int MAX_EARLY_BYTES = 4 << 10;

  private static final long HANDSHAKE_SECONDS = 10;
  private static final long RECHECK_SECONDS = 2;

  /**
   * The JDK's ciphers are fast only on arrays. With large fragments on, it asks for twice the room.
   */
  private static final ThreadLocal<ByteBuffer> RECORD =
      ThreadLocal.withInitial(() -> ByteBuffer.allocate(2 * MAX_RECORD_BYTES));

  /** The connection that the layer serves. */
  interface Owner {
    /** Has {@link TlsLayer#seal} called, though there may be no frame to send. */
    void flush();

    void secured(Party peer);

    /** Any thread may call this. */
    void fail(String cause);
  }

  private interface Chore {
    void run() throws SSLException;
  }

  private final Security security;
  private final boolean dialled;
  private final Handshakers helpers;
  private final Owner owner;
  private volatile @Nullable SSLEngine engine;
  private volatile @Nullable Party peer;
  private volatile boolean failed;
  private volatile boolean helped = true;
  private @Nullable ChannelHandlerContext place;

  private boolean secured;
  private long steps;

  TlsLayer(Security security, boolean dialled, Handshakers helpers, Owner owner) {
    this.security = security;
    this.dialled = dialled;
    this.helpers = helpers;
    this.owner = owner;
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    place = context;
    context.fireChannelActive();
    context.executor().schedule(this::limitHandshake, HANDSHAKE_SECONDS, TimeUnit.SECONDS);
    pauseFor(context, this::begin);
  }

  private void begin() throws SSLException {
    SSLEngine made = security.context().createSSLEngine();
    made.setUseClientMode(dialled);
    made.setSSLParameters(security.parameters());
    made.beginHandshake();
    engine = made;
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> unused) {
    for (int length; (length = wholeRecordBytes(in)) > 0; ) {
      ByteBuf plain = context.alloc().buffer(length);
      try {
        open(context, in, length, plain);
        if (plain.isReadable()) {
          context.fireChannelRead(plain.retain());
        }
      } finally {
        plain.release();
      }
    }
    if (failed) {
      in.skipBytes(in.readableBytes());
    } else if (helped && in.readableBytes() >= MAX_EARLY_BYTES) {
      context.channel().config().setAutoRead(false);
    }
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) throws Exception {
    if (context.channel().config().isAutoRead()) {
      super.channelReadComplete(context);
    } else {
      context.fireChannelReadComplete(); // The superclass would ask for another read.
    }
  }

  /** Returns the length of the next record if that can be opened now, or else 0. */
  private int wholeRecordBytes(ByteBuf in) {
    if (failed || helped || in.readableBytes() < HEADER_BYTES) {
      return 0;
    }
    int length = HEADER_BYTES + in.getUnsignedShort(in.readerIndex() + 3);
    if (length > MAX_RECORD_BYTES) {
      fail("it sent a TLS record that is too long");
    }
    return failed || length > in.readableBytes() ? 0 : length;
  }

  boolean isBetweenRecords() {
    return actualReadableBytes() == 0;
  }

  /** Decrypts what follows a whole record, on any thread. Returns what passes it on. */
  Runnable openAhead(ByteBuf in) {
    ChannelHandlerContext context = requireNonNull(place);
    ByteBuf plain = Unpooled.wrappedBuffer(new byte[in.readableBytes()]).clear();
    for (int length; (length = wholeRecordBytes(in)) > 0; ) {
      open(context, in, length, plain);
    }
    return () -> {
      if (!context.isRemoved()) {
        context.fireChannelRead(plain);
      }
      if (in.isReadable()) {
        context.pipeline().fireChannelRead(in);
      }
    };
  }

  /** Adds a record's contents to {@code plain}, which has room for the whole record. */
  private void open(ChannelHandlerContext context, ByteBuf in, int length, ByteBuf plain) {
    ByteBuffer record = RECORD.get().clear().limit(length);
    in.readBytes(record);
    try {
      SSLEngineResult result =
          engine().unwrap(record.flip(), plain.nioBuffer(plain.writerIndex(), length));
      if (result.getStatus() == SSLEngineResult.Status.CLOSED) {
        failed = true;
        context.close();
      } else if (record.hasRemaining() || (!secured && result.bytesProduced() > 0)) {
        fail("it sent a TLS record out of turn");
      } else {
        plain.writerIndex(plain.writerIndex() + result.bytesProduced());
        if (!secured || result.getHandshakeStatus() != NOT_HANDSHAKING) {
          shakeHands(context);
        }
      }
    } catch (SSLException e) {
      fail(security.explain(e));
      owner.flush(); // The alert.
    }
  }

  /** Does what the engine asks for, until it needs input. */
  private void shakeHands(ChannelHandlerContext context) {
    if (engine().getHandshakeStatus() == NEED_WRAP) {
      owner.flush();
    }
    HandshakeStatus status = engine().getHandshakeStatus();
    Party known = peer;
    if (failed) {
      return;
    }
    if (status == NEED_TASK) {
      pauseFor(context, this::runTasks);
    } else if (status == NOT_HANDSHAKING && known == null) {
      pauseFor(context, () -> peer = security.peer(engine().getSession()));
    } else if (known != null && !secured) {
      secured = true;
      recheckLater(context, Instant.now());
      owner.secured(known);
    }
  }

  private void runTasks() {
    for (Runnable task; (task = engine().getDelegatedTask()) != null; ) {
      task.run();
    }
  }

  private void pauseFor(ChannelHandlerContext context, Chore chore) {
    helped = true;
    help(
        context,
        chore,
        () -> {
          helped = false;
          shakeHands(context);
          resume(context);
        });
  }

  private void resume(ChannelHandlerContext context) {
    context.channel().config().setAutoRead(true);
    try {
      channelRead(context, Unpooled.EMPTY_BUFFER);
    } catch (Exception e) {
      context.fireExceptionCaught(e);
    }
  }

  /** A link does not outlive the trust in its authority. It does outlive its certificate. */
  private void recheckLater(ChannelHandlerContext context, Instant opened) {
    Chore check =
        () -> {
          if (!security.stillTrusts(engine().getSession(), opened)) {
            fail("it connected under an authority that is no longer trusted");
          }
        };
    context
        .executor()
        .schedule(
            () -> help(context, check, () -> recheckLater(context, opened)),
            RECHECK_SECONDS,
            TimeUnit.SECONDS);
  }

  /** Runs a chore on a helper, and then {@code next} on the loop, while the link lasts. */
  private void help(ChannelHandlerContext context, Chore chore, Runnable next) {
    Runnable onLoop =
        () -> {
          if (isLive(context)) {
            next.run();
          }
        };
    helpers.execute(
        steps++,
        () -> {
          try {
            if (isLive(context)) {
              chore.run();
              context.executor().execute(onLoop);
            }
          } catch (SSLException e) {
            fail(security.explain(e));
          } catch (RuntimeException | Error e) {
            // A stranger's certificate can overflow the JDK's parser. Only this link has suffered.
            fail(e.toString());
          }
        });
  }

  private boolean isLive(ChannelHandlerContext context) {
    return !failed && context.channel().isActive();
  }

  /**
   * Encrypts and releases {@code plain}, after whatever the engine itself has to say. Calls must
   * not overlap, and their results must be written in order.
   */
  ByteBuf seal(ByteBuf plain) {
    int bytes = plain.readableBytes();
    ByteBuf sealed = plain.alloc().ioBuffer(bytes + (bytes >> 8) + 64);
    try {
      wrap(plain.nioBuffer(), sealed);
    } catch (SSLException e) {
      fail(security.explain(e));
      wrapAlert(sealed);
    } finally {
      plain.release();
    }
    return sealed;
  }

  private void wrap(ByteBuffer plain, ByteBuf sealed) throws SSLException {
    SSLEngineResult result;
    do {
      ByteBuffer record = RECORD.get().clear();
      result = engine().wrap(plain, record);
      sealed.writeBytes(record.flip());
    } while (result.bytesProduced() > 0
        && (plain.hasRemaining() || result.getHandshakeStatus() == NEED_WRAP));
    if (plain.hasRemaining()) {
      throw new SSLException("its TLS session has ended");
    }
  }

  private void wrapAlert(ByteBuf sealed) {
    try {
      wrap(ByteBuffer.allocate(0), sealed);
    } catch (SSLException e) {
      sealed.clear(); // The other side sees only the close.
    }
  }

  private void limitHandshake() {
    if (!secured) {
      fail("it did not finish the TLS handshake in " + HANDSHAKE_SECONDS + " s");
    }
  }

  private void fail(String cause) {
    failed = true;
    owner.fail(cause);
  }

  private SSLEngine engine() {
    return requireNonNull(engine);
  }
}
