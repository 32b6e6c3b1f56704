package check;

import static check.Kit.expect;
import static check.Kit.outcome;
import static check.Kit.root;
import static check.Kit.say;
import static check.Kit.start;

import io.oneheap.Heap;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CountDownLatch;

/** The program that {@code run} starts. */
public class Pages {
  static final int COUNT = 2000, CHARS = 200_000;

  static class Page {
    final String text;

    Page(String text) {
      this.text = text;
    }
  }

  static long measure(List<Page> pages) {
    long sum = 0;
    for (int i = 0; i < COUNT; i++) {
      sum += pages.get(i).text.length();
    }
    return sum;
  }

  public static void main(String[] args) {
    Kit.main(
        () -> {
          List<Page> pages = root("pages", ArrayList::new);
          if (args[0].equals("write")) {
            for (int i = 0; i < COUNT; i++) {
              synchronized (pages) {
                pages.add(new Page("x".repeat(CHARS)));
              }
            }
            return;
          }
          if (args[0].equals("leader")) {
            CountDownLatch leads = new CountDownLatch(1);
            start(
                () -> {
                  Heap.connect().lock("leader").lock();
                  leads.countDown();
                  Thread.sleep(600_000);
                  return null;
                });
            leads.await();
          }
          Object sum =
              outcome(
                  30,
                  () -> {
                    if (!args[0].equals("locked")) {
                      return measure(pages);
                    }
                    synchronized (pages) {
                      return measure(pages);
                    }
                  });
          say(args[0] + ": " + sum);
          expect("all the pages are read (" + args[0] + ")", sum.equals((long) COUNT * CHARS));
        });
  }
}
