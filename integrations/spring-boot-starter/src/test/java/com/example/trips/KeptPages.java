package com.example.trips;

import static com.example.trips.TripSite.note;
import static com.example.trips.TripSite.pause;

import com.example.trips.Trip.Train;
import io.oneheap.Heap;
import jakarta.servlet.http.HttpSession;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Formatter;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import org.springframework.beans.DirectFieldAccessor;
import org.springframework.util.CollectionUtils;
import org.springframework.util.LinkedMultiValueMap;
import org.springframework.util.MultiValueMap;
import org.springframework.util.function.ThrowingSupplier;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.RestController;
import tools.jackson.databind.json.JsonMapper;

/** Pages whose copied attribute is changed by a queue's worker, which no request has started. */
@RestController
class KeptPages {
  private static final JsonMapper JSON = new JsonMapper();

  private final Heap heap;
  private final BlockingQueue<Runnable> queue = new LinkedBlockingQueue<>();

  /** Its collections cannot be shared, so they are parts of the copy. */
  @SuppressWarnings("unchecked")
  static final class Order implements Serializable {
    boolean paid;
    final int[] counts = {2, 1};
    final List<String> seats = JSON.readValue("[\"2B\", \"1A\"]", List.class);
    final Set<String> meals = JSON.readValue("[\"soup\"]", Set.class);
    final Map<String, Integer> fares = JSON.readValue("{\"adult\": 9}", Map.class);
    final MultiValueMap<String, String> wishes = new LinkedMultiValueMap<>();
    final List<StringBuilder> notes = new ArrayList<>(List.of(new StringBuilder("late")));
    final Map<String, StringBuilder> labels = new HashMap<>(Map.of("bag", new StringBuilder()));

    synchronized void pay(Runnable between) {
      counts[0]--;
      between.run();
      paid = true;
    }

    @Override
    public String toString() {
      return List.of(paid, Arrays.toString(counts), seats, meals, fares, wishes, notes, labels)
          .toString();
    }
  }

  KeptPages(Heap heap) {
    this.heap = heap;
    Thread worker =
        new Thread(
            () -> {
              while (true) {
                ThrowingSupplier.of(queue::take).get().run();
              }
            });
    worker.setDaemon(true);
    worker.start();
  }

  private static Order order(HttpSession session) {
    return (Order) session.getAttribute("order");
  }

  @GetMapping("/order")
  String show(HttpSession session) {
    if (order(session) == null) {
      session.setAttribute("order", new Order());
    }
    return order(session).toString();
  }

  /** Returns what one JVM would show after the change. */
  @GetMapping("/changed")
  String changed(String how) {
    Order order = new Order();
    change(order, how);
    return order.toString();
  }

  @GetMapping("/changeNow")
  void changeNow(HttpSession session, String how) {
    change(order(session), how);
  }

  @GetMapping("/changeKept")
  void changeKept(HttpSession session, String gate, String how) {
    Order order = order(session);
    later(gate, () -> change(order, how));
  }

  private static void change(Order order, String how) {
    switch (how) {
      case "field" -> order.paid = true;
      case "reflection" -> new DirectFieldAccessor(order).setPropertyValue("paid", true);
      case "element" -> order.counts[0]++;
      case "fill" -> Arrays.fill(order.counts, 7);
      case "arraycopy" -> System.arraycopy(new int[] {5}, 0, order.counts, 1, 1);
      case "list" -> order.seats.add("3C");
      case "reference" -> List.of("3C").forEach(order.seats::add);
      case "sort" -> Collections.sort(order.seats);
      case "sublist" -> order.seats.subList(0, 1).clear();
      case "iterator" -> removeFirst(order.meals.iterator());
      case "keys" -> order.fares.keySet().remove("adult");
      case "entry" -> order.fares.entrySet().forEach(fare -> fare.setValue(1));
      case "library" -> order.wishes.add("seat", "window");
      case "inLibrary" ->
          CollectionUtils.mergeArrayIntoCollection(new String[] {"3C"}, order.seats);
      case "inJdk" -> new Formatter(order.notes.get(0)).format("%d", 1);
      case "text" -> order.notes.get(0).append('r');
      case "ownIterator" -> removeFirst(order.notes.iterator());
      case "ownEntries" -> removeFirst(order.labels.entrySet().iterator());
      case "monitor" -> order.pay(() -> {});
      default -> throw new IllegalArgumentException(how);
    }
  }

  private static void removeFirst(Iterator<?> elements) {
    elements.next();
    elements.remove();
  }

  private void later(String gate, Runnable work) {
    queue.add(
        () -> {
          pause(gate);
          try {
            work.run();
            note("saved " + gate);
          } catch (RuntimeException e) {
            e.printStackTrace();
            note("refused " + gate);
          }
        });
  }

  @GetMapping("/paySlowly")
  void paySlowly(HttpSession session, String gate) {
    Order order = order(session);
    later(gate, () -> order.pay(() -> pause(gate)));
  }

  @GetMapping("/detachNote")
  void detachNote(HttpSession session, String gate) {
    StringBuilder detached = order(session).notes.remove(0);
    later(gate, () -> detached.append('r'));
  }

  @GetMapping("/collect")
  void collect() {
    System.gc();
  }

  @GetMapping("/logOut")
  void logOut(HttpSession session) {
    session.invalidate();
  }

  @GetMapping("/failWithOrder")
  void failWithOrder(HttpSession session) {
    order(session);
    Trip.of(session).extra = Thread.currentThread();
  }

  @GetMapping("/pollOrder")
  Callable<String> pollOrder(HttpSession session, String gate) {
    order(session);
    return () -> {
      pause(gate);
      return "no news";
    };
  }

  @GetMapping("/takeKept")
  void takeKept(HttpSession session, String gate, boolean declined) {
    Trip trip = Trip.of(session);
    Train train = Trip.train(session);
    Runnable body =
        () -> {
          trip.take(train, "1A");
          if (declined) {
            throw new IllegalStateException("The card was declined");
          }
        };
    later(gate, () -> heap.atomically(List.of(train), body));
  }

  @GetMapping("/takeSlowly")
  void takeSlowly(HttpSession session, String gate) {
    Trip trip = Trip.of(session);
    Train train = Trip.train(session);
    later(
        gate,
        () -> {
          synchronized (train) {
            trip.take(train, "1A");
            pause(gate);
          }
        });
  }

  /** The request keeps the session while another thread takes a seat. */
  @GetMapping("/takeAndWait")
  String takeAndWait(HttpSession session, String gate, String on, String first) {
    Trip trip = Trip.of(session);
    Train train = Trip.train(session);
    if (first.equals("step")) {
      session.setAttribute("step", 2);
    } else if (first.equals("seat")) {
      session.setAttribute("step", 2);
      trip.seats.append("0Z");
    }
    Runnable take =
        () -> {
          synchronized (train) {
            trip.take(train, "1A");
          }
        };
    CompletableFuture<Void> taken = new CompletableFuture<>();
    if (on.equals("queue")) {
      queue.add(
          () -> {
            take.run();
            taken.complete(null);
          });
    }
    (on.equals("queue") ? taken : CompletableFuture.runAsync(take))
        .whenComplete((none, failure) -> pause(gate))
        .join();
    Trip.of(session).seats.append("2B");
    return trip.seats.toString();
  }
}
