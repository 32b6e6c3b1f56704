package check;

import io.oneheap.UnshareableException;

/** The first release lacks the lines that are marked as new. */
public class Fares {
  interface Tariff {
    void applyTo(Fare fare);
  }

  static class Standard implements Tariff {
    @Override
    public void applyTo(Fare fare) {
      fare.percent = 19; // New
    }
  }

  static class Fare {
    static final Tariff TARIFF = new Standard();
    int id;
    int percent; // New

    Fare() {
      TARIFF.applyTo(this);
    }
  }

  public static void main(String[] args) {
    Kit.main(
        () -> {
          Fare fare = Kit.root(args[0], Fare::new);
          check(Kit.outcome(60, () -> fare.percent)); // New
        });
  }

  static void check(Object read) {
    Kit.say("The read gives " + read);
    Kit.expect(
        "the added field reads 19, or throws",
        read.equals(19) || read instanceof UnshareableException);
  }
}
