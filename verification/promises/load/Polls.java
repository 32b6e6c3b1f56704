package promises.load;

import static promises.load.Journal.begin;
import static promises.load.Journal.failed;
import static promises.load.Journal.ok;
import static promises.load.Load.loop;
import static promises.load.Load.sleep;
import static promises.load.Load.slot;
import static promises.load.Load.stripes;

import java.util.concurrent.BlockingQueue;
import java.util.concurrent.TimeUnit;

/** Timed polls of queues that are never empty, by threads that have written on the next stripe. */
final class Polls {
  static final int STOCK = 8;

  static void start() {
    loop("stocked", 0, () -> poll(slot % stripes));
  }

  /** Each poll follows an offer that has returned, so the queue keeps its stock. */
  private static void poll(int stripe) throws InterruptedException {
    String name = "stocked" + stripe;
    BlockingQueue<Long> queue = World.thing(name);
    World.Tally elsewhere = World.thing("poller" + slot);
    queue.add(0L);
    Section.around(
        () -> {
          synchronized (elsewhere) {
            elsewhere.count++;
            sleep(700); // Most outages begin here.
            long id = begin("draw", name);
            if (Journal.timed(() -> queue.poll(50, TimeUnit.MILLISECONDS)) != null) {
              ok(id, 0);
            } else {
              failed(id, "empty");
            }
            return id;
          }
        });
  }
}
