package io.oneheap.bench.workload;

/** What a counter may hold: every acknowledged increment, and any of those in doubt. */
record Expected(long acknowledged, long inDoubt) {
  static final Expected ZERO = new Expected(0, 0);

  /** The most that the counter may hold. */
  long most() {
    return acknowledged + inDoubt;
  }

  Expected plus(Expected other) {
    return new Expected(acknowledged + other.acknowledged, inDoubt + other.inDoubt);
  }
}
