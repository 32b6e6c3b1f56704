package io.oneheap.node.object;

/** How a thread tries a lock. Each kind waits only for messages. */
public enum TryKind {
  /** A reader fails behind a writer that waits for other readers. */
  IN_TURN,

  /** A reader fails only for a writer that is inside, as in the JDK's {@code tryLock}. */
  PASSING,

  /** The same, for a reader that only asks whether it could enter. It makes no other try fail. */
  LOOKING
}
