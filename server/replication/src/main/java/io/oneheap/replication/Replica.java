package io.oneheap.replication;

import io.oneheap.protocol.Input;
import io.oneheap.protocol.Limits;
import io.oneheap.protocol.net.Address;
import io.oneheap.protocol.net.Connection;
import io.oneheap.protocol.net.Network;
import io.oneheap.replication.backup.Export;
import io.oneheap.replication.backup.LogExport;
import io.oneheap.replication.base.RecentWarnings;
import io.oneheap.replication.base.ReplicaContext;
import io.oneheap.replication.base.ReplicaSettings;
import io.oneheap.replication.base.ReplicaStatus;
import io.oneheap.replication.base.StampDates;
import io.oneheap.replication.base.StateMachine;
import io.oneheap.replication.base.Timing;
import io.oneheap.replication.base.Uptime;
import io.oneheap.replication.disk.Directory;
import io.oneheap.replication.disk.Disk;
import io.oneheap.replication.election.Workload;
import io.oneheap.replication.link.Link;
import io.oneheap.replication.link.Message;
import io.oneheap.replication.link.Message.Pong;
import io.oneheap.replication.link.MessageCodec;
import io.oneheap.replication.role.ActiveRole;
import io.oneheap.replication.role.Roles;
import io.oneheap.replication.storage.DirectoryContents;
import io.oneheap.replication.storage.FileWipe;
import io.oneheap.replication.storage.Holds;
import io.oneheap.replication.storage.ReplicaStorage;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/**
 * One server's share of a replicated log. One thread owns it: that thread makes every call, and
 * runs the callbacks of the disk and of the connections. The owner calls {@link #flush} after each
 * pass over such events, and {@link #tick} about every {@link #TICK_NANOS}.
 */
public final class Replica {
  /** The largest record. */
  public static final int RECORD_BYTES = Limits.FRAME_BYTES;

  public static final long TICK_NANOS = 10_000_000;

  private final ReplicaContext context;
  private final Workload workload = new Workload();
  private Roles roles;
  private boolean hasNodes;
  private int preferred = -1;
  private int heir = -1;
  private List<Integer> ranking = List.of(0, 1, 2);
  private boolean closed;

  /**
   * Reads the directory, blocking. The state machine is loaded later, by {@link #flush}.
   *
   * @param servers one address or three, in the same order on every server
   * @param uptime is only shown to the peers
   * @throws IOException if the directory cannot be used; the message says why
   */
  public Replica(
      List<Address> servers,
      int self,
      Disk disk,
      Network network,
      LongSupplier clockNanos,
      InstantSource calendar,
      Supplier<Uptime> uptime,
      RandomGenerator random,
      ReplicaSettings settings,
      StateMachine machine)
      throws IOException {
    if ((servers.size() != 1 && servers.size() != 3)
        || Set.copyOf(servers).size() != servers.size()) {
      throw new IllegalArgumentException("A stripe has three servers, or one, not " + servers);
    }
    Objects.checkIndex(self, servers.size());
    Timing timing = new Timing(clockNanos, settings.silenceNanos());
    context =
        new ReplicaContext(
            new ArrayList<>(servers),
            self,
            disk,
            network,
            uptime,
            random,
            settings,
            machine,
            timing,
            new StampDates(clockNanos, calendar),
            new RecentWarnings(timing));
    ReplicaStorage storage =
        new ReplicaStorage(context, load(context), disk.directory().freeBytes());
    roles = new Roles(context, storage, () -> hasNodes);
  }

  private static DirectoryContents load(ReplicaContext context) throws IOException {
    Directory directory = context.disk().directory();
    DirectoryContents contents = DirectoryContents.load(directory);
    int servers = contents.identity().servers();
    if (servers != 0 && servers != context.servers().size()) {
      throw new IOException(
          ("%s belongs to a stripe of %d, not of %d. Start it as before, or restart from it as the"
                  + " survivor.")
              .formatted(directory, servers, context.servers().size()));
    }
    if (context.isAlone()) {
      if (contents.damage() != null) {
        throw lost(directory, contents.damage());
      }
      if (contents.identity().heap() == 0) {
        throw new IOException(
            directory + " holds no heap, and a lone server has none to copy. Create a heap first.");
      }
      // Here "saved" means forced on this disk, which tells damage from a torn write.
      if (contents.hasLostLog() || contents.savedBeyond() > contents.history().end().position()) {
        throw new IOException(
            ("The log in %s is damaged at position %d, or its later files are missing, and a lone"
                    + " server has no other copy. Restore the directory, or restart from it as the"
                    + " survivor to drop what follows.")
                .formatted(directory, contents.history().end().position()));
      }
    }
    return contents;
  }

  private static IOException lost(Directory directory, String damage) {
    return new IOException(
        "In %s, %s, and a lone server has no other copy. Restore the directory."
            .formatted(directory, damage));
  }

  /** Copies a record into the log, and returns the position that it will be applied with. */
  public long append(Input record) {
    ActiveRole active = active();
    if (record.remaining() > RECORD_BYTES) {
      throw new IllegalArgumentException("A record has at most " + RECORD_BYTES + " bytes.");
    }
    return active.append(record);
  }

  /**
   * Has {@link #held} reach the records so far without waiting for the disks. A flush must follow.
   * The mirrors must be of a release that knows held records.
   */
  public void awaitHeld() {
    askHeld();
    hurryHeld();
  }

  /** Does {@link #awaitHeld}, but lets a busy log's open block gather for as long as it would. */
  public void askHeld() {
    active().askHeld();
  }

  /** Ends that gathering for all that has been asked about. A flush must follow. */
  public void hurryHeld() {
    active().hurryHeld();
  }

