package com.example.trips;

import static com.example.trips.TripSite.pause;

import jakarta.servlet.AsyncContext;
import jakarta.servlet.ServletResponse;
import jakarta.servlet.http.HttpServletRequest;
import jakarta.servlet.http.HttpServletResponse;
import jakarta.servlet.http.HttpSession;
import java.io.IOException;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.RestController;
import org.springframework.web.servlet.mvc.method.annotation.SseEmitter;

/** One request confirms its change on the stream of another. */
@RestController
class EventPages {
  private final Map<String, SseEmitter> streams = new ConcurrentHashMap<>();
  private final BlockingQueue<AsyncContext> polls = new LinkedBlockingQueue<>();
  private final ExecutorService pool = Executors.newSingleThreadExecutor();

  @GetMapping("/feed/open")
  SseEmitter open(HttpSession session) throws IOException {
    SseEmitter stream = new SseEmitter(0L);
    streams.put(session.getId(), stream);
    stream.send("open");
    return stream;
  }

  @GetMapping("/feed/wait")
  void waitForAnswer(HttpServletRequest request, HttpServletResponse response) {
    polls.add(request.startAsync(request, response));
  }

  @GetMapping("/feed/redraft")
  void redraft(HttpSession session, String how, boolean flushes) throws Exception {
    AsyncContext poll = polls.take();
    Trip.train(session).free--;
    pool.submit(() -> redraft(poll, how, flushes)).get();
  }

  private static boolean redraft(AsyncContext poll, String how, boolean flushes)
      throws IOException {
    ServletResponse response = poll.getResponse();
    response.getWriter().print("draft ");
    if (flushes) {
      response.flushBuffer();
    }
    boolean wasCommitted = response.isCommitted();
    try {
      Runnable reset = how.equals("reset") ? response::reset : response::resetBuffer;
      reset.run();
    } catch (IllegalStateException e) {
      response.getWriter().print("refused ");
    }
    response.getWriter().print(wasCommitted);
    poll.complete();
    return true;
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
