package io.oneheap.transport;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.EventExecutor;
import io.oneheap.protocol.net.Address;
import io.oneheap.protocol.net.Connection;
import io.oneheap.protocol.net.Network;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/**
 * Frames over TCP, on daemon threads. Any thread may call it and its connections, and a send is
 * written by the thread that makes it. Listeners run on its threads, always the same one for a
 * connection, and must not block.
 */
@SuppressWarnings("FutureReturnValueIgnored")
public final class SocketNetwork implements Network, AutoCloseable {
  /** The most callers that a port keeps before their first frames. A large heap's nodes fit. */
  public static final int MAX_STRANGERS = 1024;

  private static final long CLOSE_SECONDS = 2;

  private final EventLoopGroup loops;
  private final ExecutorService resolver;
  private final Handshakers handshakes;
  private final Security security;
  private final FrameMemory memory;

  public SocketNetwork(String threadName, int threads) {
    this(threadName, threads, Security.LOOPBACK);
  }

  public SocketNetwork(String threadName, int threads, Security security) {
    this(threadName, threads, security, FrameMemory.JAVA_HEAP);
  }

  SocketNetwork(String threadName, int threads, Security security, FrameMemory memory) {
    this.memory = memory;
    this.security = security;
    handshakes = new Handshakers(threadName + "-tls");
    loops =
        new MultiThreadIoEventLoopGroup(
            threads, new DefaultThreadFactory(threadName, true), NioIoHandler.newFactory());
    resolver = Executors.newCachedThreadPool(new DefaultThreadFactory(threadName + "-dns", true));
  }

  /** Returns the first of the threads. */
  public ScheduledExecutorService loop() {
    return loops.iterator().next();
  }

  /**
   * Accepts connections until this is closed. A caller's first frame must be small.
   *
   * @throws UncheckedIOException if the port is taken, or the host is not this machine
   */
  public void listen(Address address, Connection.Listener listener) {
    listen(address, listener, MAX_STRANGERS, loops, SocketWork.AT_ONCE);
  }

  void listen(
      Address address,
      Connection.Listener listener,
      int strangers,
      EventLoopGroup readers,
      SocketWork work) {
    security.requireAllowed(address);
    Lobby lobby = new Lobby(strangers);
    ChannelFuture bound =
        new ServerBootstrap()
            .group(loops, readers)
            .channel(NioServerSocketChannel.class)
            .option(ChannelOption.SO_REUSEADDR, true)
            .handler(lobby)
            .childHandler(
                new ChannelInitializer<NioSocketChannel>() {
                  @Override
                  protected void initChannel(NioSocketChannel channel) {
                    new SocketConnection(
                            channel.eventLoop(), listener, work, memory, security, handshakes)
                        .accept(channel, () -> lobby.leave(channel));
                  }
                })
            .bind(new InetSocketAddress(address.host(), address.port()))
            .awaitUninterruptibly();
    if (!bound.isSuccess()) {
      throw new UncheckedIOException(
          "Cannot listen on %s (%s). Choose a port that is free and a host name of this machine."
              .formatted(address, bound.cause()),
          new IOException(bound.cause()));
    }
  }

  @Override
  public Connection dial(Address address, Connection.Listener listener) {
    return dial(address, listener, loops.next(), SocketWork.AT_ONCE);
  }

  Connection dial(
      Address address, Connection.Listener listener, EventLoop reader, SocketWork work) {
    SocketConnection connection =
        new SocketConnection(reader, listener, work, memory, security, handshakes);
    connection.dial(address, resolver);
    return connection;
  }

  /** Offers the sockets what was sent before, closes them, and waits two seconds at most. */
  @Override
  public synchronized void close() {
    if (resolver.isShutdown()) {
      return;
    }
    resolver.shutdownNow();
    handshakes.close();
    boolean onOwnThread = false;
    for (EventExecutor loop : loops) {
      onOwnThread |= loop.inEventLoop();
      // As a task, so that it comes after the sends that are queued.
      loop.execute(() -> loop.shutdownGracefully(0, CLOSE_SECONDS, TimeUnit.SECONDS));
    }
    if (!onOwnThread) {
      loops.terminationFuture().awaitUninterruptibly(CLOSE_SECONDS, TimeUnit.SECONDS);
    }
  }
}
