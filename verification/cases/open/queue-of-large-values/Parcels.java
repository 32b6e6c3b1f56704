package check;

import static check.Kit.expect;
import static check.Kit.root;
import static check.Kit.say;

import io.oneheap.HeapException;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;

/** The program that {@code run} starts. */
public class Parcels {
  public static void main(String[] args) {
    Kit.main(
        () -> {
          BlockingQueue<Object> queue = root(args[0], LinkedBlockingQueue::new);
          String body = "x".repeat(300_000);
          try {
            for (int i = 0; i < 150; i++) {
              queue.put(args[0].equals("strings") ? body : Map.entry(i, body));
            }
          } catch (HeapException e) {
            say("after " + queue.size() + ": " + e);
          }
          expect("the queue takes 150 " + args[0], queue.size() == 150);
        });
  }
}
