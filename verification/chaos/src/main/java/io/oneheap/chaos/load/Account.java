package io.oneheap.chaos.load;

import io.oneheap.Delegated;
import io.oneheap.chaos.history.Call;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A ledger with a balance, guarded by its monitor. It names its last writer in five ways, which one
 * batch changes together, so a torn batch shows as a disagreement.
 */
final class Account {
  static final int VIEWS = 5;

  /** No call has this id. */
  private static final long GARBLED = -1;

  private static final int TRAIL_LENGTH = 160;

  long balance;
  Page page = new Page(null, Call.NOBODY);

  /** Bulk that nobody reads, apart from the account so that its readers do not fetch it. */
  final String[] memo = {""};

  private long writer = Call.NOBODY;
  private Receipt receipt = new Receipt(Call.NOBODY);
  private final Map<Long, String> notes = new HashMap<>(Map.of(Call.NOBODY, ""));

  /**
   * Each write changes one place and the first, so that their exclusive or is the last writer. It
   * is large enough to be refreshed by patches, and a step that one lacks garbles it.
   */
  private final long[] trail = new long[TRAIL_LENGTH];

  /** A new object for each write. */
  private static final class Receipt {
    final long writer;

    Receipt(long writer) {
      this.writer = writer;
    }
  }

  /** Thrown after a deposit, which stands. */
  static final class Complaint extends Exception {
    private static final long serialVersionUID = 1;

    final long previousWriter;

    Complaint(long previousWriter) {
      this.previousWriter = previousWriter;
    }
  }

  /** Pays in, and returns or throws the previous writer. */
  @Delegated
  synchronized long deposit(long id, boolean complain) throws Complaint {
    long previous = lastWriter((int) (id % VIEWS));
    pay(id, Call.payment(id, true));
    if (complain) {
      throw new Complaint(previous);
    }
    return previous;
  }

  /** Is paid, by {@code payer} if that has not paid yet, and returns the previous writer. */
  synchronized long receive(long id, long amount, @Nullable Account payer) {
    long previous = lastWriter((int) (id % 2));
    pay(id, amount);
    if (payer != null) {
      synchronized (payer) {
        payer.pay(id, -amount);
      }
    }
    return previous;
  }

  void pay(long id, long amount) {
    notes.remove(writer);
    notes.put(id, "paid " + amount);
    balance += amount;
    page = page.append(id);
    trail[1 + (int) (id % (TRAIL_LENGTH - 1))] ^= id;
    trail[0] ^= writer;
    writer = id;
    receipt = new Receipt(id);
  }

  long lastWriter(int view) {
    return switch (view) {
      case 0 -> writer;
      case 1 -> receipt.writer;
      case 2 -> Arrays.stream(trail.clone()).reduce(Call.NOBODY, (one, other) -> one ^ other);
      case 3 -> page.last();
      default -> {
        Object[] keys = notes.keySet().toArray();
        yield keys.length == 1 ? (Long) keys[0] : GARBLED;
      }
    };
  }
}
