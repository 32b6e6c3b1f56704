package io.oneheap.replication.link;

import io.oneheap.protocol.MalformedException;
import io.oneheap.protocol.message.Greeting;
import io.oneheap.protocol.net.Address;
import io.oneheap.protocol.net.Connection;
import io.oneheap.replication.base.ReplicaContext;
import io.oneheap.replication.base.Timing;
import io.oneheap.replication.base.Uptime;
import io.oneheap.replication.block.Block;
import io.oneheap.replication.link.Message.Busy;
import io.oneheap.replication.link.Message.Hello;
import io.oneheap.replication.link.Message.Ping;
import io.oneheap.replication.link.Message.Pong;
import io.oneheap.replication.link.Message.Replaced;
import io.oneheap.replication.link.Message.State;
import io.oneheap.replication.link.Message.Whereabouts;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One connection to one process of a peer. It is up from that process's first {@link State} until
 * it closes, and a closed link delivers nothing more.
 */
public final class Link implements Connection.Listener {
  private static final int UNKNOWN = -1;

  /** Hears from links that are up. It may throw {@link MalformedException}, to close the link. */
  public interface Handler {
    void received(Link link, Message message);

    void receivedBlock(Link link, byte[] frame);
  }

  private final Pings pings;
  private final ReplicaContext context;
  private final LinkTable peers;
  private final Handler handler;
  private @Nullable Connection connection;
  private int peer = UNKNOWN;
  private long process;
  private boolean greeted;

  /** Whether its process is on record, which it must be before it is told anything. */
  private boolean met;

  private boolean pinged;
  private boolean closed;
  private boolean fellSilent;
  private @Nullable State state;
  private long heardNanos;
  private @Nullable SelfReport told;
  private long toldNanos;

  Link(ReplicaContext context, LinkTable peers, Handler handler) {
    this.context = context;
    this.peers = peers;
    this.handler = handler;
    this.pings = new Pings(context.timing());
    this.heardNanos = context.timing().nowNanos();
  }

  void dial(int peer, Address at) {
    this.peer = peer;
    connection = context.network().dial(at, this);
  }

  void accept(Connection connection) {
    this.connection = connection;
  }

  public Pings pings() {
    return pings;
  }

  public int peer() {
    return peer;
  }

  long process() {
    return process;
  }

  boolean isMet() {
    return met;
  }

  public Address address() {
    return context.servers().get(peer);
  }

  public boolean isClosed() {
    return closed;
  }

  /** Returns whether this side closed the link because the peer said nothing. */
  public boolean fellSilent() {
    return fellSilent;
  }

  public long silentNanos() {
    return context.timing().since(heardNanos);
  }

  public boolean isUp() {
    return state != null && !closed;
  }

  /** Returns whether the peer has been sent a state, before which it takes no other message. */
  public boolean isTold() {
    return told != null;
  }

  /** Returns what the peer last said of itself. The link must have been up. */
  public State state() {
    return Objects.requireNonNull(state);
  }

  public SelfReport report() {
    return state().report();
  }

  public void send(Message message) {
    send(MessageCodec.encode(message));
  }

  private void send(byte[] frame) {
    sendAll(List.of(frame));
  }

  public void sendAll(List<byte[]> frames) {
    if (connection != null && !closed && !frames.isEmpty()) {
      connection.sendAll(frames);
    }
  }

  /** Sends a state if its report has changed, or a heartbeat is due. */
  void tell(State own) {
    Timing timing = context.timing();
    if (met && (!own.report().equals(told) || timing.since(toldNanos) >= timing.beatNanos())) {
      tellNow(own);
    }
    if (!pinged && isTold() && isUp()) { // At once, so the peer's uptime is known before its vote.
      pinged = true;
      send(new Ping(0, 0, 0, context.uptime().get().millis()));
    }
  }

  public void tellNow(State own) {
    told = own.report();
    toldNanos = context.timing().nowNanos();
    send(own);
  }

