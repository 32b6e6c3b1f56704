package check;

import static check.Kit.say;

import io.oneheap.Heap;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.RequestParam;
import org.springframework.web.bind.annotation.RestController;

/** An order leaves its payment to a worker of this node. */
@RestController
public class Orders {
  private final BlockingQueue<String> payments = new LinkedBlockingQueue<>();
  private final Heap heap;

  Orders(Heap heap) throws Exception {
    this.heap = heap;
    Kit.start(this::keepTrain).get();
    Kit.start(this::pay);
  }

  private boolean keepTrain() {
    heap.lock("train").lock();
    return true;
  }

  private Void pay() throws InterruptedException {
    while (true) {
      say("charged " + payments.take());
    }
  }

  @GetMapping("/order")
  String order(@RequestParam String customer) {
    payments.add(customer);
    return heap.atomically(List.of(heap.lock("train")), Duration.ofMillis(100), () -> "held");
  }
}
