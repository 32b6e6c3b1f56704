package check;

import io.oneheap.Heap;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Semaphore;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.RequestParam;
import org.springframework.web.bind.annotation.RestController;

/** A visitor takes one of ten places at the checkout, and keeps it until a later request. */
@RestController
public class Checkout {
  private final Heap heap;

  Checkout(Heap heap) throws Exception {
    this.heap = heap;
    Kit.start(this::keepTrain).get();
  }

  private boolean keepTrain() {
    heap.lock("train").lock();
    return true;
  }

  private Semaphore places(String kind) {
    return kind.equals("permits")
        ? heap.permits("places", 10)
        : heap.root("semaphore", () -> new Semaphore(10));
  }

  @GetMapping("/enter")
  String enter(@RequestParam String kind) throws InterruptedException {
    places(kind).acquire();
    return heap.atomically(List.of(heap.lock("train")), Duration.ofMillis(100), () -> "held");
  }

  @GetMapping("/free")
  int free(@RequestParam String kind) {
    return places(kind).availablePermits();
  }
}
