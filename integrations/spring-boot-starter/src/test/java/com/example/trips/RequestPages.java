package com.example.trips;

import static com.example.trips.TripSite.note;
import static com.example.trips.TripSite.pause;

import io.oneheap.Heap;
import io.oneheap.spring.session.OneHeapSessionRepository;
import io.oneheap.spring.session.SessionBusyException;
import jakarta.servlet.http.HttpServletRequest;
import jakarta.servlet.http.HttpSession;
import java.security.Principal;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.RestController;
import org.springframework.web.util.WebUtils;

/** Pages about a session's lock, id and time. */
@RestController
class RequestPages {
  private final OneHeapSessionRepository sessions;
  private final Map<String, HttpSession> registered = new ConcurrentHashMap<>();
  private final Object programsLock = new Object();

  RequestPages(OneHeapSessionRepository sessions) {
    this.sessions = sessions;
  }

  @GetMapping("/name")
  String name(Principal principal) {
    return principal == null ? "nobody" : principal.getName();
  }

  @GetMapping("/id")
  String id(HttpServletRequest request) {
    HttpSession session = request.getSession(false);
    return session == null ? "none" : session.getId();
  }

  @GetMapping("/rotate")
  String rotate(HttpServletRequest request) {
    return request.changeSessionId();
  }

  @GetMapping("/rotateInVain")
  String rotateInVain(HttpServletRequest request) {
    try {
      Heap.connect()
          .atomically(
              List.of(Trip.train(request.getSession())),
              () -> {
                request.changeSessionId();
                throw new IllegalStateException("Sold out");
              });
    } catch (IllegalStateException e) {
      note(e.getMessage());
    }
    return id(request);
  }

  @GetMapping("/invalidate")
  void invalidate(HttpSession session) {
    session.invalidate();
  }

  @GetMapping("/register")
  void register(HttpSession session) {
    registered.put(session.getId(), session);
  }

  @GetMapping("/endOther")
  void endOther(HttpSession own, String id, String gate) {
    pause(gate);
    if (registered.containsKey(id)) {
      registered.remove(id).invalidate();
    } else {
      sessions.deleteById(id);
    }
  }

  @GetMapping("/deleteById")
  void deleteById(String id) {
    sessions.deleteById(id);
  }

  @GetMapping("/idAfterGate")
  String idAfterGate(HttpServletRequest request, HttpSession own, String gate, boolean rotates) {
    pause(gate);
    return rotates ? rotate(request) : id(request);
  }

  @GetMapping("/curse")
  void curse(HttpSession session) {
    session.setAttribute("cursed", true);
  }

  @GetMapping("/timeout")
  void timeout(HttpSession session, int seconds) {
    session.setMaxInactiveInterval(seconds);
  }

  @GetMapping("/accessed")
  long accessed(String id) {
    return sessions.findById(id).getLastAccessedTime().toEpochMilli();
  }

  @GetMapping("/hold")
  void hold(HttpSession session, String gate, Integer seconds) {
    pause(gate);
    if (seconds != null) {
      session.setMaxInactiveInterval(seconds);
    }
  }

  @GetMapping("/idLater")
  Callable<String> idLater(HttpServletRequest request, String gate) {
    return () -> {
      pause(gate);
      return request.getSession().getId();
    };
  }

  @GetMapping("/count")
  Callable<Integer> count(HttpSession session, String gate) {
    return () -> {
      synchronized (WebUtils.getSessionMutex(session)) {
        int before = session.getAttribute("count") instanceof Integer count ? count : 0;
        if (gate == null) {
          Thread.sleep(5);
        } else {
          pause(gate);
        }
        session.setAttribute("count", before + 1);
        return before + 1;
      }
    };
  }

  /** Workers are often numbered from 0, by a method that happens to override the JDK's. */
  private static final class Worker extends Thread {
    Worker(Runnable work) {
      super(work);
    }

    @Override
    public long getId() {
      return 0;
    }
  }

  @GetMapping("/job")
  void job(HttpSession session, String gate, boolean numbered) {
    Runnable job =
        () -> {
          synchronized (programsLock) {
            pause(gate);
            try {
              session.removeAttribute("seat");
            } catch (SessionBusyException e) {
              note(gate + " told of the deadlock " + e.getMessage().contains("this thread holds"));
            }
          }
        };
    (numbered ? new Worker(job) : new Thread(job)).start();
  }

  @GetMapping("/numbered/behindJob")
  CompletableFuture<String> numberedBehindJob(HttpSession session) {
    return CompletableFuture.supplyAsync(
        () ->
            sessions.withLock(
                session.getId(),
                locked -> {
                  behindJob(session);
                  return "done";
                }),
        work -> new Worker(work).start());
  }

  @GetMapping("/behindJob")
  void behindJob(HttpSession session) {
    note("behind " + session.getId());
    synchronized (programsLock) {
      session.setAttribute("seat", "1A");
    }
  }
}
