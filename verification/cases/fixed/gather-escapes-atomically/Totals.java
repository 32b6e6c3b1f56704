package check;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Gatherer;

/** Money moves between two accounts while a stream with a gatherer is reading them. */
public class Totals {
  static class Account {
    int balance = 50;
  }

  static class Bank {
    final List<Account> accounts = new ArrayList<>(List.of(new Account(), new Account()));

    synchronized void move() {
      accounts.get(0).balance--;
      accounts.get(1).balance++;
    }
  }

  static void moveElsewhere(Bank bank) {
    var move = CompletableFuture.runAsync(bank::move);
    while (move.toString().contains("Not completed")) {
      // A join would start a new moment.
    }
  }

  public static void main(String[] args) {
    Kit.main(
        () -> {
          Bank bank = Kit.root("bank " + args[0], Bank::new);
          Gatherer<Integer, ?, Integer> passing =
              Gatherer.of((state, each, next) -> next.push(each));
          var passed =
              bank.accounts.stream()
                  .map(account -> account.balance)
                  .peek(each -> moveElsewhere(bank))
                  .gather(passing);
          List<Integer> seen =
              args[0].equals("collect")
                  ? passed.collect(ArrayList::new, List::add, List::addAll)
                  : passed.toList();
          Kit.expect("a stream reads one moment: " + seen, seen.equals(List.of(50, 50)));
        });
  }
}
