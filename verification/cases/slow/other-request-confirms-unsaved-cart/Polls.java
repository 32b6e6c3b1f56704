package check;

import jakarta.servlet.http.HttpSession;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.RequestParam;
import org.springframework.web.bind.annotation.RestController;

/** A page hears of a cart's changes by a long poll. */
@RestController
public class Polls {
  static class Cart {
    final List<String> seats = new ArrayList<>();
  }

  private final BlockingQueue<String> news = new LinkedBlockingQueue<>();
  private final CompletableFuture<String> next = new CompletableFuture<>();

  @GetMapping("/begin")
  String begin(HttpSession session) {
    session.setAttribute("cart", new Cart());
    return "begun";
  }

  @GetMapping("/poll-queue")
  String pollQueue() throws InterruptedException {
    return news.take();
  }

  @GetMapping("/poll-future")
  CompletableFuture<String> pollFuture() {
    return next;
  }

  @GetMapping("/add")
  String add(HttpSession session, @RequestParam String seat) throws InterruptedException {
    ((Cart) session.getAttribute("cart")).seats.add(seat);
    news.add("added " + seat);
    next.complete("added " + seat);
    Thread.sleep(3000); // The rest of the request's work.
    return "done";
  }

  @GetMapping("/cart")
  String cart(HttpSession session) {
    return "cart " + ((Cart) session.getAttribute("cart")).seats;
  }
}
