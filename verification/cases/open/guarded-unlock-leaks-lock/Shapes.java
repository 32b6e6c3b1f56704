package check;

import static check.Kit.Body;
import static check.Kit.after;
import static check.Kit.await;
import static check.Kit.expect;
import static check.Kit.outcome;
import static check.Kit.root;
import static check.Kit.say;
import static check.Kit.start;

import io.oneheap.HeapException;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Future;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import library.Locking;

/**
 * Ways to unlock that never skip the unlock on one JVM. Each has a thread and an account of its
 * own.
 */
public class Shapes {
  static class Account implements Locking.Lockable {
    private final ReentrantLock lock = new ReentrantLock(), second = new ReentrantLock();
    private final ReadWriteLock both = new ReentrantReadWriteLock();
    final Map<String, Lock> byName = new HashMap<>(Map.of("a", lock));
    final Map<String, Lock> concurrent = new ConcurrentHashMap<>(Map.of("a", lock));
    final Lock[] array = {lock, second};
    Account self = this;
    int count;

    @Override
    public ReentrantLock getLock() {
      return lock;
    }

    ReadWriteLock getBoth() {
      return both;
    }

    void begin() {
      lock.lock();
    }

    void end() {
      lock.unlock();
    }
  }

  interface Shape {
    void run(Account account, Runnable work);
  }

  record Guard(Account account) implements AutoCloseable {
    Guard {
      account.getLock().lock();
    }

    @Override
    public void close() {
      account.getLock().unlock();
    }
  }

  static void unlockQuietly(Account account) {
    try {
      account.getLock().unlock();
    } catch (RuntimeException e) {
      say("  logged " + e.getClass().getSimpleName());
    }
  }

  static final Map<String, Shape> SHAPES = new LinkedHashMap<>();

  static {
    SHAPES.put(
        "a getter",
        (a, work) -> {
          a.getLock().lock();
          try {
            work.run();
          } finally {
            a.getLock().unlock();
          }
        });
    SHAPES.put(
        "a map",
        (a, work) -> {
          a.byName.get("a").lock();
          try {
            work.run();
          } finally {
            a.byName.get("a").unlock();
          }
        });
    SHAPES.put(
        "a concurrent map",
        (a, work) -> {
          a.concurrent.get("a").lock();
          try {
            work.run();
          } finally {
            a.concurrent.get("a").unlock();
          }
        });
    SHAPES.put(
        "an array",
        (a, work) -> {
          a.array[0].lock();
          try {
            work.run();
          } finally {
            a.array[0].unlock();
          }
        });
    SHAPES.put(
        "a write lock",
        (a, work) -> {
          a.getBoth().writeLock().lock();
          try {
            work.run();
          } finally {
            a.getBoth().writeLock().unlock();
          }
        });
    SHAPES.put(
        "a loop",
        (a, work) -> {
          for (Lock each : a.array) {
            each.lock();
          }
          try {
            work.run();
          } finally {
            for (Lock each : a.array) {
              each.unlock();
            }
          }
        });
    SHAPES.put(
        "begin and end",
        (a, work) -> {
          a.self.begin();
          try {
            work.run();
          } finally {
            a.self.end();
          }
        });
    SHAPES.put(
        "a resource",
        (a, work) -> {
          try (Guard guard = new Guard(a)) {
            work.run();
          }
        });
    SHAPES.put(
        "isHeldByCurrentThread",
        (a, work) -> {
          ReentrantLock lock = a.getLock();
          lock.lock();
          try {
            work.run();
          } finally {
            if (lock.isHeldByCurrentThread()) {
              lock.unlock();
            }
          }
        });
    SHAPES.put(
        "a catch around the work",
        (a, work) -> {
          a.getLock().lock();
          try {
            work.run();
          } catch (RuntimeException e) {
            say("  logged " + e.getClass().getSimpleName());
          } finally {
            a.getLock().unlock();
          }
        });
    SHAPES.put(
        "a quiet unlock, with a catch around the work",
        (a, work) -> {
          a.getLock().lock();
          try {
            work.run();
          } catch (RuntimeException e) {
            say("  logged " + e.getClass().getSimpleName());
          } finally {
            unlockQuietly(a);
          }
        });
    SHAPES.put(
        "a quiet unlock",
        (a, work) -> {
          a.getLock().lock();
          try {
            work.run();
          } finally {
            unlockQuietly(a);
          }
        });
    SHAPES.put(
        "an interceptor with two locks",
        (a, work) ->
            Locking.intercepted(
                () -> {
                  a.array[0].lock();
                  a.array[1].lock();
                },
                work,
                () -> {
                  a.array[1].unlock();
                  a.array[0].unlock();
                }));
    SHAPES.put(
        "an interceptor with begin and end",
        (a, work) -> Locking.intercepted(() -> a.self.begin(), work, () -> a.self.end()));
    SHAPES.put(
        "an interceptor with one lock",
        (a, work) ->
            Locking.intercepted(() -> a.getLock().lock(), work, () -> a.getLock().unlock()));
    SHAPES.put("a library's helper", Locking::withLock);
  }

