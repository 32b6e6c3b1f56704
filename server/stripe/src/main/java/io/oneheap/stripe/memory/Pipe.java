package io.oneheap.stripe.memory;

import io.oneheap.protocol.net.Connection;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;

/** One end of a connection in memory. Its frames can be held up, as if the far end did not read. */
public final class Pipe implements Connection {
  private final Executor events;
  private final Listener listener;
  private final Queue<byte[]> queued = new ArrayDeque<>();
  private long queuedBytes;
  private boolean held;
  private boolean closed;
  public Pipe farEnd = this; // Until open() has made both ends.

  private Pipe(Executor events, Listener listener) {
    this.events = events;
    this.listener = listener;
  }

  /** Returns the dialling end. */
  public static Pipe open(Executor events, Listener dialler, Listener acceptor) {
    Pipe near = new Pipe(events, dialler);
    Pipe far = new Pipe(events, acceptor);
    near.farEnd = far;
    far.farEnd = near;
    events.execute(() -> acceptor.opened(far));
    events.execute(() -> dialler.opened(near));
    return near;
  }

  public void hold(boolean holding) {
    held = holding;
    events.execute(this::deliver);
  }

  public boolean isClosed() {
    return closed;
  }

  @Override
  public void send(byte[] frame) {
    if (!closed) {
      queued.add(frame);
      queuedBytes += frame.length;
      events.execute(this::deliver);
    }
  }

  private void deliver() {
    while (!held && !queued.isEmpty()) {
      byte[] frame = queued.remove();
      queuedBytes -= frame.length;
      if (!farEnd.closed) {
        farEnd.listener.received(farEnd, frame);
      }
    }
  }

  @Override
  public long queuedBytes() {
    return queuedBytes;
  }

  @Override
  public void close() {
    if (!closed) {
      closed = true;
      events.execute(() -> listener.closed(this));
      events.execute(farEnd::close);
    }
  }
}
