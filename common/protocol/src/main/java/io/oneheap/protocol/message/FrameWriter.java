package io.oneheap.protocol.message;

import io.oneheap.protocol.Limits;
import io.oneheap.protocol.Output;
import io.oneheap.protocol.net.Connection;

/** Gathers messages into frames for one connection. Nothing need leave until {@link #flush}. */
public abstract class FrameWriter implements MessageSink {
  private final Output frame = new Output(256);
  private final Connection connection;
  private long bytesSent;

  FrameWriter(Connection connection) {
    this.connection = connection;
  }

  public final boolean isEmpty() {
    return frame.size() == 0;
  }

  /** Returns the bytes flushed so far, with their frame headers. */
  public final long bytesSent() {
    return bytesSent;
  }

  /** Returns the bytes that wait for a flush. */
  public final int bytesUnsent() {
    return frame.size();
  }

  public final void flush() {
    if (!isEmpty()) {
      bytesSent += Connection.FRAME_HEADER_BYTES + frame.size();
      connection.sendAndClear(frame);
    }
  }

  @Override
  public final Output begin(int tag) {
    if (frame.size() >= Limits.FRAME_TARGET_BYTES) {
      flush();
    }
    return frame.writeByte(tag);
  }
}
