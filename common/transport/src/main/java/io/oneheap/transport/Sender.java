package io.oneheap.transport;

import static io.oneheap.protocol.net.Connection.FRAME_HEADER_BYTES;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.oneheap.protocol.Limits;
import io.oneheap.protocol.Output;
import java.io.IOException;
import java.nio.channels.SocketChannel;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.UnaryOperator;

/**
 * Writes one socket's frames, from any thread. Netty would write only on the socket's loop, which
 * costs a wake-up. So it is given just what the socket had no room for, and until that has left,
 * nothing else is written.
 */
final class Sender {
  private static final int MAX_SPARE_BYTES = 128 << 10;
  private static final int MAX_SPARES = 3;

  /** A shorter frame costs less to copy than to swap. */
  private static final int SWAPPED_BYTES = 512;

  /** The start of an array, which may be reused if it {@code isOwn}. */
  @SuppressWarnings("ArrayRecordComponent") // Frames are never compared.
  private record Frame(byte[] bytes, int length, boolean isOwn) {}

  private final NioSocketChannel channel;
  private final FrameMemory memory;
  private final UnaryOperator<ByteBuf> seal;
  private final Executor writer;
  private final Runnable onFailure;
  private final Runnable write = this::write;
  private final Queue<Frame> frames = new ConcurrentLinkedQueue<>();
  private final Queue<byte[]> spares = new ConcurrentLinkedQueue<>();

  /** How many of the queued frames have an array that was taken from their buffer. */
  private final AtomicInteger swapped = new AtomicInteger();

  private final AtomicLong queuedBytes = new AtomicLong();

  /** Whether a write is due or under way, which will find any frame that is added meanwhile. */
  private final AtomicBoolean writing = new AtomicBoolean();

  // Guarded by this.
  private boolean full;
  private boolean finished;
  private boolean prodded;

  /** What is gathered and not yet sealed. A long frame waits here. */
  private ByteBuf gathered = Unpooled.EMPTY_BUFFER;

  /** {@code seal} turns frames into the bytes for the socket. */
  Sender(
      NioSocketChannel channel,
      FrameMemory memory,
      UnaryOperator<ByteBuf> seal,
      Executor writer,
      Runnable onFailure) {
    this.memory = memory;
    this.seal = seal;
    this.channel = channel;
    this.writer = writer;
    this.onFailure = onFailure;
  }

  void send(byte[] frame) {
    send(new Frame(frame, frame.length, false));
  }

  /** Swaps the buffer's array for one that has been written, if it can. That saves a copy. */
  void sendAndClear(Output frame) {
    if (frame.size() < SWAPPED_BYTES
        || frame.size() > MAX_SPARE_BYTES / 2
        || swapped.get() >= MAX_SPARES) {
      send(frame.toArray());
      frame.clear();
      return;
    }
    byte[] spare = spares.poll();
    byte[] other = spare != null ? spare : new byte[2 * frame.size()];
    swapped.incrementAndGet();
    send(new Frame(frame.array(), frame.size(), true));
    frame.restartIn(other);
  }

  void sendAll(List<byte[]> all) {
    all.forEach(frame -> queue(new Frame(frame, frame.length, false)));
    startWriting();
  }

  private void send(Frame frame) {
    queue(frame);
    startWriting();
  }

  private void queue(Frame frame) {
    queuedBytes.addAndGet(FRAME_HEADER_BYTES + frame.length);
    frames.add(frame);
  }

  private void startWriting() {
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
    takeGathered().release();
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
      while (!full && !finished && (prodded || gathered.isReadable() || !frames.isEmpty())) {
        prodded = false;
        offer(sealPiece());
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
  private ByteBuf sealPiece() {
    if (!gathered.isReadable()) {
      gathered = gather();
    }
    int bytes = Math.min(gathered.readableBytes(), memory.pieceBytes);
    boolean goesWhole = gathered.isDirect() && bytes == gathered.readableBytes();
    ByteBuf sealed =
        seal.apply(goesWhole ? takeGathered() : memory.readPiece(channel.alloc(), gathered));
    if (!gathered.isReadable()) {
      takeGathered().release();
    }
    queuedBytes.addAndGet(sealed.readableBytes() - bytes);
    return sealed;
  }

  private ByteBuf takeGathered() {
    ByteBuf taken = gathered;
    gathered = Unpooled.EMPTY_BUFFER;
    return taken;
  }

  private ByteBuf gather() {
    int count = 0;
    int bytes = 0;
    for (Frame frame : frames) {
      count++;
      bytes += FRAME_HEADER_BYTES + frame.length;
      if (bytes >= Limits.FRAME_TARGET_BYTES) {
        break;
      }
    }
    ByteBuf buffer = memory.allocate(channel.alloc(), bytes);
    for (; count > 0; count--) {
      Frame frame = frames.remove();
      buffer.writeInt(frame.length).writeBytes(frame.bytes, 0, frame.length);
      if (frame.isOwn) {
        if (frame.bytes.length <= MAX_SPARE_BYTES) {
          spares.add(frame.bytes);
        }
        swapped.decrementAndGet();
      }
    }
    return buffer;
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
