package check;

import static check.Kit.expect;
import static check.Kit.outcome;
import static check.Kit.root;
import static check.Kit.say;
import static check.Kit.start;

import io.oneheap.HeapException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Future;

/** The program that {@code run} starts. */
public class Tally {
  int count;

  public static void main(String[] args) {
    Kit.main(
        () -> {
          int size = Integer.parseInt(args[0]);
          List<Tally> many =
              root(
                  "many" + size,
                  () -> {
                    List<Tally> made = new ArrayList<>();
                    for (int i = 0; i < size; i++) {
                      made.add(new Tally());
                    }
                    return made;
                  });
          Tally total = root("total" + size, Tally::new),
              first = root("first", Tally::new),
              second = root("second", Tally::new);
          CountDownLatch read = new CountDownLatch(1);
          Future<?> other =
              start(
                  () -> {
                    read.await();
                    synchronized (second) {
                      return ++total.count;
                    }
                  });
          int returned = 1;
          synchronized (many) {
            int sum = 0;
            for (int i = 0; i < size; i++) {
              sum += many.get(i).count;
            }
            int next = sum + total.count + 1;
            read.countDown();
            other.get();
            Object task =
                outcome(
                    20,
                    () -> {
                      synchronized (first) {
                        return total.count = next;
                      }
                    });
            say("the task: " + task);
            returned += task instanceof HeapException ? 0 : 1;
          }
          say(returned + " increments returned, and the total is " + total.count);
          expect(
              "the total equals the increments that returned, after " + size + " reads",
              total.count == returned);
        });
  }
}
