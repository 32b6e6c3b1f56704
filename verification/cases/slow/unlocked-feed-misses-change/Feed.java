package check;

import io.oneheap.Heap;
import java.io.IOException;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.RequestParam;
import org.springframework.web.bind.annotation.RestController;
import org.springframework.web.servlet.mvc.method.annotation.SseEmitter;

/** A live page, as docs/guides/watch.md and the example shop write it. */
@RestController
public class Feed {
  static final class Train {
    int sold;
  }

  private final Train train = Kit.root("train", Train::new);

  @GetMapping("/book")
  int book() {
    synchronized (train) {
      return ++train.sold;
    }
  }

  @GetMapping("/trains/1/seats")
  SseEmitter seats(@RequestParam(defaultValue = "0") long millis) throws Exception {
    Kit.say("opening");
    Thread.sleep(millis); // Stands for filters and a query. It only makes the moment easy to hit.
    SseEmitter browser = new SseEmitter(60_000L);
    Runnable send =
        () -> {
          try {
            browser.send("sold " + train.sold);
          } catch (IOException | IllegalStateException left) {
            // The browser has gone.
          }
        };
    AutoCloseable watch = Heap.connect().watch(train, send);
    browser.onCompletion(
        () -> {
          try {
            watch.close();
          } catch (Exception e) {
            throw new IllegalStateException(e);
          }
        });
    send.run(); // No call comes for what was saved before the watch.
    return browser;
  }
}
