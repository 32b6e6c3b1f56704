package io.oneheap.stripe.garbage;

import io.oneheap.protocol.Ids;
import io.oneheap.protocol.Input;
import io.oneheap.protocol.Output;
import io.oneheap.store.ObjectStore;
import io.oneheap.store.garbage.Verdict;
import io.oneheap.store.memory.CellWalk;
import io.oneheap.stripe.log.Appender;
import io.oneheap.stripe.log.Records;
import io.oneheap.stripe.pipeline.Pipeline;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;

/** One walk over the store, which logs the objects to doubt, or those to free. */
final class Sweep {
  private final Appender log;
  private final LongArrayList found = new LongArrayList();
  private final LongArrayList cleared = new LongArrayList();
  private final CellWalk walk;
  private final BiConsumer<Output, long[]> record;
  private boolean hasLogged;
  private boolean isDone;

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

  /** Any node may wait on a lock at any time. Its batch must find a condemned bucket empty. */
  static void freeDeadWaiters(Input changes, Verdict verdict, Appender log, Pipeline pipeline) {
    LongList changed = new LongArrayList();
    ObjectStore.addChanged(changes, changed);
    for (long id : changed.longStream().filter(Ids::isWaits).toArray()) {
      pipeline.drain();
      if (verdict.isAgainst(id)) {
        log.append(out -> Records.free(out, new long[] {id}));
      }
    }
  }

  /** Needs a drain. Returns whether the walk has ended. */
  boolean advance(int steps) {
    walk(steps, Runnable::run);
    return isDone;
  }

  /** Walks on at the back, and leaves the logging to {@code front}. Returns false if it is done. */
  boolean walk(int steps, Executor front) {
    if (isDone) {
      return false;
    }
    isDone = walk.advance(steps);
    append(found, record, front);
    append(cleared, (out, ids) -> Records.doubt(out, false, ids), front);
    return true;
  }

  boolean hasLogged() {
    return hasLogged;
  }

  private void append(LongArrayList ids, BiConsumer<Output, long[]> kind, Executor front) {
    if (!ids.isEmpty()) {
      long[] taken = ids.toLongArray();
      front.execute(() -> log.appendForBack(out -> kind.accept(out, taken)));
      ids.clear();
      hasLogged = true;
    }
  }
}
