package com.example.trips;

import static com.example.trips.TripSite.note;
import static com.example.trips.TripSite.pause;

import io.oneheap.FrameworkHooks;
import io.oneheap.Heap;
import io.oneheap.spring.session.OneHeapSessionRepository;
import jakarta.servlet.http.HttpServletRequest;
import jakarta.servlet.http.HttpSession;
import jakarta.servlet.http.HttpSessionAttributeListener;
import jakarta.servlet.http.HttpSessionBindingEvent;
import jakarta.servlet.http.HttpSessionBindingListener;
import jakarta.servlet.http.HttpSessionEvent;
import jakarta.servlet.http.HttpSessionIdListener;
import jakarta.servlet.http.HttpSessionListener;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.stream.Stream;
import org.springframework.boot.autoconfigure.condition.ConditionalOnBooleanProperty;
import org.springframework.session.FindByIndexNameSessionRepository;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.RestController;

/** Uses of a session in atomic bodies, and listeners that keep records of their own. */
@RestController
@ConditionalOnBooleanProperty("trips.bodies")
class BodyPages
    implements HttpSessionListener, HttpSessionIdListener, HttpSessionAttributeListener {
  /** The note on the exception of any body that has called a library, such as the session. */
  private static final String WORK_GOES_ON = "heap.atomically has undone the body's writes, but";

  private static volatile OneHeapSessionRepository sessions;

  /** By id, the last value that was heard of for the attribute "note". */
  private final Map<String, String> notes = new ConcurrentHashMap<>();

  BodyPages(OneHeapSessionRepository repository) {
    sessions = repository;
  }

  /** Takes a seat for as long as it is in a session. */
  static final class Hold implements HttpSessionBindingListener {
    private final String name;

    Hold(String name) {
      this.name = name;
    }

    @Override
    public void valueBound(HttpSessionBindingEvent event) {
      note("bound " + name);
      take(1);
    }

    @Override
    public void valueUnbound(HttpSessionBindingEvent event) {
      note("unbound " + name);
      take(-1);
    }

    private void take(int seats) {
      Trip.Train train = train(name);
      synchronized (train) {
        train.free -= seats;
      }
    }
  }

  record Delete(String id, boolean fails) implements Runnable {
    @Override
    public void run() {
      sessions.deleteById(id);
      failIf(fails);
    }
  }

  /** Stands for a batch that is dropped after its sessions have been filed. */
  static final class LastFailure implements FrameworkHooks.Sequel {
    @Override
    public void saving() {
      failIf(true);
    }
  }

  private static Trip.Train train(String name) {
    return Heap.connect().root("train " + name, Trip.Train::new);
  }

  /** Returns the id that the request has afterwards. */
  @GetMapping("/body")
  String body(HttpServletRequest request, String[] steps, String name, boolean fails) {
    attempt(name, fails, () -> List.of(steps).forEach(step -> act(request, step, name)));
    HttpSession session = request.getSession(false);
    return session == null ? "none" : session.getId();
  }

  @GetMapping("/body/onWorker")
  Callable<String> onWorker(
      HttpServletRequest request, String[] steps, String name, boolean fails) {
    return () -> body(request, steps, name, fails);
  }

  @GetMapping("/body/nested")
  String nested(HttpServletRequest request, String[] steps, String name, boolean fails) {
    attempt(name, fails, () -> body(request, steps, name, !fails));
    return body(request, new String[0], name, false);
  }

  @GetMapping("/body/task")
  void task(String id, boolean fails) throws InterruptedException {
    try {
      Heap.connect().executor("bodies").submit(new Delete(id, fails)).get();
    } catch (ExecutionException e) {
      note(e.getCause().getMessage());
    }
  }

  private static void attempt(String name, boolean fails, Runnable steps) {
    Runnable body =
        () -> {
          steps.run();
          failIf(fails);
        };
    try {
      Heap.connect().atomically(List.of(train(name)), body);
    } catch (ArithmeticException e) {
      Stream.of(e.getSuppressed())
          .filter(also -> !String.valueOf(also.getMessage()).startsWith(WORK_GOES_ON))
          .forEach(also -> note("also failed"));
    }
  }

  private static void failIf(boolean fails) {
    if (fails) {
      throw new ArithmeticException("Sold out");
    }
  }

  private static void act(HttpServletRequest request, String step, String name) {
    HttpSession session = request.getSession();
    switch (step) {
      case "hold" -> session.setAttribute("hold", new Hold(name));
      case "drop" -> session.removeAttribute("hold");
      case "note" -> session.setAttribute("note", name);
      case "trip" -> session.setAttribute("trip", new Trip());
      case "login" ->
          session.setAttribute(FindByIndexNameSessionRepository.PRINCIPAL_NAME_INDEX_NAME, name);
      case "brief" -> session.setMaxInactiveInterval(3);
      case "rotate" -> request.changeSessionId();
      case "invalidate" -> session.invalidate();
      case "failLast" -> ((FrameworkHooks) Heap.connect()).follow(new LastFailure());
      case "pause" -> pause(name);
      default -> throw new IllegalArgumentException(step);
    }
  }

  @GetMapping("/body/free")
  int free(String name) {
    Trip.Train train = train(name);
    synchronized (train) {
      return train.free;
    }
  }

  @GetMapping("/body/heard")
  String heard(String id) {
    return notes.getOrDefault(id, "no session");
  }

  @GetMapping("/body/listed")
  int listed() {
    return notes.size();
  }

  @Override
  public void sessionCreated(HttpSessionEvent event) {
    notes.put(event.getSession().getId(), "null");
  }

  @Override
  public void sessionDestroyed(HttpSessionEvent event) {
    notes.remove(event.getSession().getId());
  }

  @Override
  public void sessionIdChanged(HttpSessionEvent event, String oldId) {
    notes.put(event.getSession().getId(), notes.remove(oldId));
  }

  @Override
  public void attributeAdded(HttpSessionBindingEvent event) {
    HttpSession session = event.getSession();
    notes.replace(session.getId(), String.valueOf(session.getAttribute("note")));
  }

  @Override
  public void attributeReplaced(HttpSessionBindingEvent event) {
    attributeAdded(event);
  }

  @Override
  public void attributeRemoved(HttpSessionBindingEvent event) {
    attributeAdded(event);
  }
}
