package com.example.trips;

import static com.example.trips.TripSite.note;
import static com.example.trips.TripSite.pause;

import io.oneheap.spring.session.OneHeapSession;
import io.oneheap.spring.session.OneHeapSessionRepository;
import jakarta.servlet.http.HttpSession;
import jakarta.servlet.http.HttpSessionEvent;
import jakarta.servlet.http.HttpSessionListener;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import org.springframework.boot.autoconfigure.condition.ConditionalOnBooleanProperty;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.RestController;

/** Uses a session that it got before a login. */
@RestController
@ConditionalOnBooleanProperty("trips.old-ids")
class OldIdPages implements HttpSessionListener {
  private final OneHeapSessionRepository sessions;
  private final Map<String, HttpSession> created = new ConcurrentHashMap<>();

  OldIdPages(OneHeapSessionRepository sessions) {
    this.sessions = sessions;
  }

  @Override
  public void sessionCreated(HttpSessionEvent event) {
    created.put(event.getSession().getId(), event.getSession());
  }

  @GetMapping("/old/kick")
  void kick(String firstId) {
    created.get(firstId).invalidate();
  }

  @GetMapping("/old/poll")
  Callable<String> poll(HttpSession session, String gate, String act) {
    String id = session.getId();
    Trip trip = Trip.of(session);
    OneHeapSession found = sessions.findById(id);
    OneHeapSession listed =
        sessions.stream().filter(it -> it.getId().equals(id)).findAny().orElseThrow();
    return () -> {
      pause(gate);
      note("acting " + gate);
      try {
        switch (act) {
          case "read" -> session.getAttribute("SPRING_SECURITY_CONTEXT");
          case "names" -> session.getAttributeNames();
          case "write" -> session.removeAttribute("train");
          case "timeout" -> session.setMaxInactiveInterval(1);
          case "invalidate" -> session.invalidate();
          case "readFound" -> found.getAttribute("SPRING_SECURITY_CONTEXT");
          case "rotateFound" -> found.changeSessionId();
          case "readListed" -> listed.getRequiredAttribute("SPRING_SECURITY_CONTEXT");
          case "copy" -> trip.seats.append("4C");
          case "delete" -> sessions.deleteById(id);
          default -> {
            OneHeapSession again = sessions.findById(id);
            return (again == null ? found : again).getId();
          }
        }
        return "done";
      } catch (IllegalStateException e) {
        return "refused";
      }
    };
  }
}
