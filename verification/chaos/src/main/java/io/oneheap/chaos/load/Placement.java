package io.oneheap.chaos.load;

import static java.util.stream.Collectors.toMap;
import static java.util.stream.Collectors.toSet;

import io.oneheap.chaos.history.Layout;
import java.util.stream.IntStream;

/**
 * Says which stripe has each account. The tills come after all other ledgers: on each stripe, one
 * for each seat.
 */
public record Placement(int stripes) {
  private static final String PROPERTY = "chaos.stripes";
  private static final int FIRST_TILL = Annex.VOLATILE + 1;

  /** The placement that this node was started with. */
  static Placement given() {
    return new Placement(Integer.getInteger(PROPERTY, 1));
  }

  /** The JVM option that gives a node this placement. */
  public String nodeOption() {
    return "-D" + PROPERTY + "=" + stripes;
  }

  public Layout layout() {
    return new Layout(
        accounts().boxed().collect(toMap(ledger -> ledger, this::stripeOf)),
        tills().boxed().collect(toSet()));
  }

  int ledgers() {
    return till(stripes, 0);
  }

  int till(int stripe, int seat) {
    return FIRST_TILL + stripe * LoadMain.SEATS + seat;
  }

  IntStream tills() {
    return IntStream.range(FIRST_TILL, ledgers());
  }

  /** The ledgers that are accounts. */
  IntStream accounts() {
    IntStream ofAnnex = IntStream.range(Annex.EXPLICIT, Annex.ATOMIC);
    return IntStream.concat(IntStream.concat(IntStream.range(0, Bank.ACCOUNTS), ofAnnex), tills());
  }

  /** Every other group lies in pairs, so that some transfers stay on one stripe. */
  int stripeOf(int account) {
    if (account >= FIRST_TILL) {
      return (account - FIRST_TILL) / LoadMain.SEATS;
    }
    int group = account / Bank.GROUP_SIZE;
    int place = account % Bank.GROUP_SIZE;
    return (group + (group % 2 == 0 ? place : place / 2)) % stripes;
  }
}
