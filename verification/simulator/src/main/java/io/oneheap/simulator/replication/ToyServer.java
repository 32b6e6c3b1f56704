package io.oneheap.simulator.replication;

import io.oneheap.protocol.Input;
import io.oneheap.protocol.message.Greeting;
import io.oneheap.protocol.net.Address;
import io.oneheap.protocol.net.Connection;
import io.oneheap.replication.Replica;
import io.oneheap.replication.base.ReplicaStatus;
import io.oneheap.replication.base.ReplicaStatus.Phase;
import io.oneheap.replication.base.Uptime;
import io.oneheap.replication.storage.FileWipe;
import io.oneheap.simulator.world.FakeDisk;
import io.oneheap.simulator.world.FakeProcess;
import io.oneheap.simulator.world.FakeProcess.Death;
import io.oneheap.simulator.world.World;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Instant;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One host of a toy stripe: its disk, and the process that runs on it now, if any. */
final class ToyServer {
  private static final double MAX_CLOCK_DRIFT = 0.02;
  private static final int MAX_UNSAVED_BYTES = 8 << 10;

  private record Life(FakeProcess process, Replica replica, ToyMachine machine) {}

  final Address address;
  final FakeDisk disk;

  /** How long it takes to apply one record. */
  long recordNanos;

  private final ToyStripe stripe;
  private final World world;
  private @Nullable Life life;
  private @Nullable FileWipe wipe;
  private int nodes = 1;

  ToyServer(ToyStripe stripe, Address address) {
    this.stripe = stripe;
    this.world = stripe.world;
    this.address = address;
    this.disk = new FakeDisk(world);
  }

  String host() {
    return address.host();
  }

  FakeProcess process() {
    return Objects.requireNonNull(life).process;
  }

  Replica replica() {
    return Objects.requireNonNull(life).replica;
  }

  ToyMachine machine() {
    return Objects.requireNonNull(life).machine;
  }

  ReplicaStatus status() {
    return replica().status();
  }

  boolean isUp() {
    return life != null && life.process.isAlive();
  }

  boolean isActive() {
    return isUp() && replica().isActive();
  }

  boolean isGood() {
    return isUp() && status().phase() != Phase.RECOVERING;
  }

  void setNodes(int count) {
    nodes = count;
  }

  void stop(Death death) {
    if (isUp()) {
      process().die(death);
    } else if (death == Death.POWER_LOSS) {
      disk.files().losePower();
    }
  }

  /** Starts a process, unless one is running. */
  void start() {
    if (isUp()) {
      return;
    }
    disk.files().stopFailing();
    FakeProcess process = new FakeProcess(world, host(), MAX_CLOCK_DRIFT);
    ToyMachine machine = new ToyMachine(host(), stripe.ledger, stripe.paddingChunks);
    Replica replica = open(process, machine);
    life = new Life(process, replica, machine);
    wipe = null;
    stripe.network.listen(process, address, new Door(replica));
    process.afterEachPass(
        () -> {
          int applied = machine.count();
          replica.flush();
          process.spend(recordNanos * Math.max(0, machine.count() - applied));
          if (replica.isActive()) {
            machine.checkHeld(replica);
          }
        });
    process.every(
        Replica.TICK_NANOS,
        () -> {
          replica.reachableNodes(nodes);
          replica.tick();
          if (stripe.wipes) {
            wipeSome();
          }
          for (long left = world.between(0, stripe.maxAppendsPerTick); left > 0; left--) {
            process.after(world.between(0, Replica.TICK_NANOS), this::appendSomething);
          }
        });
  }

  /** Appends random bytes. The replica is flushed at the end of its next pass. */
  void append(int bytes) {
    byte[] record = new byte[bytes];
    world.random().nextBytes(record);
    machine().await(replica().append(new Input(record)));
  }

  private void wipeSome() {
    if (wipe == null || wipe.isVoid()) {
      wipe = replica().wipe();
    }
    if (wipe.advance() == FileWipe.Stage.DONE) {
      wipe = null;
      stripe.wipesDone++;
    }
  }

  private void appendSomething() {
    if (isActive() && replica().unsavedBytes() < MAX_UNSAVED_BYTES) {
      append((int) world.between(0, world.oneIn(20) ? 1000 : 40));
      if (stripe.awaitsHeld) {
        replica().awaitHeld();
      }
    }
  }

  private Replica open(FakeProcess process, ToyMachine machine) {
    try {
      return new Replica(
          stripe.addresses,
          stripe.addresses.indexOf(address),
          disk.mount(process),
          stripe.network.of(process),
          process::clockNanos,
          () -> Instant.EPOCH,
          () -> new Uptime(0, 0),
          world.random().split(),
          stripe.settings,
          machine);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public String toString() {
    return host() + ": " + (isUp() ? status() : "down");
  }

  /** Reads each connection's greeting, as a server's shell does. */
  private static final class Door implements Connection.Listener {
    private final Replica replica;
    private final Map<Connection, Connection.Listener> greeted = new HashMap<>();

    Door(Replica replica) {
      this.replica = replica;
    }

    @Override
    public void opened(Connection connection) {}

    @Override
    public void received(Connection connection, byte[] frame) {
      Connection.Listener listener = greeted.get(connection);
      if (listener != null) {
        listener.received(connection, frame);
      } else if (Greeting.read(frame).kind() == Greeting.SERVER) {
        greeted.put(connection, replica.accept(connection));
      }
    }

    @Override
    public void closed(Connection connection) {
      Connection.Listener listener = greeted.remove(connection);
      if (listener != null) {
        listener.closed(connection);
      }
    }
  }
}
