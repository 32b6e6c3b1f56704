package check;

import io.oneheap.Heap;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.ConcurrentHashMap;

/** Stores 200 arrays of 100 KB, and rewrites one each second. */
public class Churn {
  static byte[] bytes(long seed) {
    byte[] bytes = new byte[100_000];
    new Random(seed).nextBytes(bytes);
    return bytes;
  }

  public static void main(String[] args) throws Exception {
    Map<Integer, byte[]> all = Heap.connect().root("churn", ConcurrentHashMap::new);
    for (int key = 0; key < 200; key++) {
      all.put(key, bytes(0));
    }
    for (int round = 1; ; round++) {
      synchronized (all) {
        System.arraycopy(bytes(round), 0, all.get(round % 200), 0, 100_000);
      }
      System.out.println("saved " + round);
      Thread.sleep(1000);
    }
  }
}
