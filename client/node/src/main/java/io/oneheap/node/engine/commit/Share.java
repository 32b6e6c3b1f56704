package io.oneheap.node.engine.commit;

import io.oneheap.node.object.Handle;
import io.oneheap.protocol.Ids;
import io.oneheap.protocol.Output;
import io.oneheap.protocol.Premises;
import io.oneheap.protocol.ReadSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What one stripe is sent of a batch. It has no changes if only a lock brings the stripe in. */
final class Share {
  /** Room for a few numbers. */
  private static final int USUAL_BYTES = 48;

  final int stripe;
  List<Handle> edited = List.of();
  List<Handle> created = List.of();
  Output changes = new Output(USUAL_BYTES);
  Premises premises = Premises.NONE;

  /** Set for a speculation. */
  @Nullable ReadSet reads;

  /** Whether this is a speculation's share on the stripe of its lock. */
  boolean decides;

  int bytes;

  // For a part: the locks held on this stripe, and the other nodes that must be live there.
  List<Long> locks = List.of();
  List<Long> callers = List.of();

  Share(int stripe) {
    this.stripe = stripe;
  }

  /** A bucket is only written under its own lock, so the stripe need not hear which were held. */
  public boolean editsOnlyBuckets() {
    return edited.stream().allMatch(handle -> Ids.isBucket(handle.id()));
  }
}
