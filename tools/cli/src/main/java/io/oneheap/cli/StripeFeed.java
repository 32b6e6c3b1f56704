package io.oneheap.cli;

import io.oneheap.admin.client.Aside;
import io.oneheap.admin.client.OperatorLink;
import io.oneheap.cli.RunningHeap.Server;
import io.oneheap.cluster.ClusterException;
import io.oneheap.protocol.message.Progress;
import io.oneheap.protocol.net.Address;
import io.oneheap.protocol.operator.Holdings;
import io.oneheap.protocol.operator.Reply;
import io.oneheap.protocol.operator.Request;
import io.oneheap.replication.backup.LogExport.Piece;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * A follower's links to one stripe: to its active, which says how far the log has got, and to the
 * server that sends it. Each request is sent at once, and its supplier awaits the answer. A failure
 * is a {@link ClusterException}.
 */
final class StripeFeed implements Closeable {
  private static final Duration TELLING_REST = Duration.ofSeconds(5);

  final long id;
  private final Server active;
  private final Server source;
  private final RunningHeap heap;
  private final long follower;
  private final Supplier<Duration> patience;
  private final Map<Address, OperatorLink> links = new HashMap<>();
  private CompletableFuture<?> telling = CompletableFuture.completedFuture(null);
  private long nextTellingNanos = System.nanoTime();

  StripeFeed(
      RunningHeap heap, Server active, Server source, long follower, Supplier<Duration> patience) {
    this.id = active.status().heap();
    this.heap = heap;
    this.active = active;
    this.source = source;
    this.follower = follower;
    this.patience = patience;
  }

  Supplier<Reply.Reach> reach(long stamp, Progress copied) {
    return send(active, Request.reach(stamp, copied));
  }

  Supplier<Holdings> holdings() {
    return send(active, Request.holdings());
  }

  /** A mirror that has restarted has less of the log than its active. */
  Supplier<Piece> log(long from, long to) {
    Supplier<Piece> answer = send(source, copyLog(from, to));
    return () -> {
      Piece piece = answer.get();
      return piece.isGone() ? send(active, copyLog(from, to)).get() : piece;
    };
  }

  /** Has the active keep its log too, in case the source fails. */
  Supplier<Piece> keepLog(long from) {
    if (telling.isDone() && System.nanoTime() - nextTellingNanos >= 0) {
      nextTellingNanos = System.nanoTime() + TELLING_REST.toNanos();
      telling = tellOthers(from);
    }
    return send(active, copyLog(from, from));
  }

  /** An earlier source would keep its old log for this follower, and so hold up a purge. */
  private CompletableFuture<?> tellOthers(long from) {
    return CompletableFuture.allOf(
        active.status().topology().servers(active.status().stripe()).stream()
            .filter(other -> !other.equals(active.address()) && !other.equals(source.address()))
            .map(other -> Aside.run(() -> tell(other, from)))
            .toArray(CompletableFuture<?>[]::new));
  }

  private boolean tell(Address server, long from) {
    try (OperatorLink link = heap.open(server, TELLING_REST)) {
      link.ask(copyLog(from, from));
      return true;
    } catch (IOException e) {
      return false; // The copy does not need that server.
    }
  }

  /** A source that lags behind its active still sends blocks, and so never seems stalled. */
  void requireSourceAt(long position) {
    if (send(source, Request.status()).get().log().savedPosition() < position) {
      throw new ClusterException(source.address() + " lags behind its active.");
    }
  }

  ClusterException stalled() {
    return new ClusterException(source.address() + " does not send its log.");
  }

  private Request<Piece> copyLog(long from, long to) {
    return Request.copyLog(id, follower, from, to).map(in -> Piece.read(in, from));
  }

  private <T> Supplier<T> send(Server server, Request<T> request) {
    try {
      OperatorLink.Pending<T> pending = link(server).begin(request, patience.get());
      return () -> {
        try {
          return pending.await();
        } catch (IOException e) {
          throw RunningHeap.failure(server, e);
        }
      };
    } catch (IOException e) {
      throw RunningHeap.failure(server, e);
    }
  }

  private OperatorLink link(Server server) throws IOException {
    OperatorLink link = links.get(server.address());
    if (link == null) {
      link = heap.open(server.address(), patience.get());
      links.put(server.address(), link);
    }
    return link;
  }

  @Override
  public void close() throws IOException {
    for (OperatorLink link : links.values()) {
      link.close();
    }
  }
}
