package check;

import io.oneheap.BatchRefusedException;
import io.oneheap.Heap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.LinkedBlockingQueue;

/**
 * A backlog fills the store. Emptying its collection only removes data, so a full store must accept
 * that.
 */
public class Backlog {
  public static void main(String[] args) {
    Kit.main(
        () -> {
          Heap heap = Heap.connect();
          Map<String, Collection<String>> all = new LinkedHashMap<>();
          all.put("ArrayDeque", heap.root("deque", () -> new ArrayDeque<String>()));
          all.put(
              "LinkedBlockingQueue",
              heap.root("blocking", () -> new LinkedBlockingQueue<String>()));
          all.put(
              "ConcurrentLinkedQueue",
              heap.root("concurrent", () -> new ConcurrentLinkedQueue<String>()));
          all.put(
              "ArrayBlockingQueue",
              heap.root("bounded", () -> new ArrayBlockingQueue<String>(5000)));
          List<byte[]> ballast = heap.root("ballast", ArrayList::new);
          for (Collection<String> one : all.values()) {
            synchronized (one) {
              one.addAll(Collections.nCopies(1500, "message"));
            }
          }
          if (args[0].equals("full")) {
            synchronized (ballast) {
              ballast.add(new byte[6 << 20]);
            }
          }
          all.forEach(
              (name, one) -> {
                try {
                  synchronized (one) {
                    one.clear();
                  }
                } catch (BatchRefusedException e) {
                  Kit.say(e.getMessage());
                }
                synchronized (one) {
                  Kit.expect("clear() empties the " + name, one.isEmpty());
                }
              });
        });
  }
}
