package check;

import io.oneheap.Heap;
import java.util.AbstractList;
import java.util.ConcurrentModificationException;
import java.util.Iterator;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;

/** Sections that reach a node's or a thread's own state in ways that no guard sees. */
public final class Unguarded {
  static final class Desk {
    final Quote quote = new Quote();
    final Tape tape = new Tape();
    long calls;

    synchronized Quote copyOfQuote() {
      calls++;
      return quote.clone();
    }

    synchronized void sell(int items) {
      calls++;
      if (items > 0) {
        throw new Refusal("sold-out");
      }
    }
  }

  static final class Quote implements Cloneable {
    int cents = 100;
    transient String region;

    @Override
    public Quote clone() {
      try {
        return (Quote) super.clone();
      } catch (CloneNotSupportedException e) {
        throw new IllegalStateException(e);
      }
    }
  }

  static final class Tape extends AbstractList<Integer> {
    int size = 2;

    @Override
    public Integer get(int index) {
      return index;
    }

    @Override
    public int size() {
      return size;
    }

    @Override
    public void add(int index, Integer any) {
      size++;
      modCount++;
    }
  }

  /**
   * Its message is a key, which is looked up in the request's language. An unknown key stands for
   * itself.
   */
  static final class Refusal extends RuntimeException {
    Refusal(String key) {
      super(key);
    }

    @Override
    public String getMessage() {
      return TEXTS.get(LANGUAGE.get()).getOrDefault(super.getMessage(), super.getMessage());
    }
  }

  static final ThreadLocal<String> LANGUAGE = ThreadLocal.withInitial(() -> "en");
  static final Map<String, Map<String, String>> TEXTS =
      Map.of("en", Map.of("sold-out", "Sold out"), "de", Map.of("sold-out", "Ausverkauft"));
  static int turns;

  static final Map<String, Function<Desk, Object>> CALLS =
      Map.of(
          "a clone has this node's transient field",
              desk -> {
                desk.quote.region = "north";
                return String.valueOf(desk.copyOfQuote().region);
              },
          "an exception's message is in the caller's language",
              desk -> {
                LANGUAGE.set("de");
                try {
                  desk.sell(1);
                  return "sold";
                } catch (Refusal e) {
                  return e.getMessage();
                }
              },
          "an iterator notices its own thread's add",
              desk -> {
                synchronized (desk.tape) {
                  Iterator<Integer> walk = desk.tape.iterator();
                  synchronized (desk) {
                    desk.tape.add(0);
                  }
                  try {
                    return walk.next();
                  } catch (ConcurrentModificationException e) {
                    return "noticed";
                  }
                }
              });

  /**
   * Its section counts on a static, so it stays in place and keeps bringing the lock to its node.
   */
  static void hold(AtomicReference<Desk> open) throws InterruptedException {
    for (int turn = 0; ; turn++) {
      Desk desk = open.get();
      for (int twice = 0; twice < 2; twice++) {
        synchronized (desk) {
          turns++;
        }
      }
      if (turn == 10) {
        Kit.say("holding");
      }
      Thread.sleep(2);
    }
  }

  /** Each call must give on the hot shared desk what it gives on an unshared one. */
  static void compare(AtomicReference<Desk> open) throws InterruptedException {
    for (var call : new TreeMap<>(CALLS).entrySet()) {
      Desk desk =
          new Desk(); // A lock with only one caller soon stays with it, so each call has its own.
      open.set(desk);
      Thread.sleep(50);
      Object expected = call.getValue().apply(new Desk()), other = null;
      long before = Heap.connect().statistics().sectionsShipped();
      int differed = 0;
      for (int round = 0; round < 60; round++) {
        Object got = call.getValue().apply(desk);
        if (!expected.equals(got)) {
          differed++;
          other = got;
        }
        Thread.sleep(8);
      }
      long shipped = Heap.connect().statistics().sectionsShipped() - before;
      Kit.say(
          "  "
              + shipped
              + " of 60 shipped"
              + (differed == 0 ? "" : ", and " + differed + " gave " + other + " for " + expected));
      Kit.expect(call.getKey(), differed == 0);
    }
  }

  public static void main(String[] arguments) {
    Kit.main(
        () -> {
          AtomicReference<Desk> open =
              Kit.root(arguments[1], () -> new AtomicReference<>(new Desk()));
          if (arguments[0].equals("hold")) {
            hold(open);
          } else {
            compare(open);
          }
        });
  }
}
