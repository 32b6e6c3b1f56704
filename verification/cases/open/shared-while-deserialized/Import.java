package check;

import static check.Kit.expect;
import static check.Kit.file;
import static check.Kit.root;
import static check.Kit.say;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.ObjectInputStream;
import java.io.ObjectOutputStream;
import java.io.Serializable;
import java.nio.file.Files;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** The program that {@code run} starts. */
public class Import {
  static Map<String, Object> registry;

  /** Keeps one instance for each id, in the usual way. */
  static class Card implements Serializable {
    String id = "card";
    Customer owner;

    private Object readResolve() {
      return registry.computeIfAbsent(id, absent -> this);
    }

    @Override
    public String toString() {
      return owner.name + " has " + owner.balance;
    }
  }

  static class Customer implements Serializable {
    String name = "ann";
    long balance = 100;
    Card card = new Card();

    Customer() {
      card.owner = this;
    }
  }

  static class Entity implements Serializable {
    String id = "account";

    private void readObject(ObjectInputStream in) throws IOException, ClassNotFoundException {
      in.defaultReadObject();
      registry.put(id, this);
    }
  }

  static class Account extends Entity {
    String name = "ann";
    long balance = 100;

    @Override
    public String toString() {
      return name + " has " + balance;
    }
  }

  static void load(String id, Object original) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (ObjectOutputStream out = new ObjectOutputStream(bytes)) {
      out.writeObject(original);
    }
    try {
      new ObjectInputStream(new ByteArrayInputStream(bytes.toByteArray())).readObject();
    } catch (Exception e) {
      Throwable cause = e;
      while (cause != null && !cause.getClass().getName().startsWith("io.oneheap.")) {
        cause = cause.getCause();
      }
      say(cause == null ? "BROKEN: " + e : "refused: " + cause.getMessage());
      Files.createFile(file(id + ".refused"));
    }
  }

  static void check(String id, String how) {
    if (Files.exists(file(id + ".refused"))) {
      return;
    }
    String read = String.valueOf(registry.get(id));
    say(id + ": " + read);
    expect(
        "an object that is shared from " + how + " keeps its fields", read.equals("ann has 100"));
  }

  public static void main(String[] args) {
    Kit.main(
        () -> {
          registry = root("registry", ConcurrentHashMap::new);
          if (!args[0].equals("read")) {
            load("card", new Customer());
            load("account", new Account());
          }
          if (!args[0].equals("write")) {
            check("card", "its child's readResolve");
            check("account", "its superclass's readObject");
          }
        });
  }
}
