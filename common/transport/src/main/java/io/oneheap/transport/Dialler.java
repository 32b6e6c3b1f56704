package io.oneheap.transport;

import io.netty.channel.ChannelException;
import io.netty.channel.ChannelFuture;
import io.netty.channel.EventLoop;
import io.netty.channel.socket.nio.NioSocketChannel;
import java.lang.System.Logger.Level;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Connects to whichever of a name's addresses answers first. Each gets a short start on the next,
 * so a silent one does not use up the caller's patience. Only its loop calls it.
 */
@SuppressWarnings("FutureReturnValueIgnored")
final class Dialler {
  private static final System.Logger LOG = System.getLogger(Dialler.class.getName());
  private static final int CONNECT_MILLIS = 2_000;
  private static final int HEAD_START_MILLIS = 250;

  private final EventLoop loop;
  private final Queue<InetSocketAddress> untried;
  private final List<NioSocketChannel> trying = new ArrayList<>();
  private final Consumer<NioSocketChannel> connected;
  private final Runnable failed;

  /** {@code connected} runs before the socket's pipeline hears that it is active. */
  Dialler(
      EventLoop loop,
      List<InetSocketAddress> addresses,
      Consumer<NioSocketChannel> connected,
      Runnable failed) {
    this.loop = loop;
    this.untried = new ArrayDeque<>(addresses);
    this.connected = connected;
    this.failed = failed;
  }

  void tryNext() {
    InetSocketAddress address = untried.poll();
    if (address == null) {
      return;
    }
    NioSocketChannel socket;
    try {
      socket = new NioSocketChannel();
    } catch (ChannelException e) {
      LOG.log(Level.WARNING, "Cannot open a socket", e);
      failed.run();
      return;
    }
    trying.add(socket);
    socket.config().setConnectTimeoutMillis(CONNECT_MILLIS);
    loop.register(socket);
    // The listener comes first, since a connect may finish at once.
    socket.connect(
        address, socket.newPromise().addListener((ChannelFuture done) -> finish(socket, done)));
    if (!untried.isEmpty()) {
      loop.schedule(this::tryNext, HEAD_START_MILLIS, TimeUnit.MILLISECONDS);
    }
  }

  /** Gives up the attempts that have not connected. */
  void stop() {
    List<NioSocketChannel> abandoned = List.copyOf(trying);
    untried.clear();
    trying.clear();
    abandoned.forEach(NioSocketChannel::close);
  }

  private void finish(NioSocketChannel socket, ChannelFuture attempt) {
    if (!trying.remove(socket)) {
      return;
    }
    if (attempt.isSuccess()) {
      stop();
      connected.accept(socket);
      return;
    }
    socket.close();
    if (trying.isEmpty() && untried.isEmpty()) {
      failed.run();
    } else {
      tryNext();
    }
  }
}
