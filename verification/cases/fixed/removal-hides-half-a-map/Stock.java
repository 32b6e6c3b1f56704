package check;

import static check.Kit.await;
import static check.Kit.expect;
import static check.Kit.outcome;
import static check.Kit.root;
import static check.Kit.say;
import static check.Kit.start;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;

/** Fills a map, which then never changes. On a signal, three threads read it. */
public class Stock {
  public static void main(String[] args) {
    Kit.main(
        () -> {
          ConcurrentHashMap<Integer, String> stock = root(args[0], ConcurrentHashMap::new);
          for (int i = 0; i < 20; i++) {
            stock.put(i, "item " + i);
          }
          Map<String, Callable<Integer>> reads = new TreeMap<>();
          reads.put("size", stock::size);
          reads.put(
              "a loop over the keys",
              () -> {
                List<Integer> met = new ArrayList<>();
                for (int key : stock.keySet()) {
                  met.add(key);
                }
                return met.size();
              });
          reads.put(
              "forEach",
              () -> {
                int[] met = {0};
                stock.forEach((key, value) -> met[0]++);
                return met[0];
              });
          for (Callable<Integer> read : reads.values()) {
            read.call();
          }
          say("ready");
          await(args[0]);
          Map<String, Future<?>> calls = new TreeMap<>();
          reads.forEach((name, read) -> calls.put(name, start(read)));
          Thread.sleep(300);
          say("reading");
          for (String name : calls.keySet()) {
            Object got = outcome(100, calls.get(name));
            say(name + ": " + got);
            expect(
                name + " finds all 20 entries, or throws",
                got.equals(20) || got instanceof io.oneheap.HeapException);
          }
        });
  }
}
