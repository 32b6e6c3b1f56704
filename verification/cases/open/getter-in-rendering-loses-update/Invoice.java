package check;

import static check.Kit.await;
import static check.Kit.expect;
import static check.Kit.say;

import io.oneheap.HeapException;

/** The program that {@code run} starts. */
public class Invoice {
  static class Counter {
    int last;
  }

  static class Office {
    Counter counter;
    static int calls; // Local state keeps these sections from being shipped.

    synchronized int next() {
      calls++;
      return ++counter.last;
    }

    synchronized int last() {
      calls++;
      return counter.last;
    }
  }

  Office office;
  String customer = "Ada";
  int number;

  /** The number is drawn when it is first needed. */
  synchronized int number() {
    return number != 0 ? number : (number = office.next());
  }

  @Override
  public String toString() {
    return customer + " " + number();
  }

  public static void main(String[] args) {
    Kit.main(
        () -> {
          String run = args[0];
          if (args[1].equals("second")) {
            Office office = Relay.placed(await(run + "-names"));
            Relay.signal(run + "-ready", "" + office.next());
            await(run + "-go");
            Relay.signal(run + "-drawn", "" + office.next());
            Thread.sleep(60_000);
          }
          Relay.open(Integer.parseInt(args[2]));
          Counter counter = Relay.placed(Relay.place(run + "counter", true, Counter::new));
          String name = Relay.place(run + "office", false, Office::new);
          Office office = Relay.placed(name);
          Invoice invoice = Relay.placed(Relay.place(run + "invoice", false, Invoice::new));
          synchronized (office) {
            office.counter = counter;
          }
          Invoice earlier = Relay.placed(Relay.place(run + "earlier", false, Invoice::new));
          synchronized (invoice) {
            invoice.office = office;
          }
          synchronized (earlier) {
            earlier.office = office;
          }
          say("an earlier invoice: " + earlier);
          Relay.endOwn();
          Relay.signal(run + "-names", name);
          await(run + "-ready");
          Thread.sleep(1000);
          for (int i = 0; i < 10; i++) {
            office.last();
            Thread.sleep(60);
          }
          say("the counter is at " + office.last());
          long start = System.nanoTime();
          Relay.hold(Integer.parseInt(args[3]));
          Relay.signal(run + "-go", "");
          int theirs = Integer.parseInt(await(run + "-drawn"));
          long millis = (System.nanoTime() - start) / 1_000_000;
          try {
            String text = invoice.toString();
            say(
                "the other node drew "
                    + theirs
                    + " after "
                    + millis
                    + " ms, this one printed \""
                    + text
                    + "\", and the counter is at "
                    + office.last());
            expect("two numbers that are drawn under one lock differ", invoice.number() != theirs);
          } catch (HeapException e) {
            say("ok: toString threw " + e);
          }
        });
  }
}
