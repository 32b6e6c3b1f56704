package io.oneheap.chaos.load;

import static java.util.stream.Collectors.toMap;

import io.oneheap.Heap;
import io.oneheap.chaos.history.Call;
import io.oneheap.chaos.history.Kind;
import io.oneheap.chaos.load.Recorder.Attempt;
import io.oneheap.cluster.Await;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.CancellationException;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** The calls that one thread makes on the bank. */
final class Teller {
  private static final int READS_PER_WATCH = 6;
  private static final int LONGEST_MEMO_BYTES = 400_000;

  private final Heap heap;
  private final Bank bank;
  private final Recorder recorder;
  private final Random random;
  private final int seat;
  private final int homeGroup;
  private final int ownQuietAccount;

  Teller(Heap heap, Recorder recorder, Random random, int seat) {
    this.heap = heap;
    this.bank = Bank.of(heap);
    this.recorder = recorder;
    this.random = random;
    this.seat = seat;
    this.homeGroup = Bank.FIRST_HOME_GROUP + seat;
    this.ownQuietAccount = Bank.QUIET_GROUP * Bank.GROUP_SIZE + seat;
  }

  /** Any call, on hot, home or cold accounts. */
  void mix() {
    int key = random.nextInt(Bank.MAP_KEYS);
    switch (random.nextInt(15)) {
      case 0, 1 -> deposit(accountIn(anyGroup()), unused -> {});
      case 2 ->
          deposit(accountIn(anyGroup()), paid -> Tasks.requireDraftSeen(paid, paid.lastWriter(0)));
      case 3, 4, 5 -> transfer(anyGroup());
      case 6 -> read(accountIn(anyGroup()));
      case 7 -> watchAnyGroup();
      case 8 -> compute(Bank.ACCOUNTS + key);
      case 9 -> get(Bank.ACCOUNTS + key);
      case 10 -> swap(Kind.PUT, key);
      case 11 -> transferAtomically(anyGroup());
      case 12 -> snapshot(anyGroup());
      case 13 -> scan();
      default -> swap(random.nextBoolean() ? Kind.PUT : Kind.REMOVE, key);
    }
  }

  /** Uses locks that mostly stay on this node, so that batches follow each other closely. */
  void workAtHome() {
    if (random.nextBoolean()) {
      transfer(homeGroup);
    } else {
      deposit(accountIn(homeGroup), unused -> {});
    }
  }

  /**
   * Holds a lock for long enough that faults strike between its reads and its release. Its large
   * batches also fill the log, so that servers take snapshots.
   */
  void dawdle() {
    deposit(
        accountIn(Bank.QUIET_GROUP),
        account -> {
          account.memo[0] = "x".repeat(random.nextInt(LONGEST_MEMO_BYTES));
          Await.sleep(Duration.ofMillis(random.nextInt(60)));
        });
    Await.sleep(Duration.ofMillis(random.nextInt(120)));
  }

  /** Calls a delegated method of a hot account, or of one that few plain sections disturb. */
  void delegate() {
    int number = random.nextInt(4) == 0 ? accountIn(Bank.HOT_GROUP) : Bank.ACCOUNTS - 1;
    boolean complain = random.nextInt(8) == 0;
    recorder.call(
        Kind.WRITE,
        List.of(number),
        call -> delegateDeposit(call, number, bank.accounts[number], complain));
    recorder.call(Kind.WATCH, List.of(), call -> glance(call, number));
  }

  static void delegateDeposit(Attempt call, int ledger, Account account, boolean complain) {
    call.delegating();
    try {
      call.saw(ledger, account.deposit(call.id, complain));
    } catch (Account.Complaint e) {
      call.saw(ledger, e.previousWriter);
    }
    call.acknowledged();
  }

