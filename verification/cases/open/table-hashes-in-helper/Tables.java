package check;

import static check.Kit.expect;
import static check.Kit.root;
import static check.Kit.say;

import io.oneheap.HeapException;
import java.util.AbstractSet;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;
import org.agrona.collections.Object2IntHashMap;

/** The program that {@code run} starts. */
public class Tables {
  static final class Slots {
    static int first(Object key, int length) {
      return Math.floorMod(key.hashCode(), length);
    }
  }

  /** An open-addressed set, which leaves the hashing to another class. */
  static final class OpenSet extends AbstractSet<Object> {
    private final Object[] cells = new Object[1021];
    private int size;

    private int find(Object key) {
      int at = Slots.first(key, cells.length);
      while (cells[at] != null && !cells[at].equals(key)) {
        at = (at + 1) % cells.length;
      }
      return at;
    }

    @Override
    public boolean add(Object key) {
      int at = find(key);
      if (cells[at] != null) {
        return false;
      }
      cells[at] = key;
      size++;
      return true;
    }

    @Override
    public boolean contains(Object key) {
      return cells[find(key)] != null;
    }

    @Override
    public int size() {
      return size;
    }

    @Override
    public Iterator<Object> iterator() {
      return Arrays.stream(cells).filter(Objects::nonNull).iterator();
    }
  }

  static <T> void fill(
      String name,
      String kind,
      Supplier<T> make,
      BiConsumer<T, Object> add,
      ToIntFunction<T> size,
      List<?> keys) {
    try {
      T table = root(name + " of " + kind, make);
      synchronized (table) {
        for (Object key : keys) {
          add.accept(table, key);
        }
      }
      synchronized (table) {
        say(name + " has " + size.applyAsInt(table) + " keys.");
        expect("no key is in " + name + " twice", size.applyAsInt(table) == keys.size());
      }
    } catch (HeapException e) {
      say("threw " + e);
    }
  }

  /** Arguments: the kind of key, and how many identity hashes this JVM's earlier work has used. */
  public static void main(String[] args) {
    Kit.main(
        () -> {
          for (int i = Integer.parseInt(args[1]); i > 0; i--) {
            new Object().hashCode();
          }
          List<?> keys =
              Arrays.stream(Thread.State.values())
                  .map(state -> args[0].equals("names") ? state.name() : state)
                  .toList();
          fill("OpenSet", args[0], OpenSet::new, (set, key) -> set.add(key), Set::size, keys);
          fill(
              "Agrona's Object2IntHashMap",
              args[0],
              () -> new Object2IntHashMap<Object>(1024, 0.5f, -1),
              (map, key) -> map.put(key, 1),
              Map::size,
              keys);
        });
  }
}
