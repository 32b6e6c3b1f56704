package check;

import io.oneheap.Heap;
import java.nio.file.Files;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;

/** Each of two nodes locks a seat of its own, and then the other's. */
public class Cross {
  static class Seat {
    final Lock lock = new ReentrantLock();
  }

  public static void main(String[] args) throws Exception {
    Heap heap = Heap.connect();
    String mine = args[0] + args[1];
    String other = args[0] + args[2];
    Seat seat = new Seat();
    if (args[0].equals("shared")) {
      heap.root(mine, () -> seat);
    }
    seat.lock.lock();
    heap.root(mine, () -> seat);
    Files.writeString(Kit.file(mine + ".signal"), "");
    Kit.await(other);
    Kit.say("crossing");
    heap.root(other, Seat::new).lock.lock();
  }
}
