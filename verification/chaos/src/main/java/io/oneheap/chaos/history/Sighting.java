package io.oneheap.chaos.history;

/**
 * One read. Every write stores its call's id, so a value names the call that wrote it.
 *
 * @param target the ledger or map key that was read
 * @param writer the id that was found, or {@link Call#NOBODY}
 */
public record Sighting(int target, long writer) {
  @Override
  public String toString() {
    return target + "=" + writer;
  }
}
