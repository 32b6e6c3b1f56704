package io.oneheap.runtime.sharing;

import io.oneheap.runtime.jvm.DecimalMarks;
import io.oneheap.runtime.jvm.HashHeaders;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicIntegerArray;

/**
 * Has a {@code BigDecimal} carry the number that {@link ValueInstances} gives it, so that it needs
 * no weak entries. The number's low bits are in its identity hash. The rest are the same for a long
 * <i>series</i> of numbers, and its {@linkplain DecimalMarks mark} says which. Thread-safe.
 */
final class DecimalNumbers {
  private static final int LOW_BITS = 30;
  private static final int LOW_MASK = (1 << LOW_BITS) - 1;

  /** Each start of a node begins a series, and they are never forgotten. */
  private static final int MAX_SERIES = 1 << 16;

  private static final Map<Long, Integer> MARKS = new ConcurrentHashMap<>();

  /** By mark. An entry is set before its mark is in {@link #MARKS}. */
  private static volatile long[] series = new long[16];

  /** The marks that were used last, by the low bits of their series. It spares most a look-up. */
  private static final int[] RECENT = new int[1 << 10];

  /** By mark, the highest hash of a copy that was not {@linkplain CountedCopies counted}. */
  private static final AtomicIntegerArray UNCOUNTED = new AtomicIntegerArray(MAX_SERIES);

  private DecimalNumbers() {}

  static boolean isCarriedBy(Object value) {
    return DecimalMarks.of(value) != 0;
  }

  /** Takes a decimal that {@link #isCarriedBy carries} one. */
  static long of(Object decimal) {
    int mark = DecimalMarks.of(decimal);
    return (series[mark] << LOW_BITS) | (System.identityHashCode(decimal) & LOW_MASK);
  }

  /** Returns false for any other value, and for a decimal that has been hashed or is locked. */
  static boolean offer(Object value, long number) {
    int mark = DecimalMarks.fit(value) ? markOf(number >>> LOW_BITS) : 0;
    if (mark == 0 || !HashHeaders.offer(value, ((int) number & LOW_MASK) | (1 << LOW_BITS))) {
      return false;
    }
    DecimalMarks.give(value, mark);
    return true;
  }

  /** Takes any value. Numbers rise, so later decimals are known to have no such copy. */
  static void noteUncounted(Object copy) {
    int mark = DecimalMarks.of(copy);
    if (mark != 0 && UNCOUNTED.get(mark) < System.identityHashCode(copy)) {
      UNCOUNTED.accumulateAndGet(mark, System.identityHashCode(copy), Math::max);
    }
  }

  static boolean mayHaveUncountedCopy(Object value) {
    return System.identityHashCode(value) <= UNCOUNTED.get(DecimalMarks.of(value));
  }

  private static int markOf(long highBits) {
    int place = (int) highBits & (RECENT.length - 1);
    int recent = RECENT[place];
    long[] known = series;
    if (recent != 0 && recent < known.length && known[recent] == highBits) {
      return recent;
    }
    Integer listed = MARKS.get(highBits);
    int mark = listed != null ? listed : add(highBits);
    RECENT[place] = mark;
    return mark;
  }

  private static synchronized int add(long highBits) {
    int next = MARKS.size() + 1;
    if (next < MAX_SERIES && !MARKS.containsKey(highBits)) {
      long[] all = next < series.length ? series : Arrays.copyOf(series, 2 * next);
      all[next] = highBits;
      series = all;
      MARKS.put(highBits, next);
    }
    return MARKS.getOrDefault(highBits, 0);
  }
}
