package io.oneheap.protocol;

import java.util.ArrayList;
import java.util.List;

/**
 * Where a call comes from, as far as the stripe of its lock cannot tell.
 *
 * @param floor the caller's. The body reads nothing older.
 * @param locks those that the caller holds, if the heap has several stripes. The call takes effect
 *     only while it still has them.
 * @param unsaved the objects whose unsaved writes on the caller's node the caller would wait for.
 *     The call is declined if its body reads one.
 */
public record Origin(long floor, List<Holding> locks, CallersReads reads, List<Long> unsaved) {
  public static final Origin NONE = new Origin(0, List.of());
  public static final int MAX_UNSAVED = 1024;

  public Origin(long floor, List<Holding> locks) {
    this(floor, locks, CallersReads.NONE, List.of());
  }

  /** A lock, and its holder's incarnation on that lock's stripe. */
  public record Holding(long lock, long incarnation) {}

  public Output write(Output out) {
    out.writeVar(floor).writeVar(locks.size());
    locks.forEach(held -> out.writeVar(held.lock).writeFixed(held.incarnation));
    out.writeVar(unsaved.size());
    unsaved.forEach(out::writeVar);
    return reads.write(out);
  }

  public static Origin read(Input in) {
    long floor = in.readVar();
    List<Holding> locks = new ArrayList<>(0);
    for (int left = in.readCount(Shipment.MAX_IDS); left > 0; left--) {
      locks.add(new Holding(Ids.read(in), in.readFixed()));
    }
    List<Long> unsaved = new ArrayList<>(0);
    for (int left = in.readCount(MAX_UNSAVED); left > 0; left--) {
      unsaved.add(Ids.read(in));
    }
    return new Origin(floor, locks, CallersReads.read(in), unsaved);
  }
}
