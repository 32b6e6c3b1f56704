package io.oneheap.stripe.commit;

import io.oneheap.protocol.Input;
import io.oneheap.protocol.Invariants;
import io.oneheap.protocol.Output;
import io.oneheap.protocol.Part;
import io.oneheap.protocol.Participant;
import io.oneheap.protocol.message.ToNode;
import io.oneheap.stripe.log.PartId;
import it.unimi.dsi.fastutil.longs.Long2LongLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What is saved about the parts of batches over several stripes: those that are undecided, the
 * commits that someone may still ask about, and the parts that must be refused if they come. An
 * abort leaves nothing behind.
 */
public final class SavedParts {
  // The kinds of entry in a snapshot.
  private static final int UNDECIDED = 0;
  private static final int COMMITTED = 1;
  private static final int BARRED = 2;

  private record Commit(long stamp, Part part) {}

  private final Roster roster;
  private final Map<PartId, PreparedPart> undecided = new LinkedHashMap<>();
  private final Long2ObjectMap<PreparedPart> byObject = new Long2ObjectOpenHashMap<>();

  /** By incarnation, and then by number. */
  private final Long2ObjectMap<TreeMap<Long, Commit>> commits =
      new Long2ObjectLinkedOpenHashMap<>();

  private final Set<PartId> barred = new LinkedHashSet<>();

  /** By incarnation, the ticket up to which every deciding part is barred. */
  private final Long2LongMap barredTickets = new Long2LongLinkedOpenHashMap();

  private long reservedBytes;

  SavedParts(Roster roster) {
    this.roster = roster;
  }

  /** Returns the undecided parts, in the order of their votes. */
  public Collection<PreparedPart> undecided() {
    return undecided.values();
  }

  public @Nullable PreparedPart undecided(PartId id) {
    return undecided.get(id);
  }

  /** Returns the undecided part that changes an object, if there is one. */
  public @Nullable PreparedPart changing(long id) {
    return undecided.isEmpty() ? null : byObject.get(id);
  }

  /** Returns whether an incarnation is the writer of an undecided part, or one of its callers. */
  public boolean involves(long incarnation) {
    return undecided().stream().anyMatch(part -> part.involves(incarnation));
  }

  /** Returns whether a stripe takes part in the batch of an undecided part. */
  public boolean anyNeeds(int stripe) {
    return undecided().stream()
        .flatMap(part -> part.part.participants().stream())
        .anyMatch(participant -> participant.stripe() == stripe);
  }

  public long commitsKept() {
    return commits.values().stream().mapToLong(TreeMap::size).sum();
  }

  long reservedBytes() {
    return reservedBytes;
  }

  /** Returns at least the number of objects that the undecided parts would add. */
  long reservedObjects() {
    return byObject.size();
  }

  /** Returns the stamp of a part that is not undecided: its commit's, or {@link Part#ABORTED}. */
  public long outcome(PartId id) {
    TreeMap<Long, Commit> own = commits.get(id.incarnation());
    if (own != null && Participant.isTicket(id.number())) {
      return own.values().stream()
          .filter(each -> each.part().ticket() == id.number())
          .mapToLong(Commit::stamp)
          .findAny()
          .orElse(Part.ABORTED);
    }
    Commit commit = own == null ? null : own.get(id.number());
    return commit == null ? Part.ABORTED : commit.stamp();
  }

  /** Tells a node of each of its parts that is undecided, or kept as a commit. */
  public void retell(long incarnation, ToNode node) {
    TreeMap<Long, Commit> own = commits.get(incarnation);
    if (own != null) {
      own.forEach((number, commit) -> node.decided(number, commit.stamp()));
    }
    for (PreparedPart part : undecided()) {
      if (part.id.incarnation() == incarnation) {
        node.prepared(part.id.number(), part.vote());
      }
    }
  }

  /** Reports the commits of incarnations that expired so long ago that no result is kept. */
  public void forEachAbandoned(BiConsumer<PartId, Part> to) {
    for (long writer : commits.keySet()) {
      if (!roster.isLive(writer) && !roster.hasExpired(writer)) {
        commits
            .get(writer)
            .forEach((number, commit) -> to.accept(new PartId(writer, number), commit.part()));
      }
    }
  }

