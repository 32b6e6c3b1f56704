package io.oneheap.stripe.commit;

import io.oneheap.protocol.Input;
import io.oneheap.protocol.Output;
import io.oneheap.protocol.message.Progress;
import it.unimi.dsi.fastutil.ints.Int2ObjectAVLTreeMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;

/** What a stripe has saved of the others: which have had a node, and how far each has got. */
public final class SeenStripes {
  final Int2ObjectMap<Progress> progress = new Int2ObjectAVLTreeMap<>();
  long inUse;

  /** Returns a bit for each other stripe that is known to have had a node. */
  public long inUse() {
    return inUse;
  }

  /** Returns the furthest that another stripe is known to have got. */
  public Progress progressOf(int stripe) {
    return progress.getOrDefault(stripe, Progress.NONE);
  }

  /** Forgets all about a set of stripes. */
  void forget(long stripes) {
    inUse &= ~stripes;
    progress.keySet().removeIf((int stripe) -> (stripes >>> stripe & 1) != 0);
  }

  void writeProgress(Output out) {
    progress.forEach((stripe, furthest) -> furthest.write(out.writeByte(stripe)));
  }

  void restoreProgress(Input chunk) {
    while (chunk.hasRemaining()) {
      progress.put(chunk.readByte(), Progress.read(chunk));
    }
  }
}
