package check;

import static check.Kit.await;
import static check.Kit.expect;
import static check.Kit.file;
import static check.Kit.outcome;
import static check.Kit.root;
import static check.Kit.start;

import io.oneheap.Heap;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;

/** Atomic bodies that look at a value, and then make a write which can lose nothing. */
public class Till {
  final AtomicLong cash = new AtomicLong();
  final Set<String> clerks = ConcurrentHashMap.newKeySet();
  long banked;

  void look() {
    banked = cash.get() + (clerks.contains("ann") ? 1 : 0);
  }

  void bank(long change) {
    banked = cash.getAndUpdate(old -> change);
  }

  void signInAgain() {
    clerks.remove("ann");
    clerks.add("ann");
  }

  static void race(String name, boolean hasRival, Consumer<Till> write) throws Exception {
    Till till = root(name, Till::new);
    Runnable body =
        () -> {
          till.look();
          signal(name + "-looked");
          while (!Files.exists(file(name + "-changed.signal"))) {
            LockSupport.parkNanos(10_000_000);
          }
          write.accept(till);
        };
    Future<?> call =
        start(
            () -> {
              Heap.connect().atomically(List.of(till), body);
              return "saved";
            });
    await(name + "-looked");
    if (hasRival) {
      till.cash.incrementAndGet();
      till.clerks.add("ann");
    }
    signal(name + "-changed");
    Object result = outcome(40, call);
    expect(name + " is saved (" + result + ")", result.equals("saved"));
  }

  static void signal(String name) {
    try {
      Files.createFile(file(name + ".signal"));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public static void main(String[] args) {
    Kit.main(
        () -> {
          boolean hasRival = args[0].equals("rival");
          race(args[0] + "-swap", hasRival, till -> till.bank(100));
          race(args[0] + "-set", hasRival, Till::signInAgain);
        });
  }
}
