package io.oneheap.store.memory;

import io.oneheap.protocol.Input;
import io.oneheap.protocol.Output;

/** A body that is being worked on. It lies off the Java heap, however long it is. */
public final class ScratchBody implements BodySource {
  private final Region region;

  public ScratchBody(Slabs slabs) {
    region = new Region(slabs);
  }

  /** Starts again with so many bytes of any content. */
  public void reset(int bytes) {
    region.truncate(0);
    if (bytes > 0) {
      region.grow(bytes);
    }
  }

  public void write(int at, Input bytes) {
    region.write(at, bytes.array(), bytes.position(), bytes.remaining());
  }

  @Override
  public int size() {
    return (int) region.size();
  }

  @Override
  public void copy(int from, int count, Output to) {
    region.read(from, count, to);
  }
}
