package io.oneheap.protocol;

/** Why a stripe refused a batch. The order is part of the wire and disk formats: only append. */
public enum Refusal {
  /** The store has reached its capacity, and the batch would grow it. */
  STORE_FULL,
  /** An object would pass {@link Limits#OBJECT_BYTES}. */
  OBJECT_TOO_LARGE,
  /** The batch depends on one that was refused. */
  DEPENDS_ON_REFUSED,
  /** The batch stores or changes an object that was collected, or never was in this heap. */
  COLLECTED,
  /** The batch would overwrite another node's change, which its writer never saw. */
  CONFLICT,
  /** It met a part that is undecided, or another stripe gave up on it. Try again. */
  ABORTED;

  private static final Refusal[] ALL = values();

  public static Refusal read(Input in) {
    return in.readChoice(ALL);
  }
}
