package io.oneheap.transport;

import static io.oneheap.protocol.net.Connection.FRAME_HEADER_BYTES;

import io.netty.buffer.ByteBuf;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.oneheap.protocol.Limits;
import java.io.IOException;
import java.nio.channels.SocketChannel;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.UnaryOperator;

/**
 * Writes one socket's frames, from any thread. Netty would write only on the socket's loop, which
 * costs a wake-up. So it is given just what the socket had no room for, and until that has left,
 * nothing else is written.
 */
final class Sender {
  private final NioSocketChannel channel;
  private final UnaryOperator<ByteBuf> seal;
  private final Executor writer;
  private final Runnable onFailure;
  private final Runnable write = this::write;
  private final Queue<byte[]> frames = new ConcurrentLinkedQueue<>();
  private final AtomicLong queuedBytes = new AtomicLong();

  /** Whether a write is due or under way, which will find any frame that is added meanwhile. */
  private final AtomicBoolean writing = new AtomicBoolean();

  // Guarded by this.
  private boolean full;
  private boolean finished;
  private boolean prodded;

  /** How much of the first frame has been gathered. */
  private int takenBytes;

  /** {@code seal} turns frames into the bytes for the socket. */
  Sender(
      NioSocketChannel channel, UnaryOperator<ByteBuf> seal, Executor writer, Runnable onFailure) {
    this.seal = seal;
    this.channel = channel;
    this.writer = writer;
    this.onFailure = onFailure;
  }

  void send(byte[] frame) {
    queuedBytes.addAndGet(FRAME_HEADER_BYTES + frame.length);
    frames.add(frame);
    if (writing.compareAndSet(false, true)) {
      writer.execute(write);
    }
  }

  long queuedBytes() {
    return queuedBytes.get();
  }

  /** Writes what {@code seal} adds of its own, even if no frame is queued. */
  synchronized void prod() {
    prodded = true;
    drain();
  }

  /** Offers the socket what is queued, and writes no more. */
  synchronized void finish() {
    drain();
    finished = true;
    frames.clear();
  }

  private void write() {
    while (drain()) {
      writing.set(false);
      if (frames.isEmpty() || !writing.compareAndSet(false, true)) {
        return;
      }
    }
  }

  /** Returns whether the socket took all that was queued. */
  private synchronized boolean drain() {
    try {
      while (!full && !finished && (prodded || !frames.isEmpty())) {
        prodded = false;
        offer(gather());
      }
    } catch (IOException e) {
      fail();
    } catch (OutOfMemoryError e) {
      fail();
      throw e;
    }
    return !full && !finished;
  }

  /** A long frame leaves in pieces, or the peer would hear nothing while all of it is encrypted. */
  private ByteBuf gather() {
    int bytes = 0;
    int from = takenBytes;
    for (byte[] frame : frames) {
      bytes += (from == 0 ? FRAME_HEADER_BYTES : 0) + pieceOf(frame, from);
      from = 0;
      if (bytes >= Limits.FRAME_TARGET_BYTES) {
        break;
      }
    }
    ByteBuf buffer = channel.alloc().ioBuffer(bytes);
    while (buffer.readableBytes() < bytes) {
      byte[] frame = frames.element();
      if (takenBytes == 0) {
        buffer.writeInt(frame.length);
      }
      int piece = pieceOf(frame, takenBytes);
      buffer.writeBytes(frame, takenBytes, piece);
      takenBytes += piece;
      if (takenBytes == frame.length) {
        frames.remove();
        takenBytes = 0;
      }
    }
    ByteBuf sealed = seal.apply(buffer);
    queuedBytes.addAndGet(sealed.readableBytes() - bytes);
    return sealed;
  }

  /** A piece that does not end its frame fills the buffer, so no other frame cuts in. */
  private static int pieceOf(byte[] frame, int from) {
    return Math.min(frame.length - from, Limits.FRAME_TARGET_BYTES);
  }

  private void offer(ByteBuf buffer) throws IOException {
    try {
      int bytes = buffer.readBytes((SocketChannel) channel.unsafe().ch(), buffer.readableBytes());
      queuedBytes.addAndGet(-bytes);
      if (buffer.isReadable()) {
        awaitRoom(buffer.retain());
      }
    } finally {
      buffer.release();
    }
  }

  @SuppressWarnings("FutureReturnValueIgnored")
  private void awaitRoom(ByteBuf rest) {
    int bytes = rest.readableBytes();
    full = true;
    channel.writeAndFlush(rest).addListener(written -> resume(bytes, written.isSuccess()));
  }

  private void resume(int bytes, boolean written) {
    queuedBytes.addAndGet(-bytes);
    synchronized (this) {
      full = false;
      if (!written) {
        fail();
      }
    }
    write();
  }

  /** No later frame may follow one that was lost. */
  private void fail() {
    finished = true;
    onFailure.run();
  }
}
