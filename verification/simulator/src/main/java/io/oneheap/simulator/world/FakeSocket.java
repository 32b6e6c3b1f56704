package io.oneheap.simulator.world;

import io.oneheap.protocol.Invariants;
import io.oneheap.protocol.Limits;
import io.oneheap.protocol.net.Address;
import io.oneheap.protocol.net.Connection;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/** One end of a fake connection, and what it has sent that has yet to arrive. */
final class FakeSocket implements Connection {
  /** What the network takes from a sender while the receiver reads nothing. */
  private static final long BUFFER_BYTES = 256 << 10;

  private static final long MAX_RETRANSMIT_NANOS = 200 * World.MILLISECOND;

  private record Packet(long dueNanos, int bytes, Runnable arrival) {}

  private final FakeNetwork network;
  private final World world;
  private final FakeProcess process;
  private final String peerHost;
  private final Listener listener;
  private final Deque<Packet> packets = new ArrayDeque<>();
  private @Nullable FakeSocket peer;
  private long unreadBytes;
  private boolean opened;
  private boolean closed;
  private boolean pumping;

  private FakeSocket(
      FakeNetwork network, World world, FakeProcess process, String peerHost, Listener listener) {
    this.network = network;
    this.world = world;
    this.process = process;
    this.peerHost = peerHost;
    this.listener = listener;
    network.add(this);
  }

  static Connection dial(
      FakeNetwork network, World world, FakeProcess process, Address address, Listener listener) {
    FakeSocket socket = new FakeSocket(network, world, process, address.host(), listener);
    socket.transmit(0, () -> socket.knock(address));
    return socket;
  }

  private void knock(Address address) {
    FakeNetwork.Port port = network.port(address);
    if (port == null || closed) {
      world.after(network.drawDelayNanos(peerHost, process.host()), this::end);
      return;
    }
    FakeSocket other =
        new FakeSocket(network, world, port.process(), process.host(), port.listener());
    peer = other;
    other.peer = this;
    other.transmit(0, this::open);
    other.open();
  }

  private void open() {
    if (!closed) {
      opened = true;
      process.execute(() -> listener.opened(this));
    } else if (peer != null) {
      transmit(0, peer::end);
    }
  }

  @Override
  public void send(byte[] frame) {
    Invariants.check(opened || closed, "nothing is sent before a connection opens");
    Invariants.check(frame.length <= Limits.FRAME_BYTES, "a frame is within the limit");
    FakeSocket receiver = peer;
    if (!closed && receiver != null) {
      byte[] copy = frame.clone();
      unreadBytes += copy.length;
      transmit(copy.length, () -> receiver.receive(this, copy));
    }
  }

  private void receive(FakeSocket sender, byte[] frame) {
    if (closed) {
      transmit(0, sender::end);
    } else {
      process.execute(
          () -> {
            sender.unreadBytes -= frame.length;
            listener.received(this, frame);
          });
    }
  }

  @Override
  public long queuedBytes() {
    return Math.max(0, unreadBytes - BUFFER_BYTES);
  }

  @Override
  public void close() {
    if (!closed) {
      while (queuedBytes() > 0 && !packets.isEmpty()) {
        unreadBytes -= packets.removeLast().bytes;
      }
      end();
      if (peer != null) {
        transmit(0, peer::end);
      }
    }
  }

  /** Breaks the connection as a router would. */
  void reset() {
    loseSuffix();
    close();
  }

  /** The process died. After a power loss the peer finds out only by sending to the next one. */
  void orphan(FakeProcess.Death death) {
    loseSuffix();
    if (death == FakeProcess.Death.KILL) {
      close();
    } else {
      end();
    }
  }

  boolean belongsTo(FakeProcess owner) {
    return process.equals(owner);
  }

  boolean joins(String host, String other) {
    return process.host().equals(host) && peerHost.equals(other);
  }

  private void loseSuffix() {
    for (long lost = world.between(0, packets.size()); lost > 0; lost--) {
      packets.removeLast();
    }
  }

  private void end() {
    if (!closed) {
      closed = true;
      network.remove(this);
      process.execute(() -> listener.closed(this));
    }
  }

  private void transmit(int bytes, Runnable arrival) {
    long delayNanos =
        network.enqueue(process.host(), bytes) + network.drawDelayNanos(process.host(), peerHost);
    packets.add(new Packet(world.nowNanos() + delayNanos, bytes, arrival));
    if (!pumping) {
      pumping = true;
      world.after(delayNanos, this::pump);
    }
  }

  private void pump() {
    while (!packets.isEmpty()) {
      long waitNanos = packets.element().dueNanos - world.nowNanos();
      if (waitNanos <= 0 && !network.reaches(process.host(), peerHost)) {
        waitNanos = world.between(World.MILLISECOND, MAX_RETRANSMIT_NANOS);
      }
      if (waitNanos > 0) {
        world.after(waitNanos, this::pump);
        return;
      }
      packets.remove().arrival.run();
    }
    pumping = false;
  }
}
