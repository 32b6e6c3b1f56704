package io.oneheap.chaos.load;

import io.oneheap.Heap;
import io.oneheap.chaos.history.Call;
import io.oneheap.chaos.history.FinalHeap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.Stream;

/**
 * All that the load shares. Accounts are the first ledgers, in groups within which money moves: one
 * hot group, a home group for each seat, a quiet group with an account for each seat, and the cold
 * rest. The next ledgers are values of a concurrent map. The accounts lie in the {@link Branch}es.
 */
final class Bank {
  static final String ROOT = "bank";
  static final int GROUP_SIZE = LoadMain.SEATS;
  static final int HOT_GROUP = 0;
  static final int FIRST_HOME_GROUP = 1;
  static final int QUIET_GROUP = FIRST_HOME_GROUP + LoadMain.SEATS;
  static final int GROUPS = 256;
  static final int ACCOUNTS = GROUPS * GROUP_SIZE;

  /** Is paid from the accounts just before it, in sections that can be shipped. */
  static final int MERCHANT = ACCOUNTS - 2;

  static final int MAP_KEYS = 32;
  private static final int DESKS = 16;

  final Account[] accounts = new Account[ACCOUNTS];

  /** By ledger number. A value is replaced, never changed. */
  final Map<Integer, Page> pages = new ConcurrentHashMap<>();

  /** By key, the id of the call that put it. */
  final Map<Integer, Long> entries = new ConcurrentHashMap<>();

  final List<Desk> desks = Stream.generate(Desk::new).limit(DESKS).toList();

  final Annex annex;

  private Bank(IntFunction<Account> byLedger) {
    Arrays.setAll(accounts, byLedger);
    annex = new Annex(byLedger);
  }

  static Bank of(Heap heap) {
    IntFunction<Account> byLedger = accountsIn(heap);
    return heap.root(ROOT, () -> new Bank(byLedger));
  }

  private static IntFunction<Account> accountsIn(Heap heap) {
    Placement placement = Placement.given();
    List<Branch> branches = Branch.all(heap, placement);
    return ledger -> branches.get(placement.stripeOf(ledger)).accounts[ledger];
  }

  /** Goes twice round a group's accounts, in a different view each time, and takes no lock. */
  long[] lastWriters(int group, int firstView) {
    long[] writers = new long[2 * GROUP_SIZE];
    for (int i = 0; i < writers.length; i++) {
      Account account = accounts[group * GROUP_SIZE + i % GROUP_SIZE];
      writers[i] = account.lastWriter((firstView + i) % Account.VIEWS);
    }
    return writers;
  }

  /** Reads everything, under the locks. */
  FinalHeap audit(Heap heap) {
    List<List<Long>> ledgers = new ArrayList<>();
    Map<Integer, Long> balances = new TreeMap<>();
    Consumer<Account> add =
        account -> {
          synchronized (account) {
            balances.put(ledgers.size(), account.balance);
            ledgers.add(account.page.ledger());
          }
        };
    Arrays.stream(accounts).forEach(add);
    Map<Integer, Long> remaining = new TreeMap<>();
    for (int key = 0; key < MAP_KEYS; key++) {
      Page page = pages.get(ACCOUNTS + key);
      ledgers.add(page == null ? List.of() : page.ledger());
      remaining.put(key, Objects.requireNonNullElse(entries.get(key), Call.NOBODY));
    }
    remaining.put(Annex.SWAP_KEY, annex.lastSwapper.get());
    annex.audit(ledgers);
    Placement.given().tills().mapToObj(accountsIn(heap)).forEach(add);
    List<Long> queue = annex.queue.stream().map(parcel -> parcel.id).toList();
    return new FinalHeap(
        ledgers, balances, remaining, queue, annex.counter.count, Desk.audit(heap, desks));
  }
}
