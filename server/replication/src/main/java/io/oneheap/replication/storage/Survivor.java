package io.oneheap.replication.storage;

import io.oneheap.protocol.net.StripeId;

/**
 * What a restart from one survivor keeps. Whatever the other two servers saved after {@code end} is
 * lost, and the survivor cannot tell how much that is.
 *
 * @param oldHeap the id that the heap had
 * @param view the view of the last record kept
 * @param saved the position up to which the survivor knows that its log was saved
 * @param end where its log ends; records after {@code saved} are kept, acknowledged or not
 * @param savedOnce how far its files show that the log was saved, even if damage ends it sooner
 * @param wasCatchingUp whether the server had started empty or damaged, and not caught up since
 */
public record Survivor(
    long oldHeap,
    long newHeap,
    long view,
    long saved,
    long end,
    long savedOnce,
    boolean wasCatchingUp) {
  /** Says what is kept and what may be lost, for an operator. */
  public String report() {
    String renamed =
        StripeId.isAdded(oldHeap)
            ? "This added stripe has a new id too"
            : "Heap %016x is now heap %016x"
                .formatted(StripeId.heap(oldHeap), StripeId.heap(newHeap));
    return ("%s. It keeps this server's log up to position %d, of view %d;"
            + " the last %d bytes may hold changes that were never acknowledged.%s Any change that"
            + " the other two servers saved without this one is lost. Start them with empty"
            + " directories, and restart every node.")
        .formatted(renamed, end, view, end - saved, damage());
  }

  private String damage() {
    if (savedOnce > end) {
      return " This server's log was damaged there: at least %d more bytes had been saved, and are lost."
          .formatted(savedOnce - end);
    }
    return wasCatchingUp
        ? " This server started empty or found its log damaged, and never caught up, so it may lack much that it had saved."
        : "";
  }
}