  /**
   * A nested transfer whose inner section uses nothing unshared, so it goes to the hot account's
   * holder with the payer's unpublished change. Half of them change the payer there instead.
   */
  void payHotAccount() {
    int payer = Bank.MERCHANT - 1 - random.nextInt(4 * Bank.GROUP_SIZE);
    Account from = bank.accounts[payer];
    Account to = bank.accounts[Bank.MERCHANT];
    boolean paysFirst = random.nextBoolean();
    recorder.call(
        Kind.WRITE,
        List.of(Bank.MERCHANT, payer),
        call -> {
          synchronized (from) {
            inspect(call, payer);
            call.delegating();
            if (paysFirst) {
              from.pay(call.id, Call.payment(call.id, false));
            }
            long amount = Call.payment(call.id, true);
            call.saw(Bank.MERCHANT, to.receive(call.id, amount, paysFirst ? null : from));
            call.acknowledged();
          }
        });
    recorder.call(Kind.WATCH, List.of(), call -> glance(call, payer));
  }

  /** Reuses one cached grant, which is how a cut-off node would come to read stale data. */
  void readOwnAccount() {
    read(ownQuietAccount);
  }

  /** Reuses one cached copy, for the same reason. */
  void watchOwnAccount() {
    recorder.call(Kind.WATCH, List.of(), call -> glance(call, ownQuietAccount));
  }

  void watchAnyGroup() {
    int group = anyGroup();
    recorder.call(
        Kind.WATCH,
        List.of(),
        call -> {
          for (int i = 0; i < READS_PER_WATCH; i++) {
            glance(call, accountIn(group));
          }
        });
  }

  /** Half of these calls hold a lock that guards none of what they read, as a web request does. */
  void readOneMoment() {
    int group = anyGroup();
    int view = random.nextInt(Account.VIEWS);
    recorder.call(
        Kind.MOMENT,
        List.of(),
        call -> {
          long[] writers;
          if (random.nextBoolean()) {
            writers = bank.lastWriters(group, view);
          } else {
            synchronized (bank.annex.unrelatedLocks[seat]) {
              writers = bank.lastWriters(group, view);
            }
          }
          for (int i = 0; i < writers.length; i++) {
            call.saw(group * Bank.GROUP_SIZE + i % Bank.GROUP_SIZE, writers[i]);
          }
        });
  }

  private void deposit(int number, Consumer<Account> extra) {
    recorder.call(
        Kind.WRITE,
        List.of(number),
        call -> {
          Account account = bank.accounts[number];
          synchronized (account) {
            call.locked();
            call.fenced(heap.fencingToken(account));
            inspect(call, number);
            account.pay(call.id, Call.payment(call.id, true));
            extra.accept(account);
            call.publishing();
          }
          call.acknowledged();
        });
  }

  private void transfer(int group) {
    List<Integer> pair = pairIn(group);
    recorder.call(
        Kind.WRITE,
        pair,
        call -> {
          synchronized (bank.accounts[pair.get(0)]) {
            synchronized (bank.accounts[pair.get(1)]) {
              move(call, pair.get(0), pair.get(1));
            }
            call.acknowledged(); // The inner release publishes both changes.
          }
        });
  }

  /** Takes its locks in the body, in this load's order, which need not be OneHeap's. */
  private void transferAtomically(int group) {
    List<Integer> pair = pairIn(group);
    boolean abandon = random.nextInt(3) == 0;
    recorder.call(
        Kind.WRITE,
        pair,
        call -> {
          heap.atomically(
              List.of(bank.accounts[pair.get(0)]),
              () -> {
                synchronized (bank.accounts[pair.get(1)]) {
                  move(call, pair.get(0), pair.get(1));
                }
                if (abandon) {
                  throw new CancellationException();
                }
              });
          call.acknowledged();
        });
  }

  private void move(Attempt call, int payee, int payer) {
    call.locked();
    call.fenced(heap.fencingToken(bank.accounts[payee]));
    inspect(call, payee);
    inspect(call, payer);
    bank.accounts[payee].pay(call.id, Call.payment(call.id, true));
    bank.accounts[payer].pay(call.id, Call.payment(call.id, false));
    call.publishing();
  }

