package check;

import io.oneheap.Heap;

/**
 * Two nodes serve one customer for a while. Later one of them erases the address, and the other
 * serves once more.
 */
public class Customer {
  private String mail;
  private long visits;

  Customer(String mail) {
    this.mail = mail;
  }

  synchronized boolean visit() {
    visits++;
    return mail != null;
  }

  synchronized void erase() {
    mail = null;
  }

  public static void main(String[] args) {
    Kit.main(
        () -> {
          String round = args[0];
          Customer customer =
              Heap.connect().root(round, () -> new Customer(round + "@example.com"));
          Kit.say("ready");
          Kit.await(round + "-start");
          for (long end = Kit.after(8); System.nanoTime() < end; Thread.sleep(2)) {
            customer.visit();
          }
          Kit.say("speculated " + Heap.connect().statistics().sectionsSpeculated());
          Kit.await(round + "-" + args[1]);
          if (args[1].equals("erase")) {
            customer.erase();
          } else {
            Kit.expect("the address is gone for the program", !customer.visit());
          }
          Kit.say("done");
          Kit.await(round + "-end");
          System.exit(0); // It leaves in order, so the next purge waits for no grace.
        });
  }
}
