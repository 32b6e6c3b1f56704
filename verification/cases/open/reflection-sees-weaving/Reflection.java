package check;

import static check.Kit.expect;
import static check.Kit.root;
import static check.Kit.say;

import io.oneheap.HeapException;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.lang.reflect.Proxy;
import java.util.StringJoiner;

/** The program that {@code run} starts. */
public class Reflection {
  /** What the proxy stands for. */
  public interface Account {
    int balance();

    void withdraw(int amount);
  }

  static class Savings implements Account {
    private int balance = 100;

    public synchronized int balance() {
      return balance;
    }

    public synchronized void withdraw(int amount) {
      balance -= amount;
    }
  }

  static class Guest {
    Account account;
  }

  static class Row {
    String name = "Ann";
    int seat = 7;
  }

  static String csv(Object row) throws Exception {
    StringJoiner line = new StringJoiner(",");
    for (Field field : row.getClass().getDeclaredFields()) {
      if (!Modifier.isStatic(field.getModifiers())) {
        line.add(String.valueOf(field.get(row)));
      }
    }
    return line.toString();
  }

  static Account readOnly(Account target) {
    return (Account)
        Proxy.newProxyInstance(
            target.getClass().getClassLoader(),
            target.getClass().getInterfaces(),
            (proxy, method, arguments) -> {
              if (method.getName().equals("withdraw")) {
                throw new SecurityException("read-only");
              }
              return method.invoke(target, arguments);
            });
  }

  public static void main(String[] args) {
    Kit.main(
        () -> {
          say("line " + csv(new Row()));
          expect("an unshared row has its two columns", csv(new Row()).equals("Ann,7"));

          Savings savings = root("savings", Savings::new);
          Guest guest = root("guest", Guest::new);
          try {
            synchronized (guest) {
              guest.account = readOnly(savings);
            }
            say("stored a " + guest.account.getClass().getName());
            guest.account.withdraw(100);
          } catch (HeapException | SecurityException told) {
            say("refused: " + told.getMessage());
          }
          expect("a stored read-only proxy still guards its account", savings.balance() == 100);
        });
  }
}