  void tick() {
    Timing timing = context.timing();
    if (silentNanos() > (isUp() ? timing.silenceLimitNanos() : 2 * timing.patienceNanos())) {
      if (isUp()) {
        fellSilent = true;
        peers.fellSilent(this);
        timing.strike();
      }
      close();
    } else if (connection != null
        && connection.queuedBytes() > 2 * (context.settings().windowBytes() + Block.MAX_BYTES)) {
      close();
    }
  }

  public void close() {
    if (connection != null && !closed) {
      connection.close();
    }
    closed = true;
  }

  /** Closes the link, and shows why in the status. */
  public void drop(String reason) {
    String who = peer == UNKNOWN ? "A server" : "Server " + address();
    context.warnings().report("peer " + peer, who + " was disconnected: " + reason + ".");
    close();
  }

  @Override
  public void opened(Connection opened) {
    if (peer != UNKNOWN) {
      send(Greeting.SERVER.frame());
      sayHello();
    }
  }

  @Override
  public void received(Connection from, byte[] frame) {
    if (closed) {
      return;
    }
    heardNanos = context.timing().nowNanos();
    peers.heard();
    try {
      if (isUp() && frame.length > 0 && Block.isKind(frame[0])) {
        handler.receivedBlock(this, frame);
      } else {
        receive(MessageCodec.decode(frame));
      }
    } catch (MalformedException e) {
      drop(Objects.requireNonNull(e.getMessage()));
    }
  }

  @Override
  public void closed(Connection from) {
    closed = true;
  }

  private void receive(Message message) {
    if (message instanceof Busy) {
      return;
    }
    if (!greeted && message instanceof Hello hello) {
      greet(hello);
      return;
    }
    if (peer == UNKNOWN && message instanceof Whereabouts whereabouts) {
      peers.locate(whereabouts);
      close();
      return;
    }
    if (greeted && message instanceof Replaced replaced) {
      peers.learn(replaced.processes());
      return;
    }
    if (greeted && message instanceof State news) {
      checkHeap(news.report().heap());
      meet();
      state = news;
    }
    if (!isUp() || message instanceof Hello || message instanceof Whereabouts) {
      throw new MalformedException("a message came out of turn");
    }
    if (message instanceof Ping ping) {
      pings.received(ping);
      // A peer that joins a serving stripe may be of a release that cannot read a date.
      boolean readsDates =
          report().good() || report().leading() || (told != null && told.leaderless());
      Uptime now = context.uptime().get();
      send(new Pong(ping.sentMillis(), readsDates ? now : now.withDate(null)));
    } else if (message instanceof Pong pong) {
      pings.answered(pong);
    } else {
      handler.received(this, message);
    }
  }

  private void greet(Hello hello) {
    boolean dialed = peer != UNKNOWN;
    if (hello.servers() != context.servers().size()
        || hello.to() != context.self()
        || (dialed ? hello.from() != peer : hello.from() >= context.self())) {
      throw new MalformedException("its list of servers differs. Give all the same, in one order");
    }
    peer = hello.from();
    if (!dialed) {
      sayHello(); // Before the check, so that both sides can say what is wrong.
    }
    checkHeap(hello.heap());
    process = hello.process();
    if (peers.admit(this)) {
      greeted = true;
      if (dialed) {
        meet(); // The other side waits for a state, since a greeting may come from a dead process.
      }
    }
  }

  private void meet() {
    if (!met) {
      met = true;
      peers.meet(this);
    }
  }

  private void sayHello() {
    send(new Hello(context.servers().size(), context.self(), peer, peers.heap(), peers.process()));
  }

  public void checkHeap(long heap) {
    if (heap != 0 && peers.heap() != 0 && heap != peers.heap()) {
      throw new MalformedException(
          "it holds heap %016x, and this server heap %016x. Empty the directory that is wrong"
              .formatted(heap, peers.heap()));
    }
  }
}
