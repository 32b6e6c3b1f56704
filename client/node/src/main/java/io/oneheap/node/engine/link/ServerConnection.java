package io.oneheap.node.engine.link;

import io.oneheap.node.object.Ticks;
import io.oneheap.protocol.message.Greeting;
import io.oneheap.protocol.message.Role;
import io.oneheap.protocol.message.ToStripe;
import io.oneheap.protocol.message.ToStripeCodec;
import io.oneheap.protocol.net.Address;
import io.oneheap.protocol.net.Connection;
import io.oneheap.protocol.net.Network;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Keeps a connection to one server: dials it, pings it, and replaces it when it goes silent. */
final class ServerConnection implements Connection.Listener {
  private static final long PING_NANOS = 400_000_000;

  /** For the others while there is an active. After 1.5 s they report that they have no nodes. */
  private static final long MIRROR_PING_NANOS = 1_000_000_000;

  /** So short that a node can replace a dead connection within a lease, and keep its locks. */
  private static final long ANSWER_NANOS = 1_600_000_000;

  /** A silence this long, after the node has sent something, is worth a ping at once. */
  private static final long DOUBT_NANOS = 2 * Ticks.NANOS;

  /** TCP waits 200 ms before it resends a lost packet that no other has followed. */
  private static final long STALL_NANOS = 100_000_000;

  /** A longer gap between ticks means that this node was busy, which is no server's silence. */
  private static final long MAX_TICK_NANOS = 4 * Ticks.NANOS;

  /** The wait for an answer to a check-in doubles this often, while check-ins go unanswered. */
  private static final int MAX_DOUBLINGS = 4;

  private static final long NOT_PINGED = Long.MAX_VALUE;
  private static final long FIRST_RETRY_NANOS = 20_000_000;
  private static final long LAST_RETRY_NANOS = 500_000_000;

  final Address address;
  private final StripeLink link;
  private final Network network;
  private final LongSupplier clock;
  private final RandomGenerator random;
  private @Nullable Connection connection;
  private @Nullable ToStripeCodec out;
  private long dialAtNanos;
  private long retryNanos = FIRST_RETRY_NANOS;
  private long tickedAtNanos;
  private long silentNanos;
  private long pingedAtNanos;
  private long lastReads;
  private long sentBytesWhenHeard;
  private boolean isCheckingIn;

  /** The last view in which this server has closed the connection in a check-in, or -1. */
  long cutShortInView = -1;

  /** How many check-ins in a row this server has left unanswered. */
  private int doublings;

  /** The silence at which the first ping since the server was heard went out. */
  private long pingedAtSilenceNanos = NOT_PINGED;

  /** What an operator would want to know if this server is not serving the node. */
  String state = "does not answer";

  /** What the server last said of itself on this connection. */
  @Nullable Role role;

  /** Whether this server has said what it is, or has had its chance to. */
  boolean wasTried;

  /** Hears again what the server has said of itself, if the node could not yet act on that. */
  @Nullable Runnable heldBack;

  /** The largest batch that this server last said it has memory for. */
  long batchBytes = Role.ANY_BATCH;

  ServerConnection(
      Address address,
      StripeLink link,
      Network network,
      LongSupplier clock,
      RandomGenerator random) {
    this.address = address;
    this.link = link;
    this.network = network;
    this.clock = clock;
    this.random = random;
    this.dialAtNanos = now();
  }

  /** While {@code probing}, each answer from a mirror is followed by another ping. */
  void tick(@Nullable ServerConnection active, boolean probing) {
    long now = now();
    long elapsedNanos = Math.min(now - tickedAtNanos, MAX_TICK_NANOS);
    tickedAtNanos = now;
    if (connection == null) {
      if (now - dialAtNanos >= 0) {
        dial();
      }
      return;
    }
    if (connection.reads() != lastReads) { // A large frame may take seconds to arrive.
      lastReads = connection.reads();
      heard();
    }
    silentNanos += elapsedNanos;
    long pingNanos = active == null || active == this ? PING_NANOS : MIRROR_PING_NANOS;
    boolean isAnswering = active == this && silentNanos < pingNanos;
    boolean isDue = !isAnswering && now - pingedAtNanos >= pingNanos;
    if (silentNanos > pingNanos + (ANSWER_NANOS << (isCheckingIn ? doublings : 0))) {
      // Hanging up throws away whatever a busy server has read of the check-in.
      doublings = Math.min(doublings + (isCheckingIn ? 1 : 0), MAX_DOUBLINGS);
      state = "does not answer";
      hangUp();
    } else if (isOpen() && (isDue || isInDoubt(probing && active != this))) {
      pingedAtNanos = now;
      pingedAtSilenceNanos = Math.min(pingedAtSilenceNanos, silentNanos);
      sendUpkeep(ToStripe::ping);
    }
  }

