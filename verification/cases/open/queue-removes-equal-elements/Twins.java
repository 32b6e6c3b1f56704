package check;

import static check.Kit.expect;
import static check.Kit.root;
import static check.Kit.say;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.LinkedBlockingDeque;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Supplier;

/** The program that {@code run} starts. */
public class Twins {
  static String mode;
  static int roots;

  public static void main(String[] args) {
    Kit.main(
        () -> {
          mode = args[0];
          check("LinkedBlockingQueue", LinkedBlockingQueue::new);
          check("ConcurrentLinkedQueue", ConcurrentLinkedQueue::new);
          check("LinkedBlockingDeque", LinkedBlockingDeque::new);
        });
  }

  static void check(String name, Supplier<Queue<String>> make) throws Exception {
    Queue<String> doubled = queue(make, "a", "b", "a", "c");
    Set<String> seen = new HashSet<>();
    doubled.removeIf(each -> !seen.add(each));
    holds(name + " keeps what the filter kept", doubled, "a", "b", "c");

    // A worker handles "job" in the filter. Meanwhile a producer asks for the same job again.
    Queue<String> jobs = queue(make, "job", "other");
    List<String> handled = new ArrayList<>();
    jobs.removeIf(
        each -> {
          if (!each.equals("job")) {
            return false;
          }
          handled.add(each);
          if (handled.size() == 1) {
            CompletableFuture.runAsync(() -> jobs.add("job")).join();
          }
          return true;
        });
    say("handled " + handled + ", left " + jobs);
    expect(
        mode + " " + name + " has handled or kept both jobs",
        handled.size() + Collections.frequency(jobs, "job") == 2);

    Queue<String> taken = queue(make, "a", "b", "a");
    Iterator<String> walk = taken.iterator();
    walk.next();
    CompletableFuture.runAsync(taken::poll).join();
    walk.remove();
    holds(name + " loses nothing when an iterator removes what was already taken", taken, "b", "a");
  }

  static Queue<String> queue(Supplier<Queue<String>> make, String... elements) {
    Queue<String> queue = mode.equals("shared") ? root("queue " + roots++, make) : make.get();
    queue.addAll(List.of(elements));
    return queue;
  }

  static void holds(String what, Queue<String> queue, String... expected) {
    say("expected " + List.of(expected) + ", got " + queue);
    expect(mode + " " + what, List.copyOf(queue).equals(List.of(expected)));
  }
}
