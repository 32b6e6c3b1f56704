package io.oneheap.transport;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the callers of one port that have not yet greeted, since anybody can be one. While its
 * places are full it accepts no more, and turns away those that have had their time. It runs on the
 * listening socket's loop.
 */
@SuppressWarnings("FutureReturnValueIgnored")
final class Lobby extends ChannelInboundHandlerAdapter {
  private static final long SILENT_NANOS = 200_000_000;
  private static final long TALKING_NANOS = 2_000_000_000;
  private static final long ROUND_MILLIS = 20;

  private final int places;
  private final Map<Channel, Long> arrivalNanos = new HashMap<>();
  private volatile @Nullable Channel port;
  private boolean makingRoom;

  Lobby(int places) {
    this.places = places;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object accepted) {
    Channel caller = (Channel) accepted;
    port = context.channel();
    arrivalNanos.put(caller, System.nanoTime());
    caller.closeFuture().addListener(closed -> leave(caller));
    context.fireChannelRead(caller);
    if (!makingRoom) {
      makeRoom(context.channel());
    }
  }

  /** Frees a caller's place. Any thread may call this. */
  void leave(Channel caller) {
    Channel listening = port;
    try {
      if (listening != null && listening.isOpen()) {
        listening.eventLoop().execute(() -> arrivalNanos.remove(caller));
      }
    } catch (RejectedExecutionException networkClosed) {
      // Nobody needs the place.
    }
  }

  private void makeRoom(Channel listening) {
    makingRoom = arrivalNanos.size() >= places;
    listening.config().setAutoRead(!makingRoom);
    if (makingRoom) {
      arrivalNanos.forEach(Lobby::turnAwayIfOverdue);
      listening
          .eventLoop()
          .schedule(() -> makeRoom(listening), ROUND_MILLIS, TimeUnit.MILLISECONDS);
    }
  }

  private static void turnAwayIfOverdue(Channel caller, long sinceNanos) {
    SocketConnection connection = caller.pipeline().get(SocketConnection.class);
    boolean silent = caller.pipeline().get(FirstByte.class) != null;
    if (connection != null
        && System.nanoTime() - sinceNanos > (silent ? SILENT_NANOS : TALKING_NANOS)) {
      connection.turnAway();
    }
  }
}
