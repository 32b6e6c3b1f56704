package io.oneheap.stripe.warmup;

import io.oneheap.protocol.net.Address;
import io.oneheap.protocol.net.Connection;
import io.oneheap.protocol.net.StripeId;
import io.oneheap.protocol.net.Topology;
import io.oneheap.replication.base.ReplicaSettings;
import io.oneheap.replication.storage.DataDirectory;
import io.oneheap.stripe.core.ServerCore;
import io.oneheap.stripe.memory.MemoryDirectory;
import io.oneheap.stripe.memory.MemoryServer;
import io.oneheap.stripe.memory.Pipe;
import io.oneheap.stripe.settings.GarbageSettings;
import io.oneheap.stripe.settings.ServerSettings;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * Three servers under synthetic load, on one thread and a clock of their own. To stand for a heap
 * of several stripes, they get parts too, and a lone fourth server is their other stripe.
 */
public final class ScratchStripe {
  private static final int SERVERS = 3;
  private static final int PASSES_PER_TICK = 10;
  private static final long CAPACITY_BYTES = 32 << 20;
  private static final int MIB = 1 << 20;

  /** Small files, so that the logs take little memory and snapshots are made too. */
  private static final ReplicaSettings REPLICA =
      new ReplicaSettings(
          ReplicaSettings.DEFAULTS.silenceNanos(),
          ReplicaSettings.DEFAULTS.blockBytes(),
          MIB,
          MIB,
          MIB,
          4 * MIB,
          4 * MIB,
          ReplicaSettings.DEFAULTS.snapshotBytesPerSecond(),
          0);

  /** Short rests, so that each view has a cycle. */
  private static final GarbageSettings GARBAGE =
      new GarbageSettings(GarbageSettings.DEFAULTS.stepsPerTick(), 500_000_000, 1, 0, 0);

  private static final List<Address> ADDRESSES =
      IntStream.rangeClosed(1, SERVERS + 1).mapToObj(port -> new Address("scratch", port)).toList();

  private final SplittableRandom random = new SplittableRandom(1);
  private final Queue<Runnable> events = new ArrayDeque<>();
  private final List<MemoryServer> servers = new ArrayList<>();
  private final List<SyntheticNode> nodes;
  private final Topology topology;

  /** The server that the nodes are connected to, or -1 during an election. */
  private int active = -1;

  private int dialled;
  private long nowNanos;

  public ScratchStripe(boolean oneOfSeveral) throws IOException {
    List<Address> first = ADDRESSES.subList(0, SERVERS);
    topology =
        new Topology(
            oneOfSeveral ? List.of(first, List.of(ADDRESSES.get(SERVERS))) : List.of(first));
    nodes =
        IntStream.range(0, SyntheticNode.COUNT)
            .mapToObj(i -> new SyntheticNode(i, oneOfSeveral, random))
            .toList();
    for (int index = 0; index < (oneOfSeveral ? SERVERS + 1 : SERVERS); index++) {
      MemoryDirectory directory = new MemoryDirectory();
      DataDirectory.createHeap(directory, StripeId.of(1, index / SERVERS, topology.count()));
      servers.add(start(index, directory));
    }
  }

  /** Does one tick's work, which takes about a millisecond once it is compiled. */
  public void tick(Runnable betweenSteps) {
    servers.forEach(server -> server.core.tick());
    for (int pass = 0; pass < PASSES_PER_TICK; pass++) {
      nowNanos += ServerCore.TICK_NANOS / PASSES_PER_TICK;
      for (SyntheticNode node : nodes) {
        node.work();
        betweenSteps.run();
      }
      for (Runnable event = events.poll(); event != null; event = events.poll()) {
        event.run();
        betweenSteps.run();
      }
      for (MemoryServer server : servers) {
        do {
          server.core.flush();
          betweenSteps.run();
        } while (server.runDisk());
      }
    }
    if (active < 0) {
      findActive();
    } else if (dialled < nodes.size()) {
      dial(ADDRESSES.get(active), nodes.get(dialled++)); // Some work while others are awaited.
    }
  }

  /** Kills the active, if there is one, and starts it again on its files. */
  public void failOver() {
    if (active >= 0) {
      MemoryServer old = servers.get(active);
      old.kill();
      servers.set(active, start(active, old.directory));
      active = -1;
    }
  }

  /** Returns how many batches the nodes have had acknowledged. */
  public long savedBatches() {
    return nodes.stream().mapToLong(SyntheticNode::savedBatches).sum();
  }

  /** Returns how many of their parts have been committed. */
  public long savedParts() {
    return nodes.stream().mapToLong(SyntheticNode::savedParts).sum();
  }

  private void findActive() {
    for (int index = 0; index < SERVERS && active < 0; index++) {
      if (servers.get(index).core.status().isActive()) {
        active = index;
        dialled = 0;
      }
    }
  }

  private MemoryServer start(int index, MemoryDirectory directory) {
    return new MemoryServer(
        new ServerSettings(
            topology,
            index / SERVERS,
            index % SERVERS,
            CAPACITY_BYTES,
            Long.MAX_VALUE,
            ServerSettings.LEASE_NANOS,
            REPLICA,
            GARBAGE),
        directory,
        this::dial,
        () -> nowNanos,
        0,
        () -> Instant.EPOCH,
        random,
        ByteBuffer::allocateDirect); // Code compiled for another kind would be thrown away.
  }

  private Connection dial(Address address, Connection.Listener listener) {
    return Pipe.open(events::add, listener, servers.get(ADDRESSES.indexOf(address)).port());
  }
}
