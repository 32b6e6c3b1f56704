package io.oneheap.stripe.garbage;

import io.oneheap.protocol.Output;
import io.oneheap.store.ObjectStore;
import io.oneheap.store.memory.CellWalk;
import io.oneheap.stripe.log.Appender;
import io.oneheap.stripe.log.Records;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.function.BiConsumer;

/** One walk over the store, which logs the objects to doubt, or those to free. */
final class Sweep {
  private final Appender log;
  private final LongArrayList found = new LongArrayList();
  private final LongArrayList cleared = new LongArrayList();
  private final CellWalk walk;
  private final BiConsumer<Output, long[]> record;
  private boolean hasLogged;

  private Sweep(ObjectStore store, Appender log, boolean frees, boolean addsDoubts) {
    this.log = log;
    this.walk =
        frees
            ? store.verdict().findCondemned(found::add)
            : store.marking().compareDoubts(addsDoubts ? found::add : id -> {}, cleared::add);
    this.record = frees ? Records::free : (out, ids) -> Records.doubt(out, true, ids);
  }

  /** Clears the doubt of what is marked. With {@code addsDoubts}, it doubts all the rest. */
  static Sweep doubting(ObjectStore store, Appender log, boolean addsDoubts) {
    return new Sweep(store, log, false, addsDoubts);
  }

  static Sweep freeing(ObjectStore store, Appender log) {
    return new Sweep(store, log, true, false);
  }

  /** Returns whether the walk has ended. */
  boolean advance(int steps) {
    boolean done = walk.advance(steps);
    append(found, record);
    append(cleared, (out, ids) -> Records.doubt(out, false, ids));
    return done;
  }

  boolean hasLogged() {
    return hasLogged;
  }

  private void append(LongArrayList ids, BiConsumer<Output, long[]> kind) {
    if (!ids.isEmpty()) {
      log.append(out -> kind.accept(out, ids.toLongArray()));
      ids.clear();
      hasLogged = true;
    }
  }
}
