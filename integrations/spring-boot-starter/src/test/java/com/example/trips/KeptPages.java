package com.example.trips;

import static com.example.trips.TripSite.attempt;
import static com.example.trips.TripSite.pause;

import com.example.trips.Trip.Train;
import io.oneheap.Heap;
import io.oneheap.UnlockedWriteException;
import io.oneheap.spring.session.OneHeapSessionRepository;
import jakarta.servlet.http.HttpSession;
import java.lang.ref.WeakReference;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.springframework.util.function.ThrowingSupplier;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.RestController;
import org.springframework.web.util.WebUtils;

/** Pages that hand a copied attribute to a queue's worker, which no request has started. */
@RestController
class KeptPages {
  private final Heap heap;
  private final OneHeapSessionRepository sessions;
  private final BlockingQueue<Object> queue = new LinkedBlockingQueue<>();

  /** The node's own object, which carts copy. */
  private final StringBuilder product = new StringBuilder();

  private volatile WeakReference<Trip> watched;

  KeptPages(Heap heap, OneHeapSessionRepository sessions) {
    this.heap = heap;
    this.sessions = sessions;
    Thread worker =
        new Thread(
            () -> {
              while (true) {
                workIn(ThrowingSupplier.of(queue::take).get()).run();
              }
            });
    worker.setDaemon(true);
    worker.start();
  }

  private record Job(Runnable work) {}

  private static Runnable workIn(Object item) {
    if (item instanceof Job job) {
      return job.work;
    }
    return (Runnable) (item instanceof Optional<?> wrapper ? wrapper.orElseThrow() : item);
  }

  /** The worker takes a seat, for the trip that it is handed or else gets from the session. */
  @GetMapping("/takeByWorker")
  CompletableFuture<Void> takeByWorker(
      HttpSession session, String gate, String as, boolean handed) {
    Trip trip = Trip.of(session);
    CompletableFuture<Void> done = new CompletableFuture<>();
    Runnable work =
        () -> {
          take(handed ? trip : Trip.of(session), Trip.train(session), () -> {});
          pause(gate);
          done.complete(null);
        };
    queue.add(Map.of("task", work, "job", new Job(work), "other", Optional.of(work)).get(as));
    return done;
  }

  @GetMapping("/watchTrip")
  void watchTrip(HttpSession session) {
    watched = new WeakReference<>(Trip.of(session));
  }

  @GetMapping("/isTripFreed")
  boolean isTripFreed() {
    System.gc();
    return watched.refersTo(null);
  }

  @GetMapping("/beginLarge")
  void beginLarge(HttpSession session) {
    Trip trip = new Trip();
    trip.seats.append(session.getId().repeat(10_000));
    session.setAttribute("trip", trip);
  }

  @GetMapping("/end")
  void end(HttpSession session) {
    session.invalidate();
  }

  private void later(String gate, Runnable work) {
    queue.add(
        (Runnable)
            () -> {
              pause(gate);
              attempt(gate, work);
            });
  }

  @GetMapping("/buy")
  void buy(HttpSession session, boolean fromRoot) {
    Trip.of(session).extra = product(fromRoot);
  }

  private StringBuilder product(boolean fromRoot) {
    return fromRoot ? heap.root("product", StringBuilder::new) : product;
  }

  @GetMapping("/view")
  String view(boolean fromRoot, boolean writes) {
    StringBuilder text = product(fromRoot);
    synchronized (text) {
      try {
        return Objects.toString(writes ? text.replace(0, text.length(), "viewed") : text);
      } catch (UnlockedWriteException e) {
        return e.getMessage();
      }
    }
  }

  @GetMapping("/holdSession")
  void holdSession(HttpSession session, String gate) {
    Trip.train(session);
    pause(gate);
  }

  /** After the response, a worker adds a seat in one of the ways that work in one JVM. */
  @GetMapping("/work")
  void work(HttpSession session, String gate, String how, boolean locks) {
    Trip trip = Trip.of(session);
    Train train = Trip.train(session);
    Object mutex = WebUtils.getSessionMutex(session);
    String id = session.getId();
    Supplier<Object> work =
        () -> {
          switch (how) {
            case "snapshot" -> heap.snapshot(() -> trip.seats.append("1A"));
            case "block" -> take(trip, train, () -> {});
            case "mutex" -> {
              synchronized (mutex) {
                trip.seats.append("1A");
              }
            }
            default -> {
              for (int i = 0; i < 1_000_000; i++) {
                trip.extra = i;
              }
              trip.seats.append("1A");
            }
          }
          session.setAttribute("trip", trip);
          return trip;
        };
    later(gate, locks ? () -> sessions.withLock(id, any -> work.get()) : work::get);
  }

  @GetMapping("/takeSlowly")
  void takeSlowly(HttpSession session, String gate) {
    Trip trip = Trip.of(session);
    Train train = Trip.train(session);
    later(gate, () -> take(trip, train, () -> pause(gate)));
  }

  @GetMapping("/takeAndWait")
  void takeAndWait(HttpSession session, String gate) {
    Trip trip = Trip.of(session);
    Train train = Trip.train(session);
    CompletableFuture.runAsync(() -> take(trip, train, () -> {}))
        .whenComplete((none, failure) -> pause(gate))
        .join();
  }

  /** The task's block begins after the request has changed the trip. */
  @GetMapping("/addBesideTask")
  void addBesideTask(HttpSession session) {
    Train train = Trip.train(session);
    AtomicInteger count = heap.root(session.getId(), AtomicInteger::new);
    Map<String, String> log = heap.root("log", () -> new ConcurrentHashMap<>());
    String id = session.getId();
    CompletableFuture<Void> added = new CompletableFuture<>();
    Runnable work =
        () -> {
          added.join();
          count.incrementAndGet();
          log.put(id, "counted");
          synchronized (train) {
            train.free--;
          }
        };
    var task = CompletableFuture.runAsync(work);
    Trip.of(session).seats.append("1A");
    added.complete(null);
    task.join();
  }

  /** The request ends in the midst of its task's block. */
  @GetMapping("/endDuringBlock")
  void endDuringBlock(HttpSession session, String gate) {
    Trip trip = Trip.of(session);
    Train train = Trip.train(session);
    Semaphore taken = new Semaphore(0);
    Runnable rest =
        () -> {
          taken.release();
          pause(gate);
        };
    CompletableFuture.runAsync(() -> attempt(gate, () -> take(trip, train, rest)));
    taken.acquireUninterruptibly();
  }

  private static void take(Trip trip, Train train, Runnable then) {
    synchronized (train) {
      trip.take(train, "1A");
      then.run();
    }
  }
}
