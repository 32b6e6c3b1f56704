package check;

import static check.Kit.expect;
import static check.Kit.root;
import static check.Kit.say;

import io.oneheap.UnshareableException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Function;

/** The program that {@code run} starts. */
public class Handlers {
  final List<Function<String, String>> list = new CopyOnWriteArrayList<>();
  final Map<String, Function<String, String>> byName = new ConcurrentHashMap<>();
  final List<String[]> pages = new ArrayList<>();

  public static void main(String[] args) {
    Kit.main(
        () -> {
          Handlers handlers = root(args[0], Handlers::new);
          String suffix = args[0];
          Function<String, String> handler = text -> text + suffix;
          try {
            handlers.list.add(handler);
            handlers.byName.put("mine", handler);
            for (int batch = 0; batch < 40; batch++) {
              synchronized (handlers) {
                for (int i = 0; i < 100; i++) {
                  handlers.pages.add(new String[] {"x".repeat(2000) + i});
                }
              }
            }
            for (int round = 0; round < 4; round++) {
              for (String[] page : handlers.pages) {
                page[0].length();
              }
              System.gc();
              Thread.sleep(300);
            }
            expect("list.remove finds the handler that was added", handlers.list.remove(handler));
            expect(
                "map.remove(key, handler) finds it too", handlers.byName.remove("mine", handler));
          } catch (UnshareableException e) {
            say("refused: " + e.getMessage());
          }
        });
  }
}
