package check;

import io.oneheap.Heap;
import jakarta.servlet.http.HttpSession;
import java.io.Serializable;
import java.util.List;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.RequestParam;
import org.springframework.web.bind.annotation.RestController;
import org.springframework.web.bind.annotation.SessionAttribute;

/** A request takes a seat of a shared train and puts it in its cart, in one step. */
@RestController
public class Seats {
  /** The shared count of free seats. */
  public static class Train {
    int free = 10;
  }

  /** What a session holds. */
  public static class Cart implements Serializable {
    int seats;
  }

  /** The StringBuilder makes it a copy, as a list from Jackson or a class of Spring would. */
  public static class CopiedCart extends Cart {
    final StringBuilder notes = new StringBuilder();
  }

  private final Heap heap;

  Seats(Heap heap) {
    this.heap = heap;
  }

  @GetMapping("/begin")
  String begin(HttpSession session, @RequestParam String cart) {
    session.setAttribute("cart", cart.equals("copied") ? new CopiedCart() : new Cart());
    session.setAttribute("train", new Train());
    return "begun";
  }

  @GetMapping("/hold")
  String hold(@SessionAttribute Train train, @SessionAttribute Cart cart) throws Exception {
    synchronized (train) {
      train.free--;
      cart.seats++;
      Kit.say("waiting");
      Kit.await("go");
    }
    return "held";
  }

  @GetMapping("/decline")
  String decline(@SessionAttribute Train train, @SessionAttribute Cart cart) {
    try {
      heap.atomically(
          List.of(train),
          () -> {
            train.free--;
            cart.seats++;
            if (cart.seats > 0) {
              throw new IllegalStateException("The card was declined");
            }
          });
      return "held";
    } catch (IllegalStateException e) {
      return "declined";
    }
  }

  @GetMapping("/sum")
  String sum(@SessionAttribute Train train, @SessionAttribute Cart cart) {
    return train.free + cart.seats + " seats in all";
  }
}
