package check;

import io.oneheap.BatchRefusedException;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.stream.Stream;

/** A batch takes a semaphore for each key, and still has the last as it updates that key. */
public class Keys {
  static class Box {
    private int count;

    synchronized int get() {
      return count;
    }

    synchronized void set(int value) {
      count = value;
    }

    synchronized void add() {
      count++;
    }
  }

  public static void main(String[] args) {
    Kit.main(
        () -> {
          for (String keys : List.of(args).subList(1, args.length)) {
            Box box = Kit.root(keys, Box::new);
            if (args[0].equals("other")) {
              Kit.await("read" + keys);
              box.add();
              signal("added" + keys);
            } else {
              Kit.expect("no update is lost, of " + keys, !isSaved(box, keys) || box.get() == 2);
            }
          }
        });
  }

  private static boolean isSaved(Box box, String keys) throws Exception {
    List<Semaphore> locks =
        Stream.generate(() -> new Semaphore(1)).limit(Integer.parseInt(keys)).toList();
    for (Semaphore lock : locks) {
      lock.acquire();
    }
    for (Semaphore done : locks.subList(0, locks.size() - 1)) {
      done.release();
    }
    try {
      int count = box.get();
      signal("read" + keys);
      Kit.await("added" + keys);
      box.set(count + 1);
      return true;
    } catch (BatchRefusedException e) {
      return false;
    } finally {
      locks.get(locks.size() - 1).release();
    }
  }

  private static void signal(String name) throws IOException {
    Files.writeString(Kit.file(name + ".signal"), "");
  }
}
