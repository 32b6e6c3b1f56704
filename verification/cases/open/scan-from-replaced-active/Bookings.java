package check;

import static check.Kit.await;
import static check.Kit.expect;
import static check.Kit.outcome;
import static check.Kit.root;
import static check.Kit.say;
import static check.Kit.start;

import io.oneheap.HeapException;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;

/** The program that {@code run} starts. */
public class Bookings {
  public static void main(String[] args) {
    Kit.main(
        () -> {
          String run = args[1];
          Map<String, String> seats = root(run, ConcurrentHashMap::new);
          if (args[0].equals("write")) {
            seats.put("12A", "Ann");
            seats.remove("12A"); // This node now has the key's grant.
            say("ready");
            await(run + "-put");
            seats.put("12A", "Bob");
            say("saved");
            Thread.sleep(60_000);
          }
          Callable<?> size = seats::size,
              walk =
                  () -> {
                    int found = 0;
                    for (var keys = seats.keySet().iterator(); keys.hasNext(); keys.next()) {
                      found++;
                    }
                    return found;
                  };
          size.call();
          walk.call();
          say("ready");
          await(run + "-look");
          Future<?> sizing = start(size), walking = start(walk);
          check("size", outcome(20, sizing));
          check("an iteration", outcome(20, walking));
        });
  }

  static void check(String what, Object got) {
    say(what + " gave " + got);
    expect(
        what + " has the entry whose put had returned, or throws",
        got.equals(1) || got instanceof HeapException);
  }
}
