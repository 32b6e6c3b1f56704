package io.oneheap.systemtests.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.Heap;
import io.oneheap.junit.Pending;
import io.oneheap.junit.TestNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** Load whose result shows whether a restored heap is one instant, with no batch in part. */
final class Bank {
  private static final int ACCOUNTS = 32;
  private static final int TELLERS = 4;

  /** Each lies on the stripe of its map entry, so they are spread over all. */
  static final class Account {
    long balance;
    long visits;
  }

  private Bank() {}

  /** Starts work that goes on until the cue "stop". */
  static List<Pending<Void>> open(TestNode node) {
    node.run(Bank::openAccounts);
    List<Pending<Void>> work = new ArrayList<>();
    for (int teller = 0; teller < TELLERS; teller++) {
      work.add(node.start(Bank::transfer));
    }
    Pending<Void> visitor = node.start(Bank::visitInOrder);
    work.add(visitor);
    Cue.awaitFrom(node, work.get(0), "transferring");
    Cue.awaitFrom(node, visitor, "visited all");
    return work;
  }

  /** Returns how often every account has been visited. */
  static long rounds(Heap heap) {
    return visits(heap)[ACCOUNTS - 1];
  }

  /** Checks a heap in which the work has stopped, and returns its {@link #rounds}. */
  static long audit(TestNode auditor) {
    long[] visits = auditor.call(Bank::visits);
    assertThat(LongStream.of(visits).map(count -> -count).toArray()).isSorted();
    assertThat(visits[ACCOUNTS - 1]).isGreaterThanOrEqualTo(visits[0] - 1);
    auditor.run(
        heap -> {
          move(accounts(heap).get(0), accounts(heap).get(1));
          assertThat(accounts(heap).size()).isEqualTo(ACCOUNTS);
          assertThat(accounts(heap).values().stream().mapToLong(one -> one.balance).sum()).isZero();
        });
    return visits[ACCOUNTS - 1];
  }

  static Map<Integer, Account> accounts(Heap heap) {
    return heap.root("accounts", ConcurrentHashMap::new);
  }

  private static void openAccounts(Heap heap) {
    IntStream.range(0, ACCOUNTS).forEach(i -> accounts(heap).put(i, new Account()));
  }

  private static void transfer(Heap heap) {
    Map<Integer, Account> accounts = accounts(heap);
    for (Random random = new Random(); !Cue.isGiven("stop"); Cue.give("transferring")) {
      int second = random.nextInt(1, ACCOUNTS);
      move(accounts.get(random.nextInt(second)), accounts.get(second));
    }
  }

  private static void move(Account from, Account to) {
    synchronized (from) {
      synchronized (to) {
        from.balance--;
        to.balance++;
      }
    }
  }

  /** At any instant, the first accounts have one visit more than the rest. */
  private static void visitInOrder(Heap heap) {
    for (Map<Integer, Account> accounts = accounts(heap);
        !Cue.isGiven("stop");
        Cue.give("visited all")) {
      for (int i = 0; i < ACCOUNTS; i++) {
        Account account = accounts.get(i);
        synchronized (account) {
          account.visits++;
        }
      }
    }
  }

  private static long[] visits(Heap heap) {
    long[] visits = new long[ACCOUNTS];
    for (int i = 0; i < ACCOUNTS; i++) {
      Account account = accounts(heap).get(i);
      synchronized (account) {
        visits[i] = account.visits;
      }
    }
    return visits;
  }
}
