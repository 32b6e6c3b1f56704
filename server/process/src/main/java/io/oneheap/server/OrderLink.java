package io.oneheap.server;

import io.oneheap.protocol.Input;
import io.oneheap.protocol.Output;
import io.oneheap.protocol.net.Address;
import io.oneheap.replication.backup.Export;
import io.oneheap.transport.Security;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.function.Function;

/** Gives one server {@link Orders}. Calls block. A refusal is thrown, in the server's words. */
public final class OrderLink implements Closeable {
  /** The time for each answer. */
  public static final Duration LIMIT = Duration.ofSeconds(10);

  /** How far an eviction has got. */
  public record Eviction(String id, boolean expired) {}

  /** The server is well, and will not do it. */
  public static final class RefusedException extends IOException {
    private static final long serialVersionUID = 1;

    RefusedException(String reason) {
      super(reason);
    }
  }

  private final OperatorLink link;

  private OrderLink(OperatorLink link) {
    this.link = link;
  }

  public static OrderLink open(Address server, Security security) throws IOException {
    return new OrderLink(OperatorLink.open(server, security, LIMIT));
  }

  /** Returns a position that covers everything acknowledged so far. Only the active knows it. */
  public long mark() throws IOException {
    return order(new byte[] {Orders.MARK}, Input::readVar);
  }

  /**
   * Returns the next piece of a snapshot that reaches the position. A link carries one snapshot.
   */
  public Export.Piece export(long heap, long position) throws IOException {
    Output order = new Output().writeByte(Orders.EXPORT).writeFixed(heap).writeVar(position);
    return order(order.toArray(), Export.Piece::read);
  }

  /** Has the active begin to hand over to a server, or to any for -1, and returns its index. */
  public int switchOver(int successor) throws IOException {
    return order(Orders.switchOver(successor), in -> in.readInt(2));
  }

  /** Has the active let a node's lease run out. Repeating it with the id does no harm. */
  public Eviction evict(String node) throws IOException {
    return order(Orders.evict(node), in -> new Eviction(in.readText(), in.readBoolean()));
  }

  @Override
  public void close() throws IOException {
    link.close();
  }

  private <T> T order(byte[] order, Function<Input, T> reader) throws IOException {
    link.extend(LIMIT);
    Input answer = link.ask(order, Function.identity());
    if (!answer.readBoolean()) {
      throw new RefusedException(answer.readText());
    }
    return reader.apply(answer);
  }
}
