package promises.load;

import io.oneheap.Delegated;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.locks.ReentrantLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;

/**
 * A shared ledger. Each write appends its call's id, and sets the count in several objects. So the
 * final heap gives the order of the writes, and every read names the write that it saw.
 */
final class Cell {
  static final int RING = 160, PAGE = 48;

  /** A sheet's lock guards {@code version}, and the cell's lock {@code count}. */
  static final class Part {
    long count, version;

    /** Is 0 in every saved state. */
    long mark;
  }

  record Page(long[] ids, Page earlier) {}

  record Look(long count, long last, boolean coherent) {
    /** Gives key:count:coherent. */
    String describe(String key) {
      return key + ":" + count + ":" + coherent;
    }
  }

  /** The program's own exception. */
  static final class Boom extends RuntimeException {
    final long count;

    Boom(long count) {
      this.count = count;
    }
  }

  final String key;
  long count, last, twin;
  volatile long published;

  /** A write elsewhere that the last writer had made before. */
  String causeKey;

  long causeCount;

  final Part near = new Part();

  /** Lies on another stripe, for some cells. */
  final Part far;

  Part newest = new Part();
  final long[] ring = new long[RING];
  final List<Long> tail = new ArrayList<>();
  Page pages;
  final ReentrantLock lock;
  final ReentrantReadWriteLock readWrite;

  Cell(String key, Part far) {
    this.key = key;
    this.far = far;
    lock = key.startsWith("explicit") || key.startsWith("busy") ? new ReentrantLock() : null;
    readWrite = key.startsWith("rw") ? new ReentrantReadWriteLock() : null;
  }

  long append(long id) {
    long n = ++count;
    last = id;
    near.count = n;
    far.count = n;
    ring[(int) (n % RING)] = n;
    if (n % 4 == 0) {
      newest = new Part();
    }
    newest.count = n;
    if (tail.size() == PAGE) {
      long[] ids = new long[PAGE];
      for (int i = 0; i < PAGE; i++) {
        ids[i] = tail.get(i);
      }
      pages = new Page(ids, pages);
      tail.clear();
    }
    tail.add(id);
    return twin = n;
  }

  Look look() {
    long n = count;
    boolean coherent =
        twin == n
            && near.count == n
            && far.count == n
            && newest.count == n
            && ring[(int) (n % RING)] == n
            && (n == 0 || tail.size() == (n - 1) % PAGE + 1 && tail.get(tail.size() - 1) == last);
    return new Look(n, last, coherent);
  }

  synchronized long plainAppend(long id, boolean boom) {
    long n = append(id);
    if (boom) {
      throw new Boom(n);
    }
    return n;
  }

  synchronized Look plainLook() {
    return look();
  }

  @Delegated
  synchronized long delegatedAppend(long id, boolean boom) {
    long n = append(id);
    if (boom) {
      throw new Boom(n);
    }
    return n;
  }

  @Delegated
  synchronized Look delegatedLook() {
    return look();
  }

  String describe() {
    return look().describe(key);
  }

  @Override
  public synchronized String toString() {
    return describe();
  }

  static List<Long> ledger(Cell cell) {
    Deque<Long> ids = new ArrayDeque<>(cell.tail);
    for (Page page = cell.pages; page != null; page = page.earlier) {
      long[] some = page.ids;
      for (int i = PAGE - 1; i >= 0; i--) {
        ids.addFirst(some[i]);
      }
    }
    return new ArrayList<>(ids);
  }
}