  void dial() {
    silentNanos = 0;
    pingedAtSilenceNanos = NOT_PINGED;
    connection = network.dial(address, this);
  }

  private boolean isInDoubt(boolean probing) {
    return pingedAtSilenceNanos == NOT_PINGED
        && (probing || (silentNanos >= DOUBT_NANOS && sentBytes() != sentBytesWhenHeard));
  }

  private long sentBytes() {
    return out == null ? 0 : out.bytesSent();
  }

  /** Returns whether nothing at all has come for a while since a ping. */
  boolean isStalled() {
    return silentNanos - pingedAtSilenceNanos >= STALL_NANOS;
  }

  /** Returns whether that has lasted for so long that the answer to a renewal is overdue. */
  boolean isSilent() {
    return isStalled() && silentNanos >= PING_NANOS;
  }

  private void heard() {
    if (isStalled()) {
      link.onStallEnded(this);
    }
    silentNanos = 0;
    pingedAtSilenceNanos = NOT_PINGED;
  }

  void send(Consumer<ToStripe> messages) {
    if (out != null) {
      long before = out.bytesSent();
      messages.accept(out);
      link.bytesSent += out.bytesSent() - before;
    }
  }

  void flush() {
    link.bytesSent += flushedBytes();
  }

  /** Sends a message in a frame of its own, so that it is counted apart from the node's work. */
  void sendUpkeep(Consumer<ToStripe> message) {
    flush();
    send(message);
    link.upkeepBytesSent += flushedBytes();
  }

  /** Adds a message to the frame that is being filled, and counts it apart from the node's work. */
  void addUpkeep(Consumer<ToStripe> message) {
    if (out != null) {
      long before = out.bytesSent() + out.bytesUnsent();
      send(message);
      long bytes = out.bytesSent() + out.bytesUnsent() - before;
      link.bytesSent -= bytes;
      link.upkeepBytesSent += bytes;
    }
  }

  void beginCheckIn() {
    isCheckingIn = true;
  }

  /** The server has welcomed this node, so the next break deserves a quick retry. */
  void onWelcome() {
    isCheckingIn = false;
    doublings = 0;
    cutShortInView = -1;
    retryNanos = FIRST_RETRY_NANOS;
  }

  /** Closes the connection, ignores whatever else comes on it, and plans the next dial. */
  void hangUp() {
    if (connection != null) {
      connection.close();
      connection = null;
      out = null;
      role = null;
      heldBack = null;
      wasTried = true;
      isCheckingIn = false;
      lastReads = 0;
      dialAtNanos = now() + random.nextLong(retryNanos);
      retryNanos = Math.min(LAST_RETRY_NANOS, retryNanos * 2);
      link.onHungUp(this);
    }
  }

  @Override
  public void opened(Connection opened) {
    if (opened == connection) {
      byte[] greeting = Greeting.NODE.frame();
      opened.send(greeting);
      link.upkeepBytesSent += Connection.FRAME_HEADER_BYTES + greeting.length;
      out = new ToStripeCodec(opened);
      pingedAtNanos = now();
    }
  }

  @Override
  public void received(Connection from, byte[] frame) {
    if (from == connection) {
      heard();
      sentBytesWhenHeard = sentBytes();
      link.onFrame(this, frame);
    }
  }

  @Override
  public void closed(Connection closed) {
    if (closed == connection) {
      if (isCheckingIn && role != null) {
        cutShortInView = role.view();
      }
      Connection.Failure failure = closed.failure();
      if (failure != null) {
        state = "cannot be used: " + failure.cause();
      } else {
        state = out == null ? "accepts no connection" : "closed the connection";
      }
      hangUp();
    }
  }

  boolean hasUnsent() {
    return out != null && !out.isEmpty();
  }

  boolean isOpen() {
    return out != null;
  }

  private long flushedBytes() {
    if (out == null) {
      return 0;
    }
    long before = out.bytesSent();
    out.flush();
    return out.bytesSent() - before;
  }

  private long now() {
    return clock.getAsLong();
  }
}
