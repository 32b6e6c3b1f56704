package io.oneheap.store;

import io.oneheap.store.memory.SlabWipe;
import io.oneheap.store.past.Past;
import java.util.function.BooleanSupplier;

/** Overwrites what a store had freed or replaced when this was made, while batches go on. */
public final class MemoryWipe implements AutoCloseable {
  private final BooleanSupplier past;
  private final SlabWipe slabs;

  MemoryWipe(Past past, SlabWipe slabs) {
    this.past = past.wiper();
    this.slabs = slabs;
  }

  /** Returns whether it has ended. The first call loses the moments from before it was made. */
  public boolean advance() {
    return past.getAsBoolean() && slabs.advance();
  }

  @Override
  public void close() {
    slabs.close();
  }
}
