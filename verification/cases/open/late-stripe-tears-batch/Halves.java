package check;

import static check.Kit.await;
import static check.Kit.expect;
import static check.Kit.say;
import static check.Kit.start;

import java.util.concurrent.Future;

/** The program that {@code run} starts. */
public class Halves {
  static class Payee {
    int credit;
  }

  static class Payer {
    Payee payee;
    int debit, payments;

    synchronized void pay() {
      debit += 10;
      payments++;
      payee.credit += 10;
    }

    synchronized int debit() {
      return debit;
    }
  }

  static class Session {
    Payer payer;
    Payee payee;

    @Override
    public String toString() {
      synchronized (payer) {
        return "credit " + payee.credit;
      }
    }
  }

  static volatile int seen = -1;

  public static void main(String[] args) {
    Kit.main(
        () -> {
          String run = args[0];
          if (args[1].equals("second")) {
            Payer payer = Relay.placed(await(run + "-names"));
            payer.pay();
            Relay.signal(run + "-ready", "");
            await(run + "-go");
            payer.pay();
            Relay.signal(run + "-paid", "");
            Thread.sleep(60_000);
          }
          Relay.open(Integer.parseInt(args[2]));
          Payee payee = Relay.placed(Relay.place(run + "payee", true, Payee::new));
          String name = Relay.place(run + "payer", false, Payer::new);
          Payer payer = Relay.placed(name);
          Session session = Relay.placed(Relay.place(run + "session", false, Session::new));
          synchronized (session) {
            session.payer = payer;
            session.payee = payee;
          }
          synchronized (payer) {
            payer.payee = payee;
          }
          Relay.endOwn();
          Relay.signal(run + "-names", name);
          await(run + "-ready");
          Future<?> listener =
              start(
                  () -> {
                    while (seen < 0) {
                      Thread.sleep(5);
                    }
                    return payee.credit;
                  });
          for (int i = 0; i < 20; i++) { // Both objects are in regular use here.
            synchronized (session) {
              session.toString();
              payer.debit();
            }
            Thread.sleep(60);
          }
          Relay.hold(Integer.parseInt(args[3]));
          Relay.signal(run + "-go", "");
          await(run + "-paid");
          int debit, credit;
          if (run.equals("told")) {
            seen = debit = payer.debit();
            credit = (Integer) listener.get();
          } else {
            synchronized (session) {
              if (run.equals("rendered")) {
                say("log: " + session);
              }
              debit = payer.payments == 0 ? 0 : payer.debit;
              credit = payee.credit;
            }
          }
          say(run + ": a debit of " + debit + ", and then a credit of " + credit);
          expect("the batch is seen whole (" + run + ")", credit >= debit);
        });
  }
}
