package io.oneheap.stripe.member;

import io.oneheap.protocol.Input;
import io.oneheap.protocol.Limits;
import io.oneheap.protocol.message.ToNode;
import io.oneheap.protocol.message.ToNodeCodec;
import io.oneheap.protocol.net.Connection;
import io.oneheap.stripe.metrics.Counters;
import java.util.ArrayDeque;

/** Gathers what each node is told during a pass, so that it leaves as one frame. */
public final class Outboxes {
  /** No answer is made for a node while this much is waiting for it. */
  public static final long ROOM_BYTES = 4 << 20;

  /** A node with more than this waiting for it is disconnected. */
  public static final long MAX_QUEUED_BYTES = 64 << 20;

  private final ArrayDeque<Outbox> dueNow = new ArrayDeque<>();
  private final ArrayDeque<Outbox> dueAtTick = new ArrayDeque<>();
  private final Counters counters;

  public Outboxes(Counters counters) {
    this.counters = counters;
  }

  public Outbox open(Connection connection, Runnable onOverflow) {
    return new Outbox(connection, onOverflow);
  }

  public void tick() {
    for (Outbox outbox = dueAtTick.poll(); outbox != null; outbox = dueAtTick.poll()) {
      outbox.isDueAtTick = false;
      outbox.makeDueNow();
    }
  }

  public void flush() {
    for (Outbox outbox = dueNow.poll(); outbox != null; outbox = dueNow.poll()) {
      outbox.isDueNow = false;
      outbox.send();
      if (outbox.connection.queuedBytes() > MAX_QUEUED_BYTES) {
        outbox.onOverflow.run();
      }
    }
  }

  /** The messages for one connection. They keep their order, however soon each is due. */
  public final class Outbox {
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
    public ToNode now() {
      makeDueNow();
      return codec;
    }

    /** Takes a message that rides on the next frame, or leaves at the next tick. */
    public ToNode soon() {
      if (!isDueAtTick) {
        isDueAtTick = true;
        dueAtTick.add(this);
      }
      return codec;
    }

    public void send() {
      codec.flush();
      counters.nodeBytesSent += codec.bytesSent() - bytesSent;
      bytesSent = codec.bytesSent();
    }

    /** Follows a message with a body. Only what is sent counts against the connection's room. */
    public void sendIfLarge(Input body) {
      if (body.remaining() >= Limits.FRAME_TARGET_BYTES) {
        send();
      }
    }

    long bytesSent() {
      return codec.bytesSent();
    }

    public boolean hasRoom() {
      return connection.queuedBytes() < ROOM_BYTES;
    }

    public void makeDueNow() {
      if (!isDueNow) {
        isDueNow = true;
        dueNow.add(this);
      }
    }
  }
}