  static String add(Shape shape, Account account, Body meanwhile) {
    boolean[] worked = {false};
    try {
      shape.run(
          account,
          () -> {
            try {
              meanwhile.run();
            } catch (Exception e) {
              throw new AssertionError(e);
            }
            account.count++;
            worked[0] = true;
          });
      return worked[0] ? "returned" : "logged";
    } catch (HeapException e) {
      return e.getClass().getSimpleName();
    }
  }

  static void tryOtherThreads(String fault, Map<String, Future<?>> results)
      throws InterruptedException {
    SHAPES.forEach(
        (name, shape) ->
            results.put(
                name, start(() -> add(shape, root(fault + ": " + name, Account::new), () -> {}))));
    for (long end = after(6);
        System.nanoTime() < end && !results.values().stream().allMatch(Future::isDone); ) {
      Thread.sleep(100);
    }
    for (var result : results.entrySet()) {
      Object got = outcome(0, result.getValue());
      if (!expect(
          result.getKey() + " serves another thread of that node after the " + fault,
          got.equals("returned"))) {
        say("  got " + got);
      }
    }
  }

  public static void main(String[] args) {
    Kit.main(
        () -> {
          String fault = args[0];
          Map<String, Future<?>> results = new LinkedHashMap<>();
          CountDownLatch holding = new CountDownLatch(SHAPES.size()),
              ended = new CountDownLatch(SHAPES.size());
          SHAPES.forEach(
              (name, shape) -> {
                Account account = root(fault + ": " + name, Account::new);
                CompletableFuture<String> result = new CompletableFuture<>();
                results.put(name, result);
                start(
                    () -> {
                      if (args[1].equals("other")) {
                        return result.complete(add(shape, account, () -> {}));
                      }
                      add(
                          shape,
                          account,
                          () -> {
                            holding.countDown();
                            await(fault);
                          });
                      ended.countDown();
                      await(fault + " over");
                      String later = "";
                      for (long end = after(4);
                          !later.equals("returned") && System.nanoTime() < end;
                          Thread.sleep(1000)) {
                        later = add(shape, account, () -> {});
                      }
                      result.complete(later);
                      Thread.sleep(Long.MAX_VALUE); // As a pool's thread, it lives on.
                      return null;
                    });
              });
          if (args[1].equals("other")) {
            for (long end = after(6);
                System.nanoTime() < end && !results.values().stream().allMatch(Future::isDone); ) {
              Thread.sleep(100);
            }
          } else {
            holding.await();
            say("holding");
            ended.await();
            say("ended");
          }
          for (var result : results.entrySet()) {
            Object got = outcome(args[1].equals("other") ? 0 : 60, result.getValue());
            if (!expect(
                result.getKey()
                    + " serves "
                    + (args[1].equals("other") ? "another node" : "its thread")
                    + " after the "
                    + fault,
                got.equals("returned"))) {
              say("  got " + got);
            }
          }
          if (args[1].equals("other")) {
            return;
          }
          tryOtherThreads(fault, results);
          say("done");
          Thread.sleep(Long.MAX_VALUE);
        });
  }
}
