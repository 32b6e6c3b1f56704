package com.example.trips;

import static com.example.trips.TripSite.note;
import static com.example.trips.TripSite.pause;

import com.example.trips.Trip.Train;
import io.oneheap.Heap;
import io.oneheap.spring.session.OneHeapSessionRepository;
import jakarta.servlet.http.HttpSession;
import java.lang.ref.WeakReference;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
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
              try {
                work.run();
                note("saved " + gate);
              } catch (RuntimeException e) {
                note("refused " + gate);
              }
            });
  }

  private CharSequence savedSeats(String id) {
    return sessions.findById(id).<Trip>getAttribute("trip").seats;
  }

  @GetMapping("/buy")
  void buy(HttpSession session) {
    Trip.of(session).extra = product;
  }

  @GetMapping("/view")
  String view() {
    return product.replace(0, product.length(), "viewed").toString();
  }

  @GetMapping("/holdSession")
  void holdSession(HttpSession session, String gate) {
    Trip.train(session);
    pause(gate);
  }

  @GetMapping("/addInHalves")
  void addInHalves(HttpSession session, String gate) {
    Trip trip = Trip.of(session);
    String id = session.getId();
    later(
        gate,
        () -> {
          trip.seats.append("1");
          note(gate + (savedSeats(id).isEmpty() ? " saw nothing" : " saw half"));
          trip.seats.append("A");
        });
  }

  @GetMapping("/work")
  void work(HttpSession session, String gate, String how) {
    Trip trip = Trip.of(session);
    later(
        gate,
        () -> {
          if (how.equals("snapshot")) {
            heap.snapshot(() -> trip.seats.append("1A"));
          } else {
            for (int i = 0; i < 1_000_000; i++) {
              trip.extra = i;
            }
            trip.seats.append("1A");
          }
          note("changed " + gate);
          session.setAttribute("trip", trip);
        });
  }

  @GetMapping("/addUnderMutex")
  void addUnderMutex(HttpSession session, String gate) {
    Object mutex = WebUtils.getSessionMutex(session);
    later(
        gate,
        () -> {
          synchronized (mutex) {
            Trip trip = Trip.of(session);
            trip.seats.append("1A");
            while (savedSeats(session.getId()).isEmpty()) { // Until the node has looked.
              LockSupport.parkNanos(1_000_000);
            }
            session.setAttribute("trip", trip);
          }
        });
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
    CompletableFuture.runAsync(() -> take(trip, train, rest)).thenRun(() -> note("saved " + gate));
    taken.acquireUninterruptibly();
  }

  private static void take(Trip trip, Train train, Runnable then) {
    synchronized (train) {
      trip.take(train, "1A");
      then.run();
    }
  }
}
