package com.example.trips;

import static com.example.trips.TripSite.pause;

import jakarta.servlet.http.HttpSession;
import java.io.IOException;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.RestController;
import org.springframework.web.servlet.mvc.method.annotation.SseEmitter;

/** One request confirms its change on the stream of another. */
@RestController
class EventPages {
  private final Map<String, SseEmitter> streams = new ConcurrentHashMap<>();
  private final ExecutorService pool = Executors.newSingleThreadExecutor();

  @GetMapping("/feed/open")
  SseEmitter open(HttpSession session) throws IOException {
    SseEmitter stream = new SseEmitter(0L);
    streams.put(session.getId(), stream);
    stream.send("open");
    return stream;
  }

  @GetMapping("/feed/take")
  void take(HttpSession session, String gate, String change, boolean byWorker, boolean completes)
      throws Exception {
    switch (change) {
      case "shared" -> Trip.train(session).free--;
      case "copy" -> Trip.of(session).seats.append("4C");
      default -> Trip.of(session).extra = Thread.currentThread();
    }
    SseEmitter stream = streams.get(session.getId());
    Callable<Boolean> tell =
        () -> {
          stream.send("taken");
          stream.send("enjoy");
          if (completes) {
            stream.complete();
          }
          return true;
        };
    if (byWorker ? pool.submit(tell).get() : tell.call()) {
      pause(gate);
    }
  }
}
