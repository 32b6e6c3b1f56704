package io.oneheap.node.api;

import io.oneheap.node.section.Strand;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Each thread's strand. */
final class Strands extends ThreadLocal<Strand> {
  private final Supplier<Strand> maker;

  /** Hears, on the thread itself, of each strand that becomes a thread's. */
  volatile Consumer<Strand> listener = strand -> {};

  Strands(Supplier<Strand> maker) {
    this.maker = maker;
  }

  @Override
  protected Strand initialValue() {
    Strand strand = maker.get();
    listener.accept(strand);
    return strand;
  }

  @Override
  public void set(Strand strand) {
    super.set(strand);
    listener.accept(strand);
  }
}