  void prepare(PreparedPart part) {
    undecided.put(part.id, part);
    for (long id : part.ids) {
      Invariants.check(byObject.put(id, part) == null, "an object has one part at a time");
    }

    reservedBytes += part.growthBytes;
  }

  /** Returns the part, unless it was not undecided. */
  @Nullable PreparedPart decide(PartId id, long stamp) {
    PreparedPart part = undecided.remove(id);
    if (part == null) {
      return null;
    }
    part.ids.forEach((long changed) -> byObject.remove(changed));

    reservedBytes -= part.growthBytes;
    if (stamp != Part.ABORTED) {
      committed(id, part.part, stamp);
    }
    return part;
  }

  void committed(PartId id, Part part, long stamp) {
    // Its locks may be thousands, and are of no more use.
    keep(id, new Commit(stamp, new Part(part.participants(), List.of(), List.of(), 0)));
  }

  private void keep(PartId id, Commit commit) {
    commits.computeIfAbsent(id.incarnation(), first -> new TreeMap<>()).put(id.number(), commit);
  }

  /** Sees to it that a part which has not come yet is never prepared. */
  void bar(PartId id) {
    boolean mayCome =
        roster.isLive(id.incarnation())
            ? id.number() > roster.live(id.incarnation()).lastBatch()
            : !roster.hasExpired(id.incarnation());
    if (mayCome) {
      addBar(id);
    }
  }

  private void addBar(PartId id) {
    if (Participant.isTicket(id.number())) {
      barredTickets.mergeLong(id.incarnation(), id.number(), Math::max);
    } else {
      barred.add(id);
    }
  }

  boolean isTicketBarred(long incarnation, long ticket) {
    return ticket <= barredTickets.get(incarnation);
  }

  /** A part has come. Returns whether it was barred. */
  boolean removeBar(PartId id) {
    return barred.remove(id);
  }

  void expired(long incarnation) {
    barredTickets.remove(incarnation);
    barred.removeIf(id -> id.incarnation() == incarnation);
  }

  /** Returns whether an incarnation has a commit from one number to another. */
  boolean keepsAny(long incarnation, long first, long last) {
    TreeMap<Long, Commit> own = commits.get(incarnation);
    return own != null && !own.subMap(first, true, last, true).isEmpty();
  }

  /** Forgets an incarnation's commits from one number to another. */
  void forget(long incarnation, long first, long last) {
    TreeMap<Long, Commit> own = commits.get(incarnation);
    if (own != null) {
      own.subMap(first, true, last, true).clear();
      if (own.isEmpty()) {
        commits.remove(incarnation);
      }
    }
  }

  void write(SnapshotChunks chunks) {
    for (PreparedPart part : undecided()) {
      chunks.later(SnapshotChunks.PARTS, out -> part.write(out.writeByte(UNDECIDED)));
    }
    Supplier<Output> chunk = chunks.beginMany(SnapshotChunks.PARTS);
    for (long writer : commits.keySet()) {
      for (Map.Entry<Long, Commit> commit : commits.get(writer).entrySet()) {
        Output out = new PartId(writer, commit.getKey()).write(chunk.get().writeByte(COMMITTED));
        commit.getValue().part().write(out.writeVar(commit.getValue().stamp()));
      }
    }
    barred.forEach(id -> id.write(chunk.get().writeByte(BARRED)));
    barredTickets.forEach(
        (writer, ticket) -> new PartId(writer, ticket).write(chunk.get().writeByte(BARRED)));
  }

  void restore(Input chunk) {
    while (chunk.hasRemaining()) {
      int kind = chunk.readByte();
      switch (kind) {
        case UNDECIDED -> prepare(PreparedPart.read(chunk));
        case COMMITTED -> keep(PartId.read(chunk), new Commit(chunk.readVar(), Part.read(chunk)));
        case BARRED -> addBar(PartId.read(chunk));
        default -> throw new IllegalStateException("A snapshot has a part of the kind " + kind);
      }
    }
  }
}
