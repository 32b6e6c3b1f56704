package check;

import static check.Kit.after;
import static check.Kit.expect;
import static check.Kit.root;
import static check.Kit.say;
import static check.Kit.start;

import io.oneheap.HeapException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Vector;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;

/** The program that {@code run} starts. */
public class Counts {
  static final class Key {
    final int id;

    Key(int id) {
      this.id = id;
    }

    @Override
    public boolean equals(Object other) {
      return other instanceof Key key && key.id == id;
    }

    @Override
    public int hashCode() {
      return id % 5;
    }
  }

  public static void main(String[] args) {
    Kit.main(
        () -> {
          Map<Key, Long> counts = root(args[0], ConcurrentHashMap::new);
          long end = after(Integer.parseInt(args[1]));
          List<HeapException> thrown = new Vector<>();
          List<Future<?>> workers = new ArrayList<>();
          for (int i = 0; i < 16; i++) {
            workers.add(start(() -> work(counts, end, thrown)));
          }
          for (Future<?> worker : workers) {
            worker.get();
          }
          if (!thrown.isEmpty()) {
            say(thrown.size() + " calls threw, the first: " + thrown.get(0));
          }
          expect("no call throws in a healthy cluster", thrown.isEmpty());
          say("ended");
          Thread.sleep(60_000); // The other nodes may still be shipping calls here.
        });
  }

  static boolean work(Map<Key, Long> counts, long end, List<HeapException> thrown) {
    Random random = new Random();
    while (System.nanoTime() - end < 0) {
      Key key = new Key(random.nextInt(40));
      try {
        if (random.nextInt(3) == 0) {
          counts.remove(key);
        } else {
          counts.merge(key, 1L, Long::sum);
        }
      } catch (HeapException e) {
        thrown.add(e);
      }
    }
    return true;
  }
}
