package check;

import static check.Kit.await;
import static check.Kit.expect;
import static check.Kit.root;
import static check.Kit.say;

import io.oneheap.Delegated;
import io.oneheap.HeapException;
import io.oneheap.OutcomeUnknownException;

/** The program that {@code run} starts. */
public class Debit {
  static class Till {
    int takings;

    synchronized void add(int amount) {
      takings += amount;
    }

    @Delegated
    synchronized void addDelegated(int amount) {
      takings += amount;
    }
  }

  int balance = 100;

  public static void main(String[] args) {
    Kit.main(
        () -> {
          Till till = root(args[0] + "-till", Till::new);
          Debit account = root(args[0] + "-account", Debit::new);
          if (args[1].equals("hold")) {
            synchronized (till) {
              say("holding");
              await(args[0]);
            }
            Thread.sleep(60_000);
          }
          boolean isDropped = false;
          try {
            synchronized (account) {
              account.balance -= 10;
              say("paying");
              if (args[0].equals("delegated")) {
                till.addDelegated(10);
              } else {
                till.add(10);
              }
            }
          } catch (HeapException e) {
            say("threw " + e);
            isDropped = !(e instanceof OutcomeUnknownException);
          }
          synchronized (account) {
            say("the balance is " + account.balance);
            expect(
                "a debit that is reported as dropped is not saved (" + args[0] + ")",
                !isDropped || account.balance == 100);
          }
        });
  }
}
