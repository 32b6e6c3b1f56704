package io.oneheap.store.garbage;

import io.oneheap.protocol.Ids;
import io.oneheap.protocol.Invariants;
import io.oneheap.store.memory.Cell;
import io.oneheap.store.memory.CellWalk;
import io.oneheap.store.memory.Cells;
import io.oneheap.store.snapshot.Fate;
import io.oneheap.store.snapshot.ObjectSnapshot;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/**
 * Which objects are garbage, as saved. They are <i>doubted</i> a few at a time, which nobody can
 * notice. One step then <i>condemns</i> all that are doubted: from there on they are gone for
 * readers and batches, however long it takes to free them.
 */
public final class Verdict {
  private final Cells cells;
  private final ObjectSnapshot snapshot;
  private final Consumer<Cell> remove;
  private long doubted;
  private boolean passed;
  private boolean expected;
  private long passes;
  private long bytesAfterFreeing = Long.MAX_VALUE;

  public Verdict(Cells cells, ObjectSnapshot snapshot, Consumer<Cell> remove) {
    this.cells = cells;
    this.snapshot = snapshot;
    this.remove = remove;
  }

  /** Sets or clears the doubt on those of these objects that exist. */
  public void doubt(long[] ids, boolean doubt) {
    Invariants.check(!passed, "one verdict is carried out before the next is prepared");
    cells.withHeadersWarm(
        ids,
        id -> {
          Cell cell = cells.find(id);
          if (cell != null && cell.isDoubted() != doubt) {
            snapshot.preserve(cell);
            cell.setEpoch(snapshot.epoch());
            setDoubt(cell, doubt);
          }
        });
  }

  public boolean isDoubted(long id) {
    Cell cell = cells.find(id);
    return cell != null && cell.isDoubted();
  }

  public boolean hasDoubts() {
    return doubted > 0;
  }

  /**
   * Says whether a verdict is on its way through the log. No copy of a doubted object is given out
   * meanwhile, so none is followed when the verdict arrives. This changes no batch's result.
   */
  public void expect(boolean onItsWay) {
    expected = onItsWay;
  }

  /** Condemns every doubted object. */
  public void pass() {
    passed = doubted > 0;
    expected = false;
    passes++;
  }

  /** Returns how many verdicts this process has passed. */
  public long passes() {
    return passes;
  }

  /** Returns the store's size when it last freed garbage, or the greatest number if unknown. */
  public long bytesAfterFreeing() {
    return bytesAfterFreeing;
  }

  /** Returns whether condemned objects remain to be freed. */
  public boolean isPassed() {
    return passed;
  }

  /** Returns whether an object is condemned and not yet freed. */
  public boolean condemns(long id) {
    Cell cell = passed ? cells.find(id) : null;
    return cell != null && cell.isDoubted();
  }

  /** Returns whether an object is doubted, and the verdict on it is expected but not saved. */
  public boolean awaitsVerdict(long id) {
    return !passed && isAgainst(id);
  }

  /** Returns a walk that finds the condemned objects. */
  public CellWalk findCondemned(LongConsumer found) {
    return new CellWalk(
        cells,
        cell -> {
          if (cell.isDoubted()) {
            found.accept(cell.id());
          }
          return cell.isDoubted();
        });
  }

  /** Frees those of these objects that are condemned, and returns them. */
  public LongList free(long[] ids) {
    LongList freed = new LongArrayList(ids.length);
    cells.withHeadersWarm(
        ids,
        id -> {
          Cell cell = cells.find(id);
          if (passed && cell != null && cell.isDoubted()) {
            remove.accept(cell);
            freed.add(id);
            passed = --doubted > 0;
            bytesAfterFreeing = cells.usedBytes();
          }
        });
    return freed;
  }

  /** Returns whether a reader must not see an object. This differs between servers. */
  public boolean hides(Cell cell) {
    return hides(cell, expected);
  }

  /** A hidden bucket reads as empty, with no error, so it is hidden only once that is saved. */
  public boolean hides(Cell cell, boolean isExpected) {
    return (passed || (isExpected && !Ids.isBucket(cell.id()))) && cell.isDoubted();
  }

  /** Returns whether a verdict is expected, or being carried out. */
  public boolean isUnderWay() {
    return expected || passed;
  }

  /** Returns whether the verdict that is under way is against an object. */
  public boolean isAgainst(long id) {
    Cell cell = isUnderWay() ? cells.find(id) : null;
    return cell != null && cell.isDoubted();
  }

  public void setDoubt(Cell cell, boolean doubt) {
    if (cell.isDoubted() != doubt) {
      cell.setGarbage(cell.mark(), doubt);
      doubted += doubt ? 1 : -1;
      passed &= doubted > 0; // A part that was prepared in time may save the last one.
    }
  }

  /** Hears that a cell goes for another reason than a verdict. */
  public void forget(Cell cell) {
    doubted -= cell.isDoubted() ? 1 : 0;
    passed &= doubted > 0;
  }

  public void restore(Cell cell, Fate fate) {
    setDoubt(cell, fate != Fate.LIVE);
    passed |= fate == Fate.CONDEMNED;
  }

  public void clear() {
    doubted = 0;
    passed = false;
    expected = false;
  }
}
