package io.oneheap.simulator.cluster;

import io.oneheap.protocol.Input;
import io.oneheap.protocol.message.CycleMessages;
import io.oneheap.protocol.message.MoveMessages;
import io.oneheap.protocol.message.ToNode;
import io.oneheap.protocol.message.ToNodeCodec;
import io.oneheap.protocol.message.ToPeer;
import io.oneheap.protocol.message.ToPeerCodec;
import io.oneheap.protocol.message.ToStripe;
import io.oneheap.protocol.message.ToStripeCodec;
import io.oneheap.protocol.net.Address;
import io.oneheap.protocol.net.Connection;
import io.oneheap.protocol.net.Network;
import java.lang.reflect.Proxy;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A tap on one of a node's connections. It shows each message to the trace and to aimed faults. It
 * can also hold up either direction of this connection alone, as a bad route would, so that a newer
 * connection overtakes it.
 */
public final class Wire implements Connection, Connection.Listener {
  /** One call on {@link ToNode}, {@link ToStripe} or {@link ToPeer}. */
  record Message(String kind, List<Object> arguments) {
    long id() {
      return (Long) arguments.get(0);
    }
  }

  /** One direction. While it is held, whatever enters it waits. */
  public static final class Valve {
    private final Queue<Runnable> waiting = new ArrayDeque<>();
    private boolean held;

    public void hold() {
      held = true;
    }

    private void open() {
      held = false;
      while (!held && !waiting.isEmpty()) {
        waiting.remove().run();
      }
    }

    private void pass(Runnable event) {
      if (held) {
        waiting.add(event);
      } else {
        event.run();
      }
    }
  }

  /** Turns frames into messages. */
  static final class Decoder {
    private final List<Message> messages = new ArrayList<>();
    private final Object receiver =
        Proxy.newProxyInstance(
            Wire.class.getClassLoader(),
            new Class<?>[] {
              ToNode.class,
              ToStripe.class,
              ToPeer.class,
              CycleMessages.class,
              MoveMessages.ToPeer.class
            },
            (proxy, method, arguments) -> {
              if (method.getReturnType().isInstance(proxy)) {
                return proxy;
              }
              messages.add(
                  new Message(
                      method.getName(), arguments == null ? List.of() : Arrays.asList(arguments)));
              return null;
            });

    List<Message> toNode(byte[] frame) {
      return decode(frame, in -> ToNodeCodec.read(in, (ToNode) receiver));
    }

    List<Message> toStripe(byte[] frame) {
      return decode(frame, in -> ToStripeCodec.read(in, (ToStripe) receiver));
    }

    List<Message> toPeer(byte[] frame) {
      return decode(frame, in -> ToPeerCodec.read(in, (ToPeer) receiver));
    }

    private List<Message> decode(byte[] frame, Consumer<Input> readOne) {
      messages.clear();
      for (Input in = new Input(frame); in.hasRemaining(); ) {
        readOne.accept(in);
      }
      return List.copyOf(messages);
    }
  }

  /** These would bury the rest of a trace. */
  private static final Set<String> UPKEEP =
      Set.of("ping", "pong", "role", "tenures", "renew", "renewed", "coverLimit");

  final int stripe;

  /** The stripe's count when the node last began a check-in here. */
  long jointCrashesAtCheckIn;

  public final Valve toServer = new Valve();
  public final Valve toNode = new Valve();

  private final SimulatedCluster cluster;
  private final SimulatedNode node;
  private final Listener listener;
  private final Connection socket;
  private final String name;
  private @Nullable String lastBeforeHold;
  private long tricklesUntilNanos;
  private boolean greeted;
  private boolean closed;

  /** How many frames the node has sent. */
  public long framesSent;

  Wire(
      SimulatedCluster cluster,
      SimulatedNode node,
      Network network,
      Address to,
      Listener listener) {
    this.cluster = cluster;
    this.node = node;
    this.listener = listener;
    this.stripe = Objects.requireNonNull(cluster.serverAt(to.host())).stripe.index;
    this.name = node + "-" + to.host();
    this.socket = network.dial(to, this);
  }

  /** Lets through whatever has been held. */
  public void resume() {
    toServer.open();
    node.execute(toNode::open);
  }

  /** Lets the node have what is held for it, up to the frame with such a message. */
  public void resumeUntil(String kind) {
    lastBeforeHold = kind;
    node.execute(toNode::open);
  }

  /** The node finds the connection broken. The server hears of it behind what is held for it. */
  public void breakAtNode() {
    node.execute(this::tellClosed);
  }

  /** Breaks the connection, and loses whatever is held. */
  public void lose() {
    toServer.waiting.clear();
    socket.close();
    breakAtNode();
  }

  @Override
  public void send(byte[] frame) {
    framesSent++;
    if (greeted) {
      List<Message> messages = cluster.decoder.toStripe(frame);
      note(messages);
      messages.forEach(message -> node.sends(this, message));
      reach(messages);
    }
    greeted = true;
    toServer.pass(() -> socket.send(frame));
  }

  /** Has the node get the bytes of a large frame for a time, so that the server is not silent. */
  public void trickleFor(long nanos) {
    tricklesUntilNanos = cluster.world.nowNanos() + nanos;
  }

  @Override
  public long reads() {
    return Math.min(cluster.world.nowNanos(), tricklesUntilNanos);
  }

  @Override
  public long queuedBytes() {
    return socket.queuedBytes();
  }

  @Override
  public void close() {
    toServer.pass(socket::close);
    breakAtNode();
    closed = true;
  }

  @Override
  public void opened(Connection connection) {
    toNode.pass(() -> listener.opened(this));
  }

  @Override
  public void received(Connection connection, byte[] frame) {
    List<Message> messages = cluster.decoder.toNode(frame);
    reach(messages);
    toNode.pass(() -> deliver(messages, frame));
  }

  @Override
  public void closed(Connection connection) {
    toNode.pass(this::breakAtNode);
  }

  private void deliver(List<Message> messages, byte[] frame) {
    if (!closed && node.isAlive()) {
      if (lastBeforeHold != null
          && messages.stream().anyMatch(message -> message.kind.equals(lastBeforeHold))) {
        lastBeforeHold = null;
        toNode.hold();
      }
      note(messages);
      messages.forEach(message -> node.hears(this, message));
      listener.received(this, frame);
      node.afterFrame();
      node.flush();
    }
  }

  private void tellClosed() {
    closed = true;
    if (node.forget(this)) {
      listener.closed(this);
    }
  }

  private void note(List<Message> messages) {
    for (Message message : messages) {
      if (!UPKEEP.contains(message.kind)) {
        cluster.trace.note(name, message.kind, message.arguments.toArray());
      }
    }
  }

  private void reach(List<Message> messages) {
    for (Message message : messages) {
      cluster.cues.reach(message.kind, node.host(), stripe);
    }
  }
}
