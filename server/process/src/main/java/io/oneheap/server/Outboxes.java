package io.oneheap.server;

import io.oneheap.protocol.Input;
import io.oneheap.protocol.Limits;
import io.oneheap.protocol.message.ToNode;
import io.oneheap.protocol.message.ToNodeCodec;
import io.oneheap.protocol.net.Connection;
import java.util.ArrayDeque;

/** Gathers what each node is told during a pass, so that it leaves as one frame. */
final class Outboxes {
  /** No answer is made for a node while this much is waiting for it. */
  static final long ROOM_BYTES = 4 << 20;

  /** A node with more than this waiting for it is disconnected. */
  static final long MAX_QUEUED_BYTES = 64 << 20;

  private final ArrayDeque<Outbox> dueNow = new ArrayDeque<>();
  private final ArrayDeque<Outbox> dueAtTick = new ArrayDeque<>();
  private final Counters counters;

  Outboxes(Counters counters) {
    this.counters = counters;
  }

  Outbox open(Connection connection, Runnable onOverflow) {
    return new Outbox(connection, onOverflow);
  }

  void tick() {
    for (Outbox outbox = dueAtTick.poll(); outbox != null; outbox = dueAtTick.poll()) {
      outbox.isDueAtTick = false;
      outbox.makeDueNow();
    }
  }

  void flush() {
    for (Outbox outbox = dueNow.poll(); outbox != null; outbox = dueNow.poll()) {
      outbox.isDueNow = false;
      outbox.send();
      if (outbox.connection.queuedBytes() > MAX_QUEUED_BYTES) {
        outbox.onOverflow.run();
      }
    }
  }

  /** The messages for one connection. They keep their order, however soon each is due. */
  final class Outbox {
    private final Connection connection;
    private final ToNodeCodec codec;
    private final Runnable onOverflow;
    private long bytesSent;
    private boolean isDueNow;
    private boolean isDueAtTick;

    private Outbox(Connection connection, Runnable onOverflow) {
      this.connection = connection;
      this.codec = new ToNodeCodec(connection);
      this.onOverflow = onOverflow;
    }

    /** Takes a message that leaves at the end of this pass. */
    ToNode now() {
      makeDueNow();
      return codec;
    }

    /** Takes a message that rides on the next frame, or leaves at the next tick. */
    ToNode soon() {
      if (!isDueAtTick) {
        isDueAtTick = true;
        dueAtTick.add(this);
      }
      return codec;
    }

    void send() {
      codec.flush();
      counters.nodeBytesSent += codec.bytesSent() - bytesSent;
      bytesSent = codec.bytesSent();
    }

    /** Follows a message with a body. Only what is sent counts against the connection's room. */
    void sendIfLarge(Input body) {
      if (body.remaining() >= Limits.FRAME_TARGET_BYTES) {
        send();
      }
    }

    long bytesSent() {
      return codec.bytesSent();
    }

    boolean hasRoom() {
      return connection.queuedBytes() < ROOM_BYTES;
    }

    void makeDueNow() {
      if (!isDueNow) {
        isDueNow = true;
        dueNow.add(this);
      }
    }
  }
}
