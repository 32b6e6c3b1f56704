package check;

import static check.Kit.HUNG;
import static check.Kit.expect;
import static check.Kit.file;
import static check.Kit.outcome;
import static check.Kit.root;
import static check.Kit.say;

import java.nio.file.Files;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;

/** The program that {@code run} starts. */
public class Prices {
  List<Integer> list;

  static Object stored;

  static void check(
      String[] args, String call, List<Integer> wanted, BiConsumer<List<Integer>, Runnable> change)
      throws Exception {
    String name = args[0] + "." + call;
    Prices prices = root(name, Prices::new);
    if (args[1].equals("read")) {
      if (Files.exists(file(name + ".told"))) {
        return;
      }
      say("the next JVM reads " + prices.list);
      expect(name + " is saved if neither thread was told", prices.list.equals(wanted));
      return;
    }
    List<Integer> list =
        args[0].equals("asList") ? Arrays.asList(3, 1, 2) : new ArrayList<>(List.of(3, 1, 2));
    stored = null;
    Runnable share =
        () -> {
          try {
            if (stored == null) {
              stored =
                  outcome(
                      10,
                      () -> {
                        synchronized (prices) {
                          prices.list = list;
                        }
                        return true;
                      });
            }
          } catch (InterruptedException e) {
            throw new AssertionError(e);
          }
        };
    Object editors = root("editors", Object::new);
    Object changed =
        outcome(
            15,
            () -> {
              synchronized (editors) {
                change.accept(list, share);
              }
              return true;
            });
    say("the store: " + stored + "; " + call + ": " + changed);
    if (stored == null || stored == HUNG || changed == HUNG) {
      say("BROKEN: the two threads did not overlap and end");
    }
    if (stored instanceof Throwable || changed instanceof Throwable) {
      Files.createFile(file(name + ".told"));
    }
  }

  public static void main(String[] args) {
    Kit.main(
        () -> {
          check(
              args,
              "replaceAll",
              List.of(30, 10, 20),
              (list, share) ->
                  list.replaceAll(
                      each -> {
                        share.run();
                        return 10 * each;
                      }));
          check(
              args,
              "sort",
              List.of(1, 2, 3),
              (list, share) ->
                  list.sort(
                      (a, b) -> {
                        share.run();
                        return a - b;
                      }));
        });
  }
}
