package check;

import io.oneheap.Heap;
import jakarta.servlet.http.HttpSession;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Lock;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.RestController;

/** Each booking waits for a train whose lock stays busy. */
@RestController
public class Booking {
  private final Lock train;

  Booking(Heap heap) throws Exception {
    train = heap.lock("train");
    Kit.start(train::tryLock).get();
  }

  @GetMapping("/book")
  String book(HttpSession session, boolean timed) throws InterruptedException {
    if (!timed) {
      train.lock();
    } else if (!train.tryLock(25, TimeUnit.SECONDS)) {
      return "busy";
    }
    train.unlock();
    return "booked";
  }
}
