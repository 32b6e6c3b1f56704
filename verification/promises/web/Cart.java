package promises.web;

import java.io.Serializable;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * One session's attributes, seen through its getter and setter. Each change counts in all three.
 */
record Cart(Function<String, Object> get, BiConsumer<String, Object> set) {
  record Line(long id) {}

  /** Is shared, and changed in place. */
  static final class Lines {
    final List<Line> all = new ArrayList<>();
  }

  /** Is stored as a copy, and changed in place. */
  static final class Receipt implements Serializable {
    long count;
  }

  void create() {
    set.accept("lines", new Lines());
    set.accept("receipt", new Receipt());
    set.accept("count", 0L);
  }

  private List<Line> lines() {
    return ((Lines) get.apply("lines")).all;
  }

  /** Gives count:entered:left. */
  String add(long id) {
    long entered = System.nanoTime() / 1000;
    lines().add(new Line(id));
    ((Receipt) get.apply("receipt")).count++;
    set.accept("count", (Long) get.apply("count") + 1);
    return lines().size() + ":" + entered + ":" + System.nanoTime() / 1000;
  }

  private boolean isCoherent() {
    long count = lines().size();
    return ((Receipt) get.apply("receipt")).count == count && get.apply("count").equals(count);
  }

  /** Gives the count, the last id, and whether the attributes agree. */
  String look() {
    List<Line> lines = lines();
    return lines.size() + " " + lines.get(lines.size() - 1).id + " " + isCoherent();
  }

  /** Gives the end of an audit's line. */
  String ledger() {
    return isCoherent()
        + " 0 "
        + lines().stream().map(line -> "" + line.id).collect(Collectors.joining(" "));
  }
}
