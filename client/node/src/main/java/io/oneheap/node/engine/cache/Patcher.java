package io.oneheap.node.engine.cache;

import io.oneheap.node.object.Handle;
import io.oneheap.node.object.Slots;
import io.oneheap.protocol.Changes;
import io.oneheap.protocol.Input;
import io.oneheap.protocol.Values;
import java.util.function.LongFunction;

/** Applies the steps of a patch to a copy. The result shares all that they leave alone. */
final class Patcher implements Changes.Steps {
  private final LongFunction<Handle> handles;
  private Slots result;

  Patcher(Slots copy, LongFunction<Handle> handles) {
    this.result = copy;
    this.handles = handles;
  }

  Slots result() {
    return result;
  }

  @Override
  public void set(int slot, Input value) {
    result = result.with(slot, Values.read(value, handles));
  }

  @Override
  public void splice(int index, int removed, int inserted) {
    result = result.splice(index, removed, inserted);
  }
}