  /**
   * Returns the position up to which records are saved, or <i>held</i>: the active and a mirror in
   * good standing have them in memory. It takes two crashes to lose one.
   */
  public long held() {
    return active().held();
  }

  /**
   * Returns the view in which the active's log ended at its election, and whose held records it
   * therefore has. It is -1 if the election needed every server, since some may then be lost.
   */
  public long intactView() {
    return active().intactView();
  }

  private ActiveRole active() {
    ActiveRole active = roles.serving();
    if (active == null) {
      throw new IllegalStateException("Only the active appends.");
    }
    return active;
  }

  /**
   * Begins a planned switchover to an acceptable mirror that is in step and that nodes reach, and
   * returns its index. With no such mirror, or if this server is not active, nothing changes.
   */
  public OptionalInt handOver(IntPredicate acceptable) {
    return roles.handOver(acceptable, false);
  }

  /** Has the active end its view, and stand for the next. */
  public void standAgain() {
    roles.standAgain();
  }

  /** Says where the servers are from now on. Links that are open stay so. */
  public void moveServers(List<Address> servers) {
    if (servers.size() == context.servers().size()) {
      Collections.copy(context.servers(), servers);
    }
  }

  /** Stops applying the log at a position that some server has applied, or at once if past it. */
  public Holds.Hold hold(long position) {
    return roles.storage().hold(position);
  }

  /** Begins to hand out a snapshot at exactly {@code position}. The caller closes it. */
  public Export export(long position) {
    return new Export(roles.storage(), position);
  }

  /** Begins to erase from the files all that the state no longer has. */
  public FileWipe wipe() {
    ReplicaStorage storage = roles.storage();
    return storage.wipe(() -> storage.equals(roles.storage()));
  }

  public LogExport exportLog() {
    return new LogExport(roles.storage());
  }

  /** Takes an open connection that greeted as a server. Pass its later events to the result. */
  public Connection.Listener accept(Connection connection) {
    Link link = roles.accept(connection);
    if (closed) {
      link.close();
    }
    return link;
  }

  /** Returns the latest answer to a ping from each connected peer. */
  public List<Pong> pongs() {
    return roles.pongs();
  }

  /** Returns for how long a full network holds up the active's packets, and otherwise 0. */
  public long congestionNanos() {
    ActiveRole active = roles.serving();
    return active == null ? 0 : active.congestionNanos();
  }

  /** Returns a frame that any thread may send to a peer, to stand in for a late heartbeat. */
  public static byte[] busyFrame() {
    return MessageCodec.encode(new Message.Busy());
  }

  /** Runs the timers. A flush must follow. */
  public void tick() {
    if (!closed) {
      context.timing().tick();
      roles.tick(workload, preferred, heir, ranking);
    }
  }

  /**
   * Applies what is saved, and then writes and sends what has been appended.
   *
   * @throws UncheckedIOException if a lone server finds its files damaged
   */
  public void flush() {
    if (closed) {
      return;
    }
    context.timing().advance();
    roles.flush();
    String damage = roles.damage();
    if (damage != null) {
      startAfresh(damage);
    }
  }

  /** Returns whether the last flush stopped applying only to keep its pass short. */
  public boolean isBehind() {
    return roles.storage().applier().isBehind();
  }

  /** Does what a restart with an empty disk would. */
  private void startAfresh(String damage) {
    if (context.isAlone()) {
      throw new UncheckedIOException(lost(context.disk().directory(), damage));
    }
    roles.close();
    context.machine().reset();
    DirectoryContents contents =
        DirectoryContents.damaged(roles.storage().identity().current(), damage);
    ReplicaStorage storage = new ReplicaStorage(context, contents, roles.storage().freeBytes());
    roles = new Roles(context, storage, () -> hasNodes);
  }

  /** Says how many nodes this server hears from, checked in or not. */
  public void reachableNodes(int count) {
    hasNodes = count > 0;
  }

  /** Says that a node has left the active, and for how long the mirrors may still count it. */
  public void nodeLeft(long lingersNanos) {
    ActiveRole active = roles.serving();
    if (active != null) {
      active.countAsReachedFor(lingersNanos);
    }
  }

  /** Returns where the owner says how busy this server is, and how its nodes fare. */
  public Workload workload() {
    return workload;
  }

  /** Names the server to which this one hands the role of active back, after a failover. */
  public void prefer(int server) {
    preferred = server;
  }

  /** Names the mirror that had best succeed this server. Its log is kept from being the shorter. */
  public void nameHeir(int server) {
    heir = server;
  }

  /** Lists the servers from the one that had best be active. It decides between equal logs. */
  public void rank(List<Integer> servers) {
    ranking = servers;
  }

  /** Returns whether {@link #append} may be called. */
  public boolean isActive() {
    return roles.serving() != null;
  }

  /** Returns, at the active, a stamp at or above all that any active had applied this long ago. */
  public long highestStamp(long agoNanos) {
    return context.dates().highestStamp(agoNanos, context.machine().stamp());
  }

  /** Returns the heap's id, or 0 if this server has none yet. */
  public long heap() {
    return roles.storage().identity().heap();
  }

  /** Returns the highest view that this server knows of. */
  public long view() {
    return roles.storage().identity().view();
  }

  /** Returns the bytes appended and not yet saved. They are in memory, so the owner bounds them. */
  public long unsavedBytes() {
    ActiveRole active = roles.serving();
    return active == null ? 0 : active.unsavedBytes();
  }

  public ReplicaStatus status() {
    return roles.status();
  }

  /** Stops serving and closes the connections to peers. The owner closes the disk afterwards. */
  public void close() {
    closed = true;
    roles.close();
  }
}
