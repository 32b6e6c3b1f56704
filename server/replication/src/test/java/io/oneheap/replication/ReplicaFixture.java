package io.oneheap.replication;

import io.oneheap.protocol.Input;
import io.oneheap.protocol.Output;
import io.oneheap.protocol.net.Address;
import io.oneheap.protocol.net.Connection;
import io.oneheap.protocol.net.Network;
import io.oneheap.replication.base.ReplicaSettings;
import io.oneheap.replication.base.StateMachine;
import io.oneheap.replication.base.Uptime;
import io.oneheap.replication.disk.Directory;
import io.oneheap.replication.disk.Disk;
import io.oneheap.replication.disk.FileDirectory;
import io.oneheap.replication.storage.DataDirectory;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** One real replica on real files, driven by hand. Its state is the list of its records. */
final class ReplicaFixture implements Disk, StateMachine, AutoCloseable {
  static final long HEAP = 42;
  static final ReplicaSettings SMALL =
      new ReplicaSettings(500_000_000, 128, 4 << 10, 1 << 10, 4 << 10, 0, 1L << 40, 1L << 30, 0);

  final Replica replica;
  final List<byte[]> records = new ArrayList<>();

  private final FileDirectory directory;
  private final Queue<Runnable> tasks = new ArrayDeque<>();
  private long nowNanos;

  private static final class Unanswered implements Connection {
    @Override
    public void send(byte[] frame) {
      throw new AssertionError("sent on a connection that never opened");
    }

    @Override
    public long queuedBytes() {
      return 0;
    }

    @Override
    public void close() {}
  }

  /** Starts the last of {@code count} servers, which waits to be dialled. */
  ReplicaFixture(Path path, int count, ReplicaSettings settings) throws IOException {
    directory = FileDirectory.open(path);
    List<Address> servers =
        IntStream.range(0, count).mapToObj(i -> new Address("s" + i, 1)).toList();
    Network none = (address, listener) -> new Unanswered();
    try {
      replica =
          new Replica(
              servers,
              count - 1,
              this,
              none,
              () -> nowNanos,
              () -> Instant.EPOCH,
              () -> new Uptime(0, 0),
              new SplittableRandom(1),
              settings,
              this);
    } catch (IOException e) {
      directory.close();
      throw e;
    }
  }

  static void createHeap(Path path) throws IOException {
    try (FileDirectory files = FileDirectory.open(path)) {
      DataDirectory.createHeap(files, HEAP);
    }
  }

  static ReplicaFixture alone(Path path, ReplicaSettings settings) throws IOException {
    return new ReplicaFixture(path, 1, settings);
  }

  /** Runs passes, a millisecond apart, until the disk has had nothing to do for a few. */
  ReplicaFixture settle() {
    for (int idle = 0; idle < 20; idle = tasks.isEmpty() ? idle + 1 : 0) {
      pass();
    }
    return this;
  }

  /** Has the disk finish its tasks, and runs one pass a millisecond later. */
  void pass() {
    for (int waiting = tasks.size(); waiting > 0; waiting--) {
      tasks.remove().run();
    }
    nowNanos += 1_000_000;
    replica.tick();
    replica.flush();
  }

  /** Runs one pass after some time, in which the disk finishes nothing. */
  void passAfter(long nanos) {
    nowNanos += nanos;
    replica.flush();
  }

  void save(byte[] record) {
    replica.append(new Input(record));
    settle();
  }

  @Override
  public Directory directory() {
    return directory;
  }

  @Override
  public <T> void submit(Lane lane, Task<T> task, Consumer<T> done, Consumer<IOException> failed) {
    tasks.add(
        () -> {
          try {
            done.accept(task.run(directory));
          } catch (IOException e) {
            failed.accept(e);
          }
        });
  }

  @Override
  public void apply(long position, Input record) {
    restore(record);
  }

  @Override
  public void activated(long view) {}

  @Override
  public void deactivated() {}

  @Override
  public Snapshot snapshot() {
    Queue<byte[]> chunks = new ArrayDeque<>(records);
    return new Snapshot() {
      @Override
      public byte[] nextChunk() {
        return chunks.poll();
      }

      @Override
      public void close() {}
    };
  }

  @Override
  public void reset() {
    records.clear();
  }

  @Override
  public void restore(Input chunk) {
    records.add(new Output().writeBytes(chunk).toArray());
  }

  @Override
  public void restored() {}

  @Override
  public long stamp() {
    return 0;
  }

  @Override
  public void close() throws IOException {
    replica.close();
    directory.close();
  }
}
