package io.oneheap.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.oneheap.protocol.Limits;

/**
 * Where a long frame waits while it leaves or arrives. Sockets use direct memory, piece by piece.
 */
enum FrameMemory implements ByteToMessageDecoder.Cumulator {
  /** For a server, which has much direct memory and a small Java heap. */
  DIRECT(2 * Limits.FRAME_TARGET_BYTES),

  /** For an application, whose JVM may allow less direct memory than one frame takes. */
  JAVA_HEAP(64 << 10);

  private static final ByteBufAllocator ON_HEAP = new UnpooledByteBufAllocator(false);

  final int pieceBytes;

  FrameMemory(int pieceBytes) {
    this.pieceBytes = pieceBytes;
  }

  /** Returns room for frames that are about to leave. */
  ByteBuf allocate(ByteBufAllocator pool, int bytes) {
    return isOnHeap(bytes) ? ON_HEAP.buffer(bytes) : pool.ioBuffer(bytes);
  }

  /**
   * Takes the next piece. Given the Java heap, the JDK would keep a direct copy for each thread.
   */
  ByteBuf readPiece(ByteBufAllocator pool, ByteBuf frames) {
    int bytes = Math.min(frames.readableBytes(), pieceBytes);
    return frames.isDirect()
        ? frames.readRetainedSlice(bytes)
        : pool.ioBuffer(bytes).writeBytes(frames, bytes);
  }

  @Override
  public ByteBuf cumulate(ByteBufAllocator pool, ByteBuf arrived, ByteBuf more) {
    if (!arrived.isReadable() || !isOnHeap(arrived.readableBytes() + more.readableBytes())) {
      return ByteToMessageDecoder.MERGE_CUMULATOR.cumulate(pool, arrived, more);
    }
    ByteBuf moved = arrived;
    if (arrived.isDirect()) {
      moved = ON_HEAP.buffer(arrived.readableBytes() + more.readableBytes()).writeBytes(arrived);
      arrived.release();
    }
    return ByteToMessageDecoder.MERGE_CUMULATOR.cumulate(ON_HEAP, moved, more);
  }

  private boolean isOnHeap(int bytes) {
    return this == JAVA_HEAP && bytes > pieceBytes;
  }
}
