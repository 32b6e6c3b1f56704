package io.oneheap.cli;

import io.oneheap.admin.client.OperatorLink;
import io.oneheap.admin.client.OperatorLink.Pending;
import io.oneheap.cli.RunningHeap.Server;
import io.oneheap.cluster.ClusterException;
import io.oneheap.protocol.operator.RefusedException;
import io.oneheap.protocol.operator.Request;
import io.oneheap.replication.backup.Export.Piece;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;

/**
 * Has one server of each stripe take a snapshot, so that together they are the heap at one instant.
 *
 * <p>Each of those sources first stops applying its log. Then the actives stop, none earlier in the
 * log than its source. Once they all have, nothing that one has shown is missing from another. They
 * go on at once, and each source takes its snapshot where its active stopped.
 */
final class Cut implements AutoCloseable {
  /** A server would not do its part now, and may later. */
  static final class Missed extends RuntimeException {
    private static final long serialVersionUID = 1;

    Missed(ClusterException refusal) {
      super(refusal.getMessage());
    }
  }

  private record Line(Server server, OperatorLink link) {}

  private final RunningHeap heap;
  private final List<Server> stripes;
  private final List<Line> actives = new ArrayList<>();
  private final List<Line> sources = new ArrayList<>();
  private List<Long> positions = List.of();
  private boolean refusalsMayPass;

  /** Takes the active of each stripe that is wanted. */
  Cut(RunningHeap heap, List<Server> stripes) {
    this.heap = heap;
    this.stripes = stripes;
  }

  /** Begins the snapshots, and returns each one's first piece. It may throw {@link Missed}. */
  List<Piece> make() throws IOException {
    for (Server active : stripes) {
      actives.add(open(active));
    }
    List<Long> marks = askAll(actives, stripe -> Request.mark());
    for (Server source : heap.sources(stripes, marks, 0)) {
      sources.add(open(source));
    }
    refusalsMayPass = true;
    List<Long> held = askAll(sources, stripe -> Request.hold(marks.get(stripe)));
    List<Pending<Long>> releases = List.of();
    positions = held;
    if (actives.size() > 1) {
      Request<Long> release = Request.release(); // Callers would wait while its code is loaded.
      IntFunction<Request<Long>> releasing = stripe -> release;
      positions = askAll(actives, stripe -> Request.hold(held.get(stripe)));
      releases = sendAll(actives, releasing);
    }
    // An active that is its own source stays stopped until it has been asked for its snapshot.
    List<Piece> pieces = askAll(sources, this::export);
    awaitAll(actives, releases);
    refusalsMayPass = false;
    closeAll(actives);
    return pieces;
  }

  Server source(int stripe) {
    return sources.get(stripe).server();
  }

  /**
   * Asks each source for its next piece if that is {@code wanted}, and else keeps its link open.
   */
  List<Piece> next(IntPredicate wanted, List<Piece> last) {
    return askAll(
        sources,
        stripe ->
            wanted.test(stripe) ? export(stripe) : Request.status().map(any -> last.get(stripe)));
  }

  private Request<Piece> export(int stripe) {
    long id = actives.get(stripe).server().status().heap();
    return Request.export(id, positions.get(stripe)).map(Piece::read);
  }

  private Line open(Server server) {
    try {
      return new Line(server, heap.open(server));
    } catch (IOException e) {
      throw RunningHeap.failure(server, e);
    }
  }

  private <T> List<T> askAll(List<Line> lines, IntFunction<Request<T>> request) {
    return awaitAll(lines, sendAll(lines, request));
  }

  private <T> List<Pending<T>> sendAll(List<Line> lines, IntFunction<Request<T>> request) {
    List<Pending<T>> sent = new ArrayList<>();
    for (Line line : lines) {
      try {
        sent.add(line.link().begin(request.apply(sent.size())));
      } catch (IOException e) {
        throw RunningHeap.failure(line.server(), e);
      }
    }
    return sent;
  }

  private <T> List<T> awaitAll(List<Line> lines, List<Pending<T>> sent) {
    List<T> results = new ArrayList<>();
    for (Pending<T> pending : sent) {
      try {
        results.add(pending.await());
      } catch (IOException e) {
        ClusterException failure = RunningHeap.failure(lines.get(results.size()).server(), e);
        throw refusalsMayPass && e instanceof RefusedException ? new Missed(failure) : failure;
      }
    }
    return results;
  }

  /** Closing a link ends whatever its server does for this backup. */
  @Override
  public void close() throws IOException {
    closeAll(actives);
    closeAll(sources);
  }

  private static void closeAll(List<Line> lines) throws IOException {
    for (Line line : lines) {
      line.link().close();
    }
  }
}
