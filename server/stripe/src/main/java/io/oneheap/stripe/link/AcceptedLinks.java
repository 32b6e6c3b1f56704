package io.oneheap.stripe.link;

import io.oneheap.protocol.Input;
import io.oneheap.protocol.message.Hello;
import io.oneheap.protocol.message.ToPeer;
import io.oneheap.protocol.message.ToPeerCodec;
import io.oneheap.protocol.net.Connection;
import io.oneheap.protocol.net.StripeId;
import io.oneheap.stripe.settings.KnownStripes;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The connections that other stripes' actives have opened to this server. It tells them its role,
 * and passes on what each stripe says on its newest link. What comes late on an older link, or from
 * a deposed active, is dropped. A stripe that has long been silent starts afresh, since it may come
 * back from other directories, with a lower view.
 */
public final class AcceptedLinks {
  private static final Comparator<Hello> AGE =
      Comparator.comparingLong(Hello::view).thenComparingLong(Hello::link);
  private static final long MAX_QUEUED_BYTES = 64 << 10;

  private final KnownStripes stripes;
  private final UnaryOperator<Hello> self;
  private final Consumer<Hello> greeted;
  private final IntFunction<@Nullable ToPeer> receiver;
  private final Map<Connection, Hello> callers = new LinkedHashMap<>();
  private final Map<Long, Newest> newestById = new LinkedHashMap<>();

  private static final class Newest {
    Hello link;
    long silentNanos;

    Newest(Hello link) {
      this.link = link;
    }
  }

  /**
   * {@code receiver} gives what takes a stripe's messages, or null unless this server is active.
   * {@code greeted} hears each hello before {@code self} gives the answer.
   */
  public AcceptedLinks(
      KnownStripes stripes,
      UnaryOperator<Hello> self,
      Consumer<Hello> greeted,
      IntFunction<@Nullable ToPeer> receiver) {
    this.stripes = stripes;
    this.self = self;
    this.greeted = greeted;
    this.receiver = receiver;
  }

  /** Throws {@link io.oneheap.protocol.MalformedException} if the connection should be closed. */
  public void received(Connection connection, byte[] frame) {
    Input in = new Input(frame);
    if (ToPeerCodec.isHello(in)) {
      Hello hello = ToPeerCodec.readHello(in);
      greeted.accept(hello);
      callers.put(connection, hello);
      Newest newest = newestById.get(hello.stripeId());
      if (newest != null && AGE.compare(hello, newest.link) >= 0) {
        newest.silentNanos = 0;
      }
      answer(connection, hello);
      return;
    }
    Hello caller = callers.get(connection);
    if (caller == null || !stripes.list().areSiblings(stripes.ownId(), caller.stripeId())) {
      return;
    }
    Newest newest = newestById.computeIfAbsent(caller.stripeId(), first -> new Newest(caller));
    if (AGE.compare(caller, newest.link) >= 0) {
      newest.link = caller;
      newest.silentNanos = 0;
      ToPeer to = receiver.apply(StripeId.stripe(caller.stripeId()));
      while (to != null && in.hasRemaining()) {
        ToPeerCodec.read(in, to);
      }
    }
  }

  public void tick(long elapsedNanos) {
    for (Newest newest : List.copyOf(newestById.values())) {
      newest.silentNanos += elapsedNanos;
      if (newest.silentNanos >= OtherStripes.GONE_AFTER_NANOS) {
        forget(newest.link.stripeId());
      }
    }
  }

  /** Its open links may still bring late messages, so only one that is dialled later is heard. */
  private void forget(long stripeId) {
    newestById.remove(stripeId);
    List<Connection> open =
        callers.entrySet().stream()
            .filter(caller -> caller.getValue().stripeId() == stripeId)
            .map(Map.Entry::getKey)
            .toList();
    open.forEach(callers::remove);
    open.forEach(Connection::close);
  }

  public void roleChanged() {
    callers.forEach(this::answer);
  }

  public void closed(Connection connection) {
    callers.remove(connection);
  }

  private void answer(Connection connection, Hello caller) {
    if (connection.queuedBytes() > MAX_QUEUED_BYTES) {
      connection.close();
      return;
    }
    connection.send(ToPeerCodec.frame(self.apply(caller)));
  }
}
