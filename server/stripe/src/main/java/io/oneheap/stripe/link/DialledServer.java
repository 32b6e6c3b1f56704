package io.oneheap.stripe.link;

import io.oneheap.protocol.Input;
import io.oneheap.protocol.MalformedException;
import io.oneheap.protocol.message.Greeting;
import io.oneheap.protocol.message.Hello;
import io.oneheap.protocol.message.ListNews;
import io.oneheap.protocol.message.ToPeer;
import io.oneheap.protocol.message.ToPeerCodec;
import io.oneheap.protocol.net.Address;
import io.oneheap.protocol.net.Connection;
import io.oneheap.stripe.log.SilenceTimer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Keeps a connection to one server of another stripe, and replaces it when it goes silent. */
final class DialledServer implements Connection.Listener {
  private static final long HELLO_NANOS = 400_000_000;
  private static final long SILENCE_NANOS = 2_000_000_000;
  private static final long FIRST_RETRY_NANOS = 20_000_000;
  private static final long LAST_RETRY_NANOS = 500_000_000;

  final int stripe;
  final Address address;

  /** Why the server that last answered here is not the one that this heap needs, if it is not. */
  @Nullable String mismatch;

  /** What it last said of its list of stripes on this connection. */
  @Nullable ListNews news;

  private final OtherStripes owner;
  private final SilenceTimer silence = new SilenceTimer();
  private @Nullable Connection connection;
  private @Nullable ToPeerCodec out;
  private long link;
  private long retryNanos = FIRST_RETRY_NANOS;
  private long lastQueuedBytes;

  /** Until the next dial, or while connected until the next hello. */
  private long waitNanos;

  DialledServer(int stripe, Address address, OtherStripes owner) {
    this.stripe = stripe;
    this.address = address;
    this.owner = owner;
  }

  void tick(long elapsedNanos) {
    waitNanos -= elapsedNanos;
    if (connection == null) {
      if (waitNanos <= 0) {
        silence.heard();
        connection = owner.network.dial(address, this);
      }
      return;
    }
    if (queuedBytes() < lastQueuedBytes) { // A hello may be stuck behind messages that are moving.
      silence.heard();
    }
    lastQueuedBytes = queuedBytes();
    if (silence.extend(elapsedNanos) > SILENCE_NANOS) {
      hangUp();
    } else if (waitNanos <= 0) {
      sayHello();
    }
  }

  void send(Consumer<ToPeer> message) {
    if (out != null) {
      message.accept(out);
    }
  }

  /** Has the next tick say hello. */
  void greetSoon() {
    if (out != null) {
      waitNanos = 0;
    }
  }

  void flush() {
    if (out != null) {
      out.flush();
    }
  }

  long queuedBytes() {
    return connection == null ? 0 : connection.queuedBytes();
  }

  /** Closes the connection, ignores whatever else comes on it, and plans the next dial. */
  void hangUp() {
    if (connection != null) {
      connection.close();
      connection = null;
      out = null;
      lastQueuedBytes = 0;
      news = null;
      waitNanos = retryNanos;
      retryNanos = Math.min(LAST_RETRY_NANOS, retryNanos * 2);
      owner.lost(this);
    }
  }

  @Override
  public void opened(Connection opened) {
    if (opened == connection) {
      opened.send(Greeting.STRIPE.frame());
      out = new ToPeerCodec(opened);
      link = owner.newLink();
      sayHello();
    }
  }

  @Override
  public void received(Connection from, byte[] frame) {
    if (from != connection) {
      return;
    }
    try {
      Hello answer = ToPeerCodec.readHello(new Input(frame));
      silence.heard();
      retryNanos = FIRST_RETRY_NANOS;
      owner.heard(this, answer);
    } catch (MalformedException e) {
      mismatch = "refuses the link. Run the same version of OneHeap on every server";
      hangUp();
    }
  }

  @Override
  public void closed(Connection closed) {
    if (closed == connection) {
      hangUp();
    }
  }

  private void sayHello() {
    waitNanos = HELLO_NANOS;
    if (connection != null && out != null) {
      connection.send(ToPeerCodec.frame(owner.hello(this, link)));
    }
  }
}
