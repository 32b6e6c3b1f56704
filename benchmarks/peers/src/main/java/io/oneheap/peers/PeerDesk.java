package io.oneheap.peers;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.larkspur.Page;
import com.larkspur.Seat;
import com.larkspur.Session;
import io.oneheap.bench.workload.DayDesk;
import io.oneheap.bench.workload.Desk;
import io.oneheap.peers.Store.Action;
import java.util.Objects;
import java.util.Optional;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The booking job on a {@link Store}, with a near cache if it is given memory for one.
 *
 * <p>The products' own near caches are invalidated after the fact, so the holder of a lock could
 * read an old session from them. This one is checked against the session's head in every request.
 */
final class PeerDesk implements Desk {
  private final Store store;
  private final @Nullable Cache<Integer, Details> cache;

  PeerDesk(Store store, long cacheBytes) {
    this.store = store;
    this.cache =
        cacheBytes == 0
            ? null
            : Caffeine.newBuilder()
                .maximumSize(cacheBytes / Details.HEAP_BYTES)
                .executor(Runnable::run)
                .build();
  }

  @Override
  public void open(int id, Session session) {
    store.createSession(id, SessionBytes.encode(session));
  }

  @Override
  public void schedule(int train) {
    store.createSeatMap(train, SeatBytes.empty());
  }

  @Override
  public void view(int id, Page page) {
    serve(Action.VIEW, id, 0, 0, 0, page);
  }

  @Override
  public void advance(int id, int step, Page page) {
    serve(Action.ADVANCE, id, step, 0, 0, page);
  }

  @Override
  public Optional<Seat> takeSeat(int id, int step, Seat preferred, Page page) {
    int number = serve(Action.TAKE, id, step, preferred.train(), preferred.number(), page);
    return number == SeatBytes.NONE
        ? Optional.empty()
        : Optional.of(new Seat(preferred.train(), number));
  }

  @Override
  public void freeSeat(int id, int step, Seat seat, Page page) {
    serve(Action.FREE, id, step, seat.train(), seat.number(), page);
  }

  @Override
  public IntConsumer blocker(int train) {
    return number -> store.toggleBlocked(train, number);
  }

  @Override
  public Seats seats(int train) {
    return SeatBytes.decode(store.seatMap(train));
  }

  @Override
  public DayDesk day() {
    return store.day().orElseGet(Desk.super::day);
  }

  /** The session is decoded and shown after any lock is released, which favours the peer. */
  private int serve(Action action, int id, int step, int train, int number, Page page) {
    Details details = cache == null ? null : cache.getIfPresent(id);
    long edition = details == null ? 0 : details.edition();
    Store.Reply reply = store.serve(new Store.Request(action, id, step, train, number, edition));
    if (reply.session().length > SessionBytes.HEAD_BYTES) {
      details = new Details(reply.session());
      if (cache != null) {
        cache.put(id, details);
      }
    }
    SessionBytes.showHead(reply.session(), page);
    Objects.requireNonNull(details).showOn(page);
    return reply.number();
  }
}