  private void snapshot(int group) {
    int view = random.nextInt(Account.VIEWS);
    recorder.call(
        Kind.SNAPSHOT,
        List.of(),
        call -> {
          int first = group * Bank.GROUP_SIZE;
          long[] writers =
              heap.snapshot(
                  () ->
                      IntStream.range(0, Bank.GROUP_SIZE)
                          .mapToLong(
                              i -> bank.accounts[first + i].lastWriter((view + i) % Account.VIEWS))
                          .toArray());
          for (int i = 0; i < writers.length; i++) {
            call.saw(first + i, writers[i]);
          }
        });
  }

  private void read(int number) {
    recorder.call(
        Kind.READ,
        List.of(),
        call -> {
          synchronized (bank.accounts[number]) {
            if (random.nextInt(4) == 0) {
              Tasks.await(() -> inspect(call, number));
            } else {
              inspect(call, number);
            }
          }
        });
  }

  private void compute(int ledger) {
    recorder.call(
        Kind.WRITE,
        List.of(ledger),
        call -> {
          bank.pages.compute(
              ledger,
              (key, old) -> {
                call.locked();
                Page page = old == null ? new Page(null, Call.NOBODY) : old.copy();
                call.saw(ledger, page.last());
                call.publishing();
                return page.append(call.id);
              });
          call.acknowledged();
        });
  }

  private void get(int ledger) {
    recorder.call(
        Kind.READ,
        List.of(),
        call -> {
          Page page = bank.pages.get(ledger);
          call.saw(ledger, page == null ? Call.NOBODY : page.last());
        });
  }

  /** Streams the whole map, which is one call. A key that it misses counts as seen empty. */
  private void scan() {
    recorder.call(
        Kind.MOMENT,
        List.of(),
        call -> {
          Map<Integer, Page> found =
              bank.pages.entrySet().stream().collect(toMap(Map.Entry::getKey, Map.Entry::getValue));
          for (int ledger = Bank.ACCOUNTS; ledger < Bank.ACCOUNTS + Bank.MAP_KEYS; ledger++) {
            Page page = found.get(ledger);
            call.saw(ledger, page == null ? Call.NOBODY : page.last());
          }
        });
  }

  private void swap(Kind kind, int key) {
    recorder.call(
        kind,
        List.of(key),
        call -> {
          call.publishing();
          Long old = kind == Kind.PUT ? bank.entries.put(key, call.id) : bank.entries.remove(key);
          call.saw(key, Objects.requireNonNullElse(old, Call.NOBODY));
          if (kind == Kind.PUT || old != null) { // Removing an absent key changes nothing.
            call.acknowledged();
          }
        });
  }

  private void inspect(Attempt call, int number) {
    for (int view = 0; view < Account.VIEWS; view++) {
      call.saw(number, bank.accounts[number].lastWriter(view));
    }
  }

  private void glance(Attempt call, int number) {
    call.saw(number, bank.accounts[number].lastWriter(random.nextInt(Account.VIEWS)));
  }

  private int anyGroup() {
    return switch (random.nextInt(4)) {
      case 0 -> Bank.HOT_GROUP;
      case 1 -> Bank.FIRST_HOME_GROUP + random.nextInt(LoadMain.SEATS);
      default -> random.nextInt(Bank.QUIET_GROUP + 1, Bank.GROUPS);
    };
  }

  /** Two accounts, the lower first, which is the order of locking. */
  private List<Integer> pairIn(int group) {
    int offset = random.nextInt(Bank.GROUP_SIZE - 1);
    int low = group * Bank.GROUP_SIZE + offset;
    return List.of(low, low + random.nextInt(1, Bank.GROUP_SIZE - offset));
  }

  private int accountIn(int group) {
    return group * Bank.GROUP_SIZE + random.nextInt(Bank.GROUP_SIZE);
  }
}
