package check;

import static check.Kit.expect;
import static check.Kit.root;
import static check.Kit.say;
import static check.Kit.start;

import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantReadWriteLock;

/** Buyers pay while the day is open. The clerk closes the day under the write lock, and adds up. */
public class Till {
  static class Session {
    int paid;
  }

  static class Day {
    final ReentrantReadWriteLock gate = new ReentrantReadWriteLock();
    final Session session = new Session();
    boolean closed;
  }

  public static void main(String[] args) {
    Kit.main(
        () -> {
          String name = args[0];
          Day day = root(name, Day::new);
          Lock gate = args[1].equals("read") ? day.gate.readLock() : day.gate.writeLock();
          switch (args[2]) {
            case "buyer" -> pay(day, gate);
            case "clerk" -> close(day);
            case "audit" -> {
              synchronized (day.session) {
                expect(
                    "the payment outlasts its node, found " + day.session.paid,
                    day.session.paid == 100);
              }
            }
            default -> {
              start(
                  () -> {
                    pay(day, gate);
                    return null;
                  });
              Thread.sleep(1000);
              close(day);
            }
          }
        });
  }

  static void pay(Day day, Lock gate) throws Exception {
    Session session = day.session;
    synchronized (session) {
      gate.lock();
      try {
        if (!day.closed) {
          session.paid += 100;
        }
      } finally {
        gate.unlock();
      }
      say("unlocked");
      Thread.sleep(60_000); // The rest of the request.
    }
  }

  static void close(Day day) {
    int total;
    day.gate.writeLock().lock();
    try {
      day.closed = true;
      total = day.session.paid;
    } finally {
      day.gate.writeLock().unlock();
    }
    expect("the closed day's total is 100, found " + total, total == 100);
  }
}
