package check;

import static check.Kit.expect;
import static check.Kit.root;
import static check.Kit.say;

import io.oneheap.UnshareableException;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;

/** The program that {@code run} starts. */
public class Keys {
  static final int COUNT = 20;

  abstract static class Key {
    final int id;

    Key(int id) {
      this.id = id;
    }

    @Override
    public boolean equals(Object other) {
      return other instanceof Key key && key.getClass() == getClass() && key.id == id;
    }

    @Override
    public int hashCode() {
      return id;
    }
  }

  static class Plain extends Key {
    Plain(int id) {
      super(id);
    }
  }

  static class Hashing {
    static int of(Object self, int id) {
      return 31 * self.getClass().hashCode() + id;
    }
  }

  /** Hashes its class, through a helper. */
  static class ThroughHelper extends Key {
    ThroughHelper(int id) {
      super(id);
    }

    @Override
    public boolean equals(Object other) {
      return super.equals(other);
    }

    @Override
    public int hashCode() {
      return Hashing.of(this, id);
    }
  }

  /** Hashes its class, once. */
  static class ThroughConstant extends Key {
    static final int BASE = ThroughConstant.class.hashCode();

    ThroughConstant(int id) {
      super(id);
    }

    @Override
    public boolean equals(Object other) {
      return super.equals(other);
    }

    @Override
    public int hashCode() {
      return BASE + id;
    }
  }

  static class Span {
    final TimeUnit unit = TimeUnit.DAYS;

    int hash() {
      return unit.hashCode();
    }
  }

  /** Hashes one of the JDK's enums, through a part. */
  static class ThroughPart extends Key {
    final Span span = new Span();

    ThroughPart(int id) {
      super(id);
    }

    @Override
    public boolean equals(Object other) {
      return super.equals(other);
    }

    @Override
    public int hashCode() {
      return span.hash() + id;
    }
  }

  /** Hashes an array by its identity. In one JVM the stored key still finds its entry. */
  static class WithArray extends Key {
    final byte[] digest = {1};

    WithArray(int id) {
      super(id);
    }

    @Override
    public boolean equals(Object other) {
      return super.equals(other);
    }

    @Override
    public int hashCode() {
      return Objects.hash(id, digest);
    }
  }

  /** Hashes a field that other nodes read as null. */
  static class WithTransient extends Key {
    final transient String text;

    WithTransient(int id) {
      super(id);
      text = "key " + id;
    }

    @Override
    public boolean equals(Object other) {
      return super.equals(other);
    }

    @Override
    public int hashCode() {
      return Objects.hashCode(text);
    }
  }

  /** Hashes a constant's place, which the next version changes by adding a constant. */
  static class WithOrdinal extends Key {
    final Level level = Level.HIGH;

    WithOrdinal(int id) {
      super(id);
    }

    @Override
    public boolean equals(Object other) {
      return super.equals(other);
    }

    @Override
    public int hashCode() {
      return 31 * id + level.ordinal();
    }
  }

  public static void main(String[] args) {
    Kit.main(
        () -> {
          Map<String, IntFunction<Key>> kinds =
              switch (args[1]) {
                case "stable" -> Map.of("Plain", Plain::new);
                case "ordinal" -> Map.of("WithOrdinal", WithOrdinal::new);
                default ->
                    Map.of(
                        "ThroughHelper",
                        ThroughHelper::new,
                        "ThroughConstant",
                        ThroughConstant::new,
                        "ThroughPart",
                        ThroughPart::new,
                        "WithArray",
                        WithArray::new,
                        "WithTransient",
                        WithTransient::new);
              };
          // Identity hashes follow a fixed sequence in each thread, so two JVMs can agree by luck.
          if (args[0].equals("read")) {
            for (int i = 0; i < 1000; i++) {
              new Object().hashCode();
            }
          }
          new TreeMap<>(kinds)
              .forEach(
                  (name, make) -> {
                    Map<Key, Integer> map = root(name, ConcurrentHashMap::new);
                    try {
                      if (args[0].equals("write")) {
                        for (int id = 0; id < COUNT; id++) {
                          map.put(make.apply(id), id);
                        }
                      } else {
                        long found = map.keySet().stream().filter(map::containsKey).count();
                        say(
                            name
                                + ": "
                                + map.size()
                                + " entries, of which "
                                + found
                                + " are found by their own keys");
                        expect(
                            "the map finds every " + name + " that it lists", found == map.size());
                      }
                    } catch (UnshareableException e) {
                      say(name + " was refused: " + e.getMessage());
                    }
                  });
        });
  }
}
