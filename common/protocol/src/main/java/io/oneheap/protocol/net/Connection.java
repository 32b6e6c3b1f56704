package io.oneheap.protocol.net;

import io.oneheap.protocol.Output;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One end of an ordered stream of frames. A break loses only a suffix of what was sent. */
public interface Connection {
  /** The bytes that go before each frame on the wire: its length. */
  int FRAME_HEADER_BYTES = 4;

  /** Queues a frame, and never blocks. The array must not change afterwards. */
  void send(byte[] frame);

  /** Queues frames so that they leave together, if they can. */
  default void sendAll(List<byte[]> frames) {
    frames.forEach(this::send);
  }

  /** Queues what has been written as a frame, and empties the buffer. It may take its array. */
  default void sendAndClear(Output frame) {
    send(frame.toArray());
    frame.clear();
  }

  /** Returns the bytes queued that the network has not yet taken. Senders bound this. */
  long queuedBytes();

  /**
   * Returns a count that rises as bytes arrive, even in the middle of a frame. Only the listener's
   * thread may ask.
   */
  default long reads() {
    return 0;
  }

  /**
   * Closes this end without waiting. Frames that the network has already taken still arrive. The
   * listener may yet hear of frames received before, and is told of the close later.
   */
  void close();

  /** Returns the role in the other side's certificate, or null if the link has no TLS. */
  default @Nullable Party certified() {
    return null;
  }

  /** Returns why it closed, if a person must mend something, such as a certificate. */
  default @Nullable Failure failure() {
    return null;
  }

  /** The cause is part of a sentence, in which "it" is the other side. */
  record Failure(String host, String cause) {}

  /** Hears of a connection's life, in order, and never from within a call on the connection. */
  interface Listener {
    void opened(Connection connection);

    /**
     * Returns whether more of the next frame, which is large, may arrive. If not, reading stops,
     * {@link #reads} goes on rising, and this is soon asked again.
     */
    default boolean mayReadLargeFrame(Connection connection, long bytes, long arrivedBytes) {
      return true;
    }

    /** The same, for delivering such a frame once it is whole. It waits off the Java heap. */
    default boolean hasRoomForLargeFrame(Connection connection) {
      return true;
    }

    /** The frame is the listener's to keep. */
    void received(Connection connection, byte[] frame);

    /** Called once and last, whoever closed it, and also when a dial fails. */
    void closed(Connection connection);
  }
}
