package io.oneheap.protocol;

import java.util.AbstractSequentialList;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.Iterator;
import java.util.List;
import java.util.ListIterator;
import java.util.Map;
import java.util.NoSuchElementException;

/**
 * Keeps lists of locks, innermost first, so that those with the same outer locks share them. A
 * batch may have a list for each slot that it writes, and thousands of locks in each.
 */
public final class LockLists {
  /** A lock, and the list of those outside it. The number is its place in the table. */
  private static final class Chain extends AbstractSequentialList<Long> {
    static final Chain EMPTY = new Chain();

    final int number;
    final long lock;
    final Chain outer;
    final int size;

    private Chain() {
      number = 0;
      lock = 0;
      outer = this;
      size = 0;
    }

    Chain(int number, long lock, Chain outer) {
      this.number = number;
      this.lock = lock;
      this.outer = outer;
      this.size = outer.size + 1;
    }

    @Override
    public int size() {
      return size;
    }

    @Override
    public Iterator<Long> iterator() {
      return new Iterator<>() {
        private Chain rest = Chain.this;

        @Override
        public boolean hasNext() {
          return rest.size > 0;
        }

        @Override
        public Long next() {
          if (!hasNext()) {
            throw new NoSuchElementException();
          }
          long next = rest.lock;
          rest = rest.outer;
          return next;
        }
      };
    }

    @Override
    public ListIterator<Long> listIterator(int index) {
      return List.copyOf(this).listIterator(index);
    }
  }

  private record Step(int outer, long lock) {}

  private final List<Chain> table = new ArrayList<>(List.of(Chain.EMPTY));
  private final Map<Step, Chain> steps = new HashMap<>();

  /** Saves a walk for each list that came from another table, and for the last of any others. */
  private final IdentityHashMap<Chain, Chain> adopted = new IdentityHashMap<>(1);

  private List<Long> lastGiven = List.of();
  private Chain lastShared = Chain.EMPTY;

  /** Returns an equal list. The given one must not change afterwards. */
  public List<Long> share(List<Long> locks) {
    return chainOf(locks);
  }

  /** Returns the number under which {@link #read} gives an equal list. */
  int numberOf(List<Long> locks) {
    return chainOf(locks).number;
  }

  private Chain chainOf(List<Long> locks) {
    if (locks instanceof Chain chain) {
      return adopted.computeIfAbsent(chain, this::add);
    } else if (!lastGiven.equals(locks)) {
      lastShared = add(locks);
    }
    lastGiven = locks;
    return lastShared;
  }

  private Chain add(List<Long> locks) {
    Chain chain = Chain.EMPTY;
    for (ListIterator<Long> inwards = locks.listIterator(locks.size()); inwards.hasPrevious(); ) {
      Step step = new Step(chain.number, inwards.previous());
      Chain known = steps.get(step);
      if (known == null) {
        known = new Chain(table.size(), step.lock, chain);
        table.add(known);
        steps.put(step, known);
      }
      chain = known;
    }
    return chain;
  }

  void write(Output out) {
    out.writeVar(table.size() - 1);
    for (Chain chain : table.subList(1, table.size())) {
      out.writeVar(chain.lock).writeVar(chain.outer.number);
    }
  }

  /** Returns the lists, by their numbers. */
  static List<? extends List<Long>> read(Input in) {
    List<Chain> table = new ArrayList<>(List.of(Chain.EMPTY));
    for (int left = in.readCount(Integer.MAX_VALUE); left > 0; left--) {
      table.add(new Chain(table.size(), in.readVar(), table.get(in.readInt(table.size() - 1))));
    }
    return table;
  }
}
