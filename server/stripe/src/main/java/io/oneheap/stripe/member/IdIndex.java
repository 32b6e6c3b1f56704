package io.oneheap.stripe.member;

import io.oneheap.store.index.IdTable;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.Objects;

/**
 * For each id, a set of positive numbers: the holders of a lock. Nearly every id has one number,
 * which takes an entry in a primitive table and no object.
 */
public final class IdIndex {
  public static final int NONE = 0;
  public static final int SEVERAL = -1;

  private static final int[] EMPTY = {};
  private static final int LISTED_PAIRS = 64;

  private final IdTable table = new IdTable(1, NONE);
  private final Long2ObjectOpenHashMap<IntSet> several = new Long2ObjectOpenHashMap<>();
  private final long[] listedIds = new long[LISTED_PAIRS];
  private final int[] listedNumbers = new int[LISTED_PAIRS];
  private int listed;

  /** Keeps the compiler from dropping the loads that {@link #warm} exists for. */
  @SuppressWarnings("unused")
  private long warmed;

  /** See {@link IdTable#warm}. */
  public long warm(long id) {
    return table.warm(id);
  }

  /** Returns the id's only number, or else {@link #NONE} or {@link #SEVERAL}. */
  public int sole(long id) {
    if (listed > 0) {
      enterListed();
    }
    return (int) table.get(id);
  }

  public int[] numbers(long id) {
    int sole = sole(id);
    return sole == NONE ? EMPTY : sole == SEVERAL ? several(id).toIntArray() : new int[] {sole};
  }

  /** Returns whether the pair is new. */
  public boolean add(long id, int number) {
    if (listed > 0) {
      enterListed();
    }
    return insert(id, number);
  }

  /**
   * Adds a pair that the caller knows to be new, as one of very many. It is only listed, and enters
   * the table with the rest of the list, so that their cache misses overlap.
   */
  public void addInBulk(long id, int number) {
    if (listed == LISTED_PAIRS) {
      enterListed();
    }
    listedIds[listed] = id;
    listedNumbers[listed++] = number;
  }

  private void enterListed() {
    for (int i = 0; i < listed; i++) {
      warmed += table.warm(listedIds[i]);
    }
    for (int i = 0; i < listed; i++) {
      insert(listedIds[i], listedNumbers[i]);
    }
    listed = 0;
  }

  private boolean insert(long id, int number) {
    long place = table.findOrAdd(id);
    int sole = (int) table.numberAt(place, 0);
    if (sole == SEVERAL) {
      return several(id).add(number);
    } else if (sole == NONE) {
      table.setNumberAt(place, 0, number);
    } else if (sole != number) {
      table.setNumberAt(place, 0, SEVERAL);
      several.put(id, IntOpenHashSet.of(sole, number));
    }
    return sole != number;
  }

  /** Returns whether the pair was there. */
  public boolean remove(long id, int number) {
    int sole = sole(id);
    if (sole == number) {
      table.remove(id);
    } else if (sole != SEVERAL || !several(id).remove(number)) {
      return false;
    } else if (several(id).size() == 1) {
      table.put(id, several.remove(id).iterator().nextInt());
    }
    return true;
  }

  private IntSet several(long id) {
    return Objects.requireNonNull(several.get(id));
  }
}
