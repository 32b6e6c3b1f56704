package io.oneheap.systemtests.atomicity;

import io.oneheap.Heap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;

/** Accounts whose total never changes, though they are opened, closed and paid from. */
final class Bank {
  static final int ACCOUNTS = 200;
  static final long TOTAL = 100L * ACCOUNTS;

  static final class Account {
    long balance = 100;

    synchronized long balance() {
      return balance;
    }
  }

  final Map<Long, Account> accounts = new ConcurrentHashMap<>();
  final long[] numbers = new long[ACCOUNTS];
  long moves;
  boolean closed;

  Bank() {
    for (int i = 0; i < ACCOUNTS; i++) {
      numbers[i] = i;
      accounts.put((long) i, new Account());
    }
  }

  /** Pays from one account to another and gives the payer a new number, all in one batch. */
  void move(Heap heap) {
    ThreadLocalRandom random = ThreadLocalRandom.current();
    heap.atomically(
        List.of(this),
        () -> {
          int from = random.nextInt(ACCOUNTS);
          accounts.get(numbers[random.nextInt(ACCOUNTS)]).balance += 7;
          Account payer = accounts.remove(numbers[from]);
          payer.balance -= 7;
          numbers[from] += ACCOUNTS;
          accounts.put(numbers[from], payer);
          moves++;
        });
  }

  long total() {
    return accounts.values().stream().mapToLong(Account::balance).sum();
  }
}
