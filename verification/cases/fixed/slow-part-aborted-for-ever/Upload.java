package check;

import static check.Kit.expect;
import static check.Kit.outcome;
import static check.Kit.root;
import static check.Kit.say;

import io.oneheap.Heap;
import io.oneheap.HeapException;

/** The program that {@code run} starts. */
public class Upload {
  static class Counter {
    int uploads;
  }

  static class Folder {
    byte[] file;
  }

  public static void main(String[] args) {
    Kit.main(
        () -> {
          boolean counts = args[0].equals("counted");
          Folder folder = root("folder", Folder::new);
          // Roots go to stripes by their names, so some of these lie apart from the folder.
          Counter[] counters = new Counter[6];
          for (int i = 0; i < counters.length; i++) {
            counters[i] = root("counter" + i, Counter::new);
          }
          long start = System.nanoTime();
          Object outcome =
              outcome(
                  60,
                  () -> {
                    synchronized (folder) {
                      folder.file = new byte[30 << 20];
                      if (counts) {
                        for (Counter counter : counters) {
                          counter.uploads++;
                        }
                      }
                    }
                    return "saved";
                  });
          say(
              outcome
                  + " after "
                  + (System.nanoTime() - start) / 1_000_000_000
                  + " s, with "
                  + (Heap.connect().statistics().bytesSent() >> 20)
                  + " MB sent");
          if (!counts) {
            expect("a batch on one stripe is saved", outcome.equals("saved"));
          } else {
            expect(
                "a batch over both is saved or refused within 60 s",
                outcome.equals("saved") || outcome instanceof HeapException);
          }
        });
  }
}
