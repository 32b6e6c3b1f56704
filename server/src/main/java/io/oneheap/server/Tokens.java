package io.oneheap.server;

import io.oneheap.protocol.Invariants;
import java.util.function.LongConsumer;

/**
 * Numbers grants. A token's high bits are a saved <i>era</i> and its low bits count within it. Each
 * view opens an era above all before it, which is the view's own number unless a long view has used
 * up one era and opened the next. So tokens rise for as long as the heap lives.
 */
final class Tokens {
  static final int COUNT_BITS = 32;

  private final LongConsumer logEra;
  private long era;
  private long count;

  /** The era is the view's first record, so it is saved before any node is welcomed. */
  Tokens(LongConsumer logEra, long view, long savedEra) {
    this.logEra = logEra;
    open(Math.max(view, savedEra + 1));
  }

  void eraSaved(long saved) {
    era = saved;
    count = 0;
  }

  long next() {
    if (++count == 1L << (COUNT_BITS - 1)) {
      open(era + 1);
    }
    Invariants.check(era > 0 && count >> COUNT_BITS == 0, "a token lies within a saved era");
    return era << COUNT_BITS | count;
  }

  private void open(long next) {
    Invariants.check(next <= Grant.MAX_TOKEN >> COUNT_BITS, "an era fits in a token");
    logEra.accept(next);
  }
}
