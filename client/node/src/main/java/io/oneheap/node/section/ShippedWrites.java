package io.oneheap.node.section;

import io.oneheap.node.object.Edit;
import io.oneheap.node.object.Horizon;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a section has written through its shipped calls. Its node hears of those writes as it does
 * of another node's, but the section has seen them, and may overwrite them.
 */
public final class ShippedWrites {
  /** A slot, or {@link Edit#ANY_SLOT}, and the changes up to the call's answer. */
  private record Write(long id, int slot, Horizon answered) {}

  private final List<Write> writes = new ArrayList<>(0);

  public void add(long id, int slot, Horizon answered) {
    writes.removeIf(write -> write.id == id && write.slot == slot);
    writes.add(new Write(id, slot, answered));
  }

  /** Returns what came before the answer to the last call that wrote a slot, or null. */
  public @Nullable Horizon lastAnswer(long id, int slot) {
    for (int i = writes.size() - 1; i >= 0; i--) {
      Write write = writes.get(i);
      boolean same = write.slot == slot || write.slot == Edit.ANY_SLOT || slot == Edit.ANY_SLOT;
      if (write.id == id && same) {
        return write.answered;
      }
    }
    return null;
  }

  void clear() {
    if (!writes.isEmpty()) {
      writes.clear();
    }
  }
}
