package check;

import static check.Kit.after;
import static check.Kit.await;
import static check.Kit.expect;
import static check.Kit.file;
import static check.Kit.root;
import static check.Kit.say;
import static check.Kit.start;

import java.nio.file.Files;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantReadWriteLock;

/** NAME ROLE...: each role is a thread. Nobody ever gets the write lock. */
public class Readers {
  final ReentrantReadWriteLock lock = new ReentrantReadWriteLock();

  public static void main(String[] args) {
    Kit.main(
        () -> {
          String name = args[0];
          ReentrantReadWriteLock both = root(name, Readers::new).lock;
          for (int i = 1; i < args.length; i++) {
            String role = args[i];
            start(
                    () -> {
                      play(name, role, both);
                      say(role + " is ready");
                      return null;
                    })
                .get();
          }
          await(name);
        });
  }

  static void play(String name, String role, ReentrantReadWriteLock both) throws Exception {
    Lock read = both.readLock(), write = both.writeLock();
    switch (role) {
      case "report" -> { // One long read.
        java.util.concurrent.CountDownLatch inside = new java.util.concurrent.CountDownLatch(1);
        start(
            () -> {
              read.lock();
              inside.countDown();
              await(name);
              return null;
            });
        inside.await();
      }
      case "poll" ->
          start(
              () -> { // An update that skips its turn while anyone reads.
                while (!Files.exists(file(name + ".signal"))) {
                  if (write.tryLock()) {
                    say("BROKEN: a writer got in");
                    write.unlock();
                  }
                  Thread.sleep(1);
                }
                return null;
              });
      case "wait" -> {
        start(
            () -> {
              write.lock();
              return null;
            });
        Thread.sleep(500);
      }
      case "read" -> {
        int tries = 0, failed = 0, locked = 0;
        for (long end = after(4); System.nanoTime() < end; Thread.sleep(2)) {
          tries++;
          if (read.tryLock()) {
            read.unlock();
          } else {
            failed++;
          }
          if (both.isWriteLocked()) {
            locked++;
          }
        }
        expect(
            "every tryLock of the read lock succeeds, "
                + name
                + " ("
                + failed
                + " of "
                + tries
                + " failed)",
            failed == 0);
        expect(
            "isWriteLocked is false, " + name + " (" + locked + " times it was true)", locked == 0);
      }
      default -> throw new IllegalArgumentException(role);
    }
  }
}
