package io.oneheap.spring.socket;

import io.oneheap.spring.output.Relay;
import io.oneheap.spring.output.ResponseGate.Step;
import io.oneheap.spring.output.Senders;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.commons.logging.Log;
import org.apache.commons.logging.LogFactory;
import org.jspecify.annotations.Nullable;

/**
 * Holds one WebSocket's frames back until their senders' changes are saved. They are encoded by
 * then, whichever API sent them, and the close is one of them. Thread-safe.
 */
final class SocketOutlet {
  private static final Log LOG = LogFactory.getLog(SocketOutlet.class);
  private static final String FAILED = "its message would confirm unsaved changes";

  /** The codes of data lie below it. */
  private static final byte CLOSE = 8;

  private static final byte PING = 9;
  private static final byte PONG = 10;

  /** The outlet whose own call this thread is making. */
  private static final ThreadLocal<@Nullable SocketOutlet> SENDING = new ThreadLocal<>();

  private final Wire wire;
  private final Executor threads;
  private final Relay relay;
  private final Senders senders;
  private final AtomicBoolean hasFailed = new AtomicBoolean();

  /** Null unless a step of the close has had to wait. They run even if no message can be sent. */
  private @Nullable CompletableFuture<?> closing;

  SocketOutlet(Wire wire, Requests requests, Executor threads, Duration limit) {
    this.wire = wire;
    this.threads = threads;
    this.relay = new Relay(threads, limit);
    this.senders = requests.senders(save -> relay.holdBackUntil(save, this::fail), this::fail);
  }

  Senders senders() {
    return senders;
  }

  /** A frame that is held back counts as sent, since its sender's request may be waiting. */
  boolean takesFrame(
      byte opCode, @Nullable ByteBuffer payload, boolean isLast, @Nullable Object handler)
      throws IOException {
    if (equals(SENDING.get()) || opCode == PING || opCode == PONG) {
      return false;
    }
    try {
      if (!(opCode == CLOSE ? holdClose(payload) : holdBack(opCode, payload, isLast))) {
        return false;
      } else if (payload != null) {
        wire.release(payload);
      }
      tell(handler, null);
    } catch (IOException e) {
      if (handler == null) {
        throw e;
      }
      tell(handler, e);
    }
    return true;
  }

  private boolean holdBack(byte opCode, @Nullable ByteBuffer payload, boolean isLast)
      throws IOException {
    if (opCode < CLOSE) {
      senders.followWholeBlock();
    }
    if (hasFailed.get() || isClosing()) {
      throw new IOException(
          "This WebSocket has been closed" + (hasFailed.get() ? ", since " + FAILED : "") + ".");
    }
    AtomicBoolean isHeld = new AtomicBoolean(true);
    relay.send(
        payload == null ? 0 : payload.remaining(),
        0,
        () -> isHeld.set(false),
        () -> sendingLate(opCode, copyOf(payload), isLast));
    return isHeld.get();
  }

  private Step sendingLate(byte opCode, @Nullable ByteBuffer payload, boolean isLast) {
    return () -> {
      if (!hasFailed.get()) {
        asOwn(() -> wire.send(opCode, payload, isLast));
      }
    };
  }

  /** After a failure, the program's own code gives way, since it may confirm the messages. */
  private boolean holdClose(@Nullable ByteBuffer payload) {
    ByteBuffer reason = copyOf(payload);
    ByteBuffer error = ByteBuffer.allocate(Short.BYTES).putShort((short) Wire.SERVER_ERROR).flip();
    return takesClosing(
        () -> wire.send(CLOSE, hasFailed.get() ? error : reason, true), wire.mayDropClose(payload));
  }

  private static @Nullable ByteBuffer copyOf(@Nullable ByteBuffer payload) {
    return payload == null
        ? null
        : ByteBuffer.allocate(payload.remaining()).put(payload.duplicate()).flip();
  }

  private void tell(@Nullable Object handler, @Nullable IOException failure) {
    if (handler != null) {
      threads.execute(() -> wire.tell(handler, failure));
    }
  }

  boolean takesClose() {
    return !equals(SENDING.get()) && takesClosing(wire::disconnect, false);
  }

  private synchronized boolean isClosing() {
    return closing != null;
  }

  private synchronized boolean takesClosing(Step step, boolean inAnyCase) {
    CompletableFuture<?> earlier = closing;
    if (earlier == null) {
      if (!inAnyCase && !relay.isHoldingBack() && !hasFailed.get()) {
        return false;
      }
      CompletableFuture<Boolean> turn = new CompletableFuture<>();
      relay.afterwards(() -> turn.complete(true));
      earlier = turn;
    }
    closing = earlier.thenRunAsync(() -> closeWith(() -> asOwn(step)), threads);
    return true;
  }

  private void fail(Throwable cause) {
    if (!hasFailed.getAndSet(true)) {
      LOG.warn("A WebSocket is closed, since " + FAILED, cause);
      closeWith(wire::closeWithError);
    }
  }

  private static void closeWith(Step close) {
    try {
      close.run();
    } catch (IOException | IllegalStateException e) {
      LOG.debug("A WebSocket broke as it was closed", e);
    }
  }

  private void asOwn(Step call) throws IOException {
    SocketOutlet outer = SENDING.get();
    SENDING.set(this);
    try {
      call.run();
    } finally {
      SENDING.set(outer);
    }
  }
}
