package check;

import io.oneheap.spring.session.OneHeapSessionRepository;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.springframework.session.MapSession;
import org.springframework.session.MapSessionRepository;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.RequestMapping;
import org.springframework.web.bind.annotation.RequestParam;
import org.springframework.web.bind.annotation.RestController;

/** Stands for the nodes that still use the old store of sessions, and imports from it. */
@RestController
@RequestMapping("/old")
public class OldStore {
  private final MapSessionRepository old = new MapSessionRepository(new ConcurrentHashMap<>());
  private final OneHeapSessionRepository sessions;

  OldStore(OneHeapSessionRepository sessions) {
    this.sessions = sessions;
  }

  @GetMapping("/login")
  void login(@RequestParam String id) {
    MapSession session = new MapSession(id);
    session.setAttribute("user", "pat");
    old.save(session);
  }

  @GetMapping("/logout")
  void logout(@RequestParam String id) {
    old.deleteById(id);
  }

  @GetMapping("/import")
  String importOne(@RequestParam String id) {
    return "" + sessions.importSessions(Stream.of(id), old::findById);
  }

  @GetMapping("/find")
  String find(@RequestParam String id) {
    return sessions.findById(id) == null ? "gone" : "logged in";
  }
}
