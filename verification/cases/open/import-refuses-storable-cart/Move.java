package check;

import io.oneheap.spring.session.ImportResult;
import io.oneheap.spring.session.OneHeapSessionRepository;
import jakarta.servlet.http.HttpSession;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.springframework.session.MapSession;
import org.springframework.util.SerializationUtils;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.RequestParam;
import org.springframework.web.bind.annotation.RestController;

/** Stores or imports a cart that has one kind of collection. */
@RestController
public class Move {
  record Leg(List<String> seats) implements Serializable {}

  static final class Cart implements Serializable {
    Object seats;

    Cart(String kind) {
      List<String> list = new ArrayList<>(List.of("4C"));
      Set<String> keys = ConcurrentHashMap.newKeySet();
      keys.add("4C");
      seats =
          switch (kind) {
            case "ArrayList" -> list;
            case "HashMap" -> new HashMap<>(Map.of("out", list));
            case "List.of" -> List.of(new Leg(list));
            case "toList" -> Stream.of(new Leg(list)).toList();
            case "Set.of" -> Set.of(new Leg(list));
            case "Map.of" -> Map.of("out", list);
            case "singletonList" -> Collections.singletonList(new Leg(list));
            case "newKeySet" -> keys;
            case "ConcurrentLinkedQueue" -> new ConcurrentLinkedQueue<>(list);
            case "AtomicReference" -> new AtomicReference<>(list);
            default -> throw new IllegalArgumentException(kind);
          };
    }
  }

  private final OneHeapSessionRepository sessions;

  Move(OneHeapSessionRepository sessions) {
    this.sessions = sessions;
  }

  @GetMapping("/set")
  String set(HttpSession session, @RequestParam String kind) {
    session.setAttribute("cart", new Cart(kind));
    return "stored";
  }

  /** The source serializes the session, as Spring Session's store for Redis does. */
  @GetMapping("/import")
  String importOne(@RequestParam String kind) {
    MapSession old = new MapSession(kind);
    old.setAttribute("cart", new Cart(kind));
    ImportResult result =
        sessions.importSessions(Stream.of(kind), id -> SerializationUtils.clone(old));
    return sessions.findById(kind) == null
        ? "" + result
        : "imported " + sessions.findById(kind).<Cart>getAttribute("cart").seats;
  }
}
