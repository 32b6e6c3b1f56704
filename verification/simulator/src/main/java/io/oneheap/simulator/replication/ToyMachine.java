package io.oneheap.simulator.replication;

import io.oneheap.protocol.Input;
import io.oneheap.protocol.Output;
import io.oneheap.replication.Replica;
import io.oneheap.replication.base.StateMachine;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Objects;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Folds records into a digest, and checks each step against the ledger. Its snapshots are padded
 * with chunks that depend on the digest, so that they span blocks and any mix-up shows.
 */
final class ToyMachine implements StateMachine {
  private static final int MAX_CHUNK_BYTES = 700;

  private final String server;
  private final ToyLedger ledger;
  private final int paddingChunks;
  private final Queue<Long> awaited = new ArrayDeque<>();
  private int count;
  private long position;
  private long digest;
  private long servedView;
  private int restoredChunks = -1;
  private boolean snapshotOpen;
  private int restores;
  private int countAtActivation = -1;

  ToyMachine(String server, ToyLedger ledger, int paddingChunks) {
    this.server = server;
    this.ledger = ledger;
    this.paddingChunks = paddingChunks;
  }

  int count() {
    return count;
  }

  int restores() {
    return restores;
  }

  /** Notes the position that an append returned. */
  void await(long appended) {
    awaited.add(appended);
  }

  /** Follows each of an active's passes. */
  void checkHeld(Replica replica) {
    if (countAtActivation >= 0) {
      ledger.checkIntact(server, replica.intactView(), countAtActivation);
      countAtActivation = -1;
    }
    ledger.held(
        servedView, count + (int) awaited.stream().filter(at -> at <= replica.held()).count());
  }

  @Override
  public void apply(long position, Input record) {
    require(position > this.position && restoredChunks <= 0, "records come in order");
    CRC32C crc = new CRC32C();
    crc.update(record.array(), record.position(), record.remaining());
    this.position = position;
    digest = digest * 1_000_003 + crc.getValue();
    ledger.reached(server, ++count, position, digest);
    if (servedView > 0) {
      require(Objects.equals(awaited.poll(), position), "an active applies what it appended");
      ledger.acknowledge(servedView, count);
    }
  }

  @Override
  public void activated(long view) {
    require(servedView == 0 && restoredChunks <= 0, "only a loaded, idle server is activated");
    servedView = view;
    countAtActivation = count;
    ledger.activated(server, view, count);
  }

  @Override
  public void deactivated() {
    require(servedView > 0, "only an active is deactivated");
    servedView = 0;
    awaited.clear();
  }

  @Override
  public Snapshot snapshot() {
    require(!snapshotOpen && restoredChunks <= 0, "one snapshot at a time, of a whole state");
    snapshotOpen = true;
    Queue<byte[]> chunks = new ArrayDeque<>();
    chunks.add(new Output().writeVar(count).writeVar(position).writeFixed(digest).toArray());
    IntStream.rangeClosed(1, paddingChunks).forEach(number -> chunks.add(padding(number)));
    return new Snapshot() {
      @Override
      public byte @Nullable [] nextChunk() {
        return chunks.poll();
      }

      @Override
      public void close() {
        require(snapshotOpen, "a snapshot is closed once");
        snapshotOpen = false;
      }
    };
  }

  @Override
  public void reset() {
    require(!snapshotOpen && servedView == 0, "no reset while serving or taking a snapshot");
    count = 0;
    position = 0;
    digest = 0;
    restoredChunks = 0;
  }

  @Override
  public void restore(Input chunk) {
    require(restoredChunks >= 0, "a reset comes before a restore");
    if (restoredChunks == 0) {
      count = chunk.readInt(Integer.MAX_VALUE);
      position = chunk.readVar();
      digest = chunk.readFixed();
    } else {
      byte[] bytes = new Output().writeBytes(chunk).toArray();
      require(Arrays.equals(bytes, padding(restoredChunks)), "chunks come back as they were");
    }
    restoredChunks++;
  }

  @Override
  public long stamp() {
    return count;
  }

  @Override
  public void restored() {
    require(restoredChunks == paddingChunks + 1, "every chunk comes back");
    restoredChunks = -1;
    restores++;
    ledger.reached(server, count, position, digest);
  }

  private byte[] padding(int number) {
    SplittableRandom random = new SplittableRandom(digest + number);
    byte[] bytes = new byte[random.nextInt(MAX_CHUNK_BYTES)];
    random.nextBytes(bytes);
    return bytes;
  }

  private void require(boolean holds, String promise) {
    ToyLedger.require(holds, () -> server + " broke the promise that " + promise);
  }
}
