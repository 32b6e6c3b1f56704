package io.oneheap.stripe.core;

import io.oneheap.replication.base.StateMachine.Snapshot;
import io.oneheap.stripe.pipeline.Pipeline;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;

/** A snapshot as the front reads it. The back makes its chunks, a few ahead if it lags. */
final class ChunksAhead implements Snapshot {
  private static final int MOST_AHEAD = 4;

  /** The bytes are null after the last chunk. */
  @SuppressWarnings("ArrayRecordComponent")
  private record Chunk(byte @Nullable [] bytes) {}

  private final Snapshot source;
  private final Pipeline pipeline;
  private final Queue<Chunk> made = new ConcurrentLinkedQueue<>();

  // The back writes these.
  private volatile long keptBytes;
  private volatile boolean isLost;

  /** How many chunks the front has asked for and not yet taken. */
  private int asked;

  ChunksAhead(Snapshot source, Pipeline pipeline) {
    this.source = source;
    this.pipeline = pipeline;
  }

  @Override
  public boolean isReady() {
    while (made.isEmpty() && asked < MOST_AHEAD) {
      asked++;
      pipeline.toBack(this::make);
      pipeline.handOver();
    }
    return !made.isEmpty();
  }

  private void make() {
    keptBytes = source.keptBytes();
    isLost = source.isLost();
    if (!isLost) {
      made.add(new Chunk(source.nextChunk()));
    }
  }

  @Override
  public byte @Nullable [] nextChunk() {
    asked--;
    return made.remove().bytes();
  }

  @Override
  public long keptBytes() {
    return pipeline.isDrained() ? source.keptBytes() : keptBytes;
  }

  @Override
  public boolean isLost() {
    return pipeline.isDrained() ? source.isLost() : isLost;
  }

  @Override
  public void close() {
    pipeline.toBack(source::close);
  }
}
