package check;

import static check.Kit.await;
import static check.Kit.expect;
import static check.Kit.file;
import static check.Kit.outcome;
import static check.Kit.root;
import static check.Kit.say;
import static check.Kit.start;

import io.oneheap.HeapException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Future;

/** The program that {@code run} starts. */
public class Fare {
  static final int OLD = 100, NEW = 120, FARES = 1600, WRITERS = 16;

  int price = OLD;

  synchronized void set(int next) {
    price = next;
  }

  static List<Fare> make() {
    List<Fare> fares = new ArrayList<>();
    for (int i = 0; i < FARES; i++) {
      fares.add(new Fare());
    }
    return fares;
  }

  public static void main(String[] args) {
    Kit.main(
        () -> {
          List<Fare> fares = new ArrayList<>(root(args[1], Fare::make));
          if (args[0].equals("read")) {
            read(args[1], fares);
          } else {
            write(args, fares);
          }
        });
  }

  static void read(String run, List<Fare> fares) throws Exception {
    say("ready at " + fares.stream().mapToInt(fare -> fare.price).sum());
    List<Future<?>> reads = new ArrayList<>();
    String[] saved = await(run).split(" ");
    Thread.sleep(300);
    for (String index : saved) {
      reads.add(start(() -> fares.get(Integer.parseInt(index)).price));
    }
    int stale = 0;
    for (Future<?> read : reads) {
      Object got = outcome(20, read);
      if (!got.equals(NEW) && !(got instanceof HeapException)) {
        stale++;
      }
    }
    say(stale + " of the last " + saved.length + " saved fares read as they were before");
    expect("a read with the servers gone is current, or throws", stale == 0);
  }

  /** Arguments: write, the run, how long the servers outlive the writing, and their pids. */
  static void write(String[] args, List<Fare> fares) throws Exception {
    List<ProcessHandle> servers = new ArrayList<>();
    for (int i = 3; i < args.length; i++) {
      servers.add(ProcessHandle.of(Long.parseLong(args[i])).orElseThrow());
    }
    long linger = Long.parseLong(args[2]);
    Deque<String> saved = new ConcurrentLinkedDeque<>();
    CountDownLatch enough = new CountDownLatch(linger > 0 ? FARES : FARES / 2);
    for (int writer = 0; writer < WRITERS; writer++) {
      int first = writer;
      start(
          () -> {
            for (int i = first; i < FARES; i += WRITERS) {
              fares.get(i).set(NEW);
              saved.addFirst("" + i);
              enough.countDown();
            }
            return null;
          });
    }
    enough.await();
    Thread.sleep(linger);
    for (ProcessHandle server : servers) {
      server.destroyForcibly();
    }
    Thread.sleep(100);
    Files.writeString(file("last"), String.join(" ", saved.stream().limit(40).toList()));
    Files.move(file("last"), file(args[1] + ".signal"));
  }
}
