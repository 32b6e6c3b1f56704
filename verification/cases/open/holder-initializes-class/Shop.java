package check;

import io.oneheap.Delegated;
import io.oneheap.Heap;

/**
 * Two tills keep a shop's lock hot. A third node then uses a class whose initializer takes that
 * lock.
 */
public final class Shop {
  static String name;
  static int opened;

  int limit = 1_000_000_000;
  long sold;
  Offer offer;

  static Shop get() {
    return Kit.root(name, Shop::new);
  }

  synchronized int limit() {
    return limit;
  }

  synchronized void sell() {
    sold++;
  }

  synchronized void sellTo(boolean member) {
    sold += member ? Tier.MEMBER.ordinal() : 1;
  }

  @Delegated
  synchronized void sellMarked() {
    sold += Tier.MEMBER.ordinal();
  }

  synchronized void sellOffer() {
    sold += offer.items;
  }

  /** The class that the section is in. The tills never use it. */
  static final class Restock {
    static final Shop SHOP = get();
    static final int LIMIT = SHOP.limit();

    static void run() {
      synchronized (SHOP) {
        SHOP.limit = LIMIT;
      }
    }
  }

  /** An enum that only a rare path uses. */
  enum Tier {
    GUEST,
    MEMBER;

    final int limit = get().limit();
  }

  /** The class of a shared object that the tills have not read yet. */
  static final class Offer {
    static final int MOST = get().limit();
    int items = 2;
  }

  /**
   * Every node uses this one. A node that starts takes the lock a few times as it sets the class
   * up.
   */
  static final class Till {
    static final Shop SHOP = get();

    static {
      for (int shelf = 0; shelf < Integer.getInteger("shelves", 0); shelf++) {
        open();
      }
    }

    static void open() {
      synchronized (SHOP) {
        opened++;
      }
      pause(10);
    }

    static void sell() {
      synchronized (SHOP) {
        SHOP.sold++;
      }
    }
  }

  static void pause(int millis) {
    try {
      Thread.sleep(millis);
    } catch (InterruptedException e) {
      throw new IllegalStateException(e);
    }
  }

  static void use(String what) {
    Shop shop = get();
    if (what.equals("enum") || what.equals("delegated")) {
      Tier.MEMBER.name();
    }
    for (int call = 0; call < 20; call++) {
      pause(10);
      switch (what) {
        case "own" -> Restock.run();
        case "enum" -> shop.sellTo(true);
        case "delegated" -> shop.sellMarked();
        case "object" -> shop.sellOffer();
        default -> Till.sell();
      }
    }
  }

  public static void main(String[] arguments) {
    name = arguments[1];
    Kit.main(
        () -> {
          if (arguments[0].equals("offer")) {
            Offer offer = new Offer();
            synchronized (get()) {
              get().offer = offer;
            }
            return;
          } else if (arguments[0].equals("till")) {
            for (int sale = 0; ; sale++) {
              if (name.endsWith("starting")) {
                Till.sell();
              } else {
                get().sell();
              }
              if (sale % 50 == 49) {
                Kit.say("saved");
              }
              pause(2);
            }
          }
          Object outcome =
              Kit.outcome(
                  8,
                  () -> {
                    use(arguments[0]);
                    return "ended";
                  });
          Kit.say(
              "outcome " + outcome + ", shipped " + Heap.connect().statistics().sectionsShipped());
          Kit.expect(arguments[0] + ": its 20 sections end", outcome.equals("ended"));
          Kit.say("judged");
          Thread.sleep(Long.MAX_VALUE);
        });
  }
}
