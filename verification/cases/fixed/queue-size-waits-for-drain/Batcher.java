package check;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;

/** One thread drains a queue into a synchronized list. Its holder asks for the queue's size. */
public class Batcher {
  public static void main(String[] args) {
    Kit.main(
        () -> {
          BlockingQueue<Integer> queue =
              args[0].equals("shared")
                  ? Kit.root("queue", LinkedBlockingQueue::new)
                  : new LinkedBlockingQueue<>();
          queue.add(1);
          Object size = Kit.outcome(5, () -> sizeBesideDrain(queue));
          Kit.expect("the " + args[0] + " queue tells its size", size.equals(1));
        });
  }

  private static int sizeBesideDrain(BlockingQueue<Integer> queue) throws InterruptedException {
    List<Integer> batch = Collections.synchronizedList(new ArrayList<>());
    Thread drainer = new Thread(() -> queue.drainTo(batch));
    synchronized (batch) {
      drainer.start();
      while (drainer.getState() != Thread.State.BLOCKED) {
        Thread.sleep(10);
      }
      return queue.size();
    }
  }
}
