package io.oneheap.chaos.faults;

import io.oneheap.protocol.net.Address;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Loopback proxies between named ends. A cut holds back whatever travels one way, closes included,
 * as TCP does while its packets are lost. Thread-safe.
 */
public final class Links implements AutoCloseable {
  private static final int BUFFER_BYTES = 64 << 10;

  private final Map<String, String> hosts = new HashMap<>();
  private final Set<Way> cuts = new HashSet<>();
  private final Set<Connection> connections = new HashSet<>();
  private final List<ServerSocket> listeners = new ArrayList<>();

  private record Way(String from, String to) {
    Way back() {
      return new Way(to, from);
    }
  }

  private record Connection(Way way, Socket caller, Socket callee) {}

  /** Returns the loopback address at which an end's proxies listen. Each end has its own. */
  public synchronized String hostOf(String end) {
    return hosts.computeIfAbsent(end, unused -> "127.0.0." + (2 + hosts.size()));
  }

  /** Returns the address that {@code from} must dial to reach {@code to} at its local port. */
  public synchronized Address open(String from, String to, int port) {
    try {
      ServerSocket listener = new ServerSocket(port, 0, InetAddress.getByName(hostOf(from)));
      listeners.add(listener);
      spawn(() -> accept(listener, new Way(from, to), port));
      return new Address(hostOf(from), port);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Holds back what {@code from} sends to {@code to}, whichever of them dialled. */
  public synchronized void cut(String from, String to) {
    cuts.add(new Way(from, to));
  }

  /** Ends every cut. What was held back arrives late. */
  public synchronized void heal() {
    cuts.clear();
    notifyAll();
  }

  /** Closes every connection of this end. What was held back is lost. */
  public synchronized void reset(String end) {
    List.copyOf(connections).stream()
        .filter(each -> each.way.from.equals(end) || each.way.to.equals(end))
        .forEach(this::drop);
  }

  @Override
  public synchronized void close() {
    listeners.forEach(Links::closeSocket);
    List.copyOf(connections).forEach(this::drop);
  }

  private void accept(ServerSocket listener, Way way, int port) {
    try {
      while (true) {
        Connection connection = register(way, listener.accept());
        spawn(() -> connect(connection, port));
      }
    } catch (IOException e) {
      if (!listener.isClosed()) {
        throw new UncheckedIOException(e);
      }
    }
  }

  private synchronized Connection register(Way way, Socket caller) {
    Connection connection = new Connection(way, caller, new Socket());
    connections.add(connection);
    return connection;
  }

  private void connect(Connection connection, int port) {
    try {
      awaitPassage(connection, connection.way);
      connection.callee.connect(new InetSocketAddress(InetAddress.getLoopbackAddress(), port));
    } catch (IOException refused) {
      end(connection, connection.way.back());
      return;
    }
    spawn(() -> carry(connection, connection.way.back(), connection.callee, connection.caller));
    carry(connection, connection.way, connection.caller, connection.callee);
  }

  private void carry(Connection connection, Way way, Socket source, Socket sink) {
    byte[] buffer = new byte[BUFFER_BYTES];
    Way newsOfEnd = way;
    try {
      sink.setTcpNoDelay(true);
      for (int count; (count = source.getInputStream().read(buffer)) >= 0; newsOfEnd = way) {
        awaitPassage(connection, way);
        newsOfEnd = way.back(); // If the write fails, it is the sink that has gone.
        sink.getOutputStream().write(buffer, 0, count);
      }
      end(connection, way);
    } catch (IOException broken) {
      end(connection, newsOfEnd);
    }
  }

  /** Tells one end that the other has gone, once that news can pass. */
  private synchronized void end(Connection connection, Way way) {
    awaitPassage(connection, way);
    drop(connection);
  }

  private synchronized void awaitPassage(Connection connection, Way way) {
    try {
      while (cuts.contains(way) && connections.contains(connection)) {
        wait();
      }
    } catch (InterruptedException e) {
      throw new IllegalStateException("Nothing interrupts a link's threads", e);
    }
  }

  private synchronized void drop(Connection connection) {
    connections.remove(connection);
    closeSocket(connection.caller);
    closeSocket(connection.callee);
    notifyAll();
  }

  private static void closeSocket(Closeable socket) {
    try {
      socket.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static void spawn(Runnable work) {
    Thread thread = new Thread(work, "link");
    thread.setDaemon(true);
    thread.start();
  }
}
