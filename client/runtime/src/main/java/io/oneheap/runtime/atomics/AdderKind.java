package io.oneheap.runtime.atomics;

import static java.util.Objects.requireNonNull;

import io.oneheap.node.api.Node;
import io.oneheap.node.engine.conflicts.LocalLockCheck;
import io.oneheap.node.host.StackRoom;
import io.oneheap.node.object.Handle;
import io.oneheap.node.object.Slots;
import io.oneheap.node.section.SeenValues.Seen;
import io.oneheap.node.section.Strand;
import io.oneheap.protocol.Ids;
import io.oneheap.protocol.Mode;
import io.oneheap.runtime.fields.Guard;
import io.oneheap.runtime.sharing.DroppedFrames;
import io.oneheap.runtime.sharing.Places;
import io.oneheap.runtime.sharing.Shared;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A {@link LongAdder}: a base, and a cell for each node that adds. A cell is an object with its own
 * lock, so nodes that only add never recall a grant.
 *
 * <p>A cell's owner is only a hint, as any node may add to any cell. Once there are {@link #CELLS},
 * a new node takes over the one that was claimed longest ago, so nodes that have left leak nothing.
 */
final class AdderKind extends AtomicKind<LongAdder> {
  private static final int CELLS = 32;

  /** The slot of a count, in the adder and in each cell. */
  private static final int COUNT = 0;

  private static final int CLAIMS = HASH;

  /** From here on, the slots are pairs of an owner and its cell. */
  private static final int FIRST_OWNER = 2;

  /** Drawn on first use, since seeding the generator is slow. */
  private static final class ThisNode {
    static final Long NAME = UUID.randomUUID().getLeastSignificantBits();
  }

  AdderKind() {
    super(LongAdder.class, LongAdder::sum, AdderKind::unshared);
  }

  private static LongAdder unshared(@Nullable Object value) {
    LongAdder adder = new LongAdder();
    if (value instanceof Long sum) {
      adder.add(sum); // This hashes the adder, which a shell must be spared.
    }
    return adder;
  }

  @Override
  boolean onlyReads(String method) {
    return method.equals("sum");
  }

  @Override
  @Nullable Object call(
      Handle adder, String method, @Nullable Object first, @Nullable Object second) {
    return switch (method) {
      case "add" -> addition(adder, method, first).call().get();
      case "sum" -> DroppedFrames.watch(() -> sum(adder));
      case "reset", "sumThenReset" -> sumThenReset(adder);
      default -> throw unknown(method);
    };
  }

  @Override
  Step addition(Handle adder, String method, @Nullable Object amount) {
    StackRoom.forOperation(); // Claiming a cell, after the write, may take another lock.
    // An atomic body keeps its locks. If two kept a cell each and then summed, they would deadlock.
    // An addition that rests on a sum takes turns with the others that do.
    Seen seen = Places.takeLength(adder.id());
    boolean mayUseCell = seen == null && !Shared.node().strand().isAtomic();
    Handle cell = mayUseCell ? ownCell(Shared.read(adder)) : null;
    Handle lock = cell == null ? Shared.node().guardOf(adder) : cell;
    return new Step(
        lock,
        () -> {
          add(
              cell == null ? adder : cell,
              lock,
              (Long) requireNonNull(amount),
              seen,
              cell == null && mayUseCell);
          return null;
        });
  }

  private void add(
      Handle counter, Handle lock, long amount, @Nullable Seen seen, boolean wantsCell) {
    try (Guard guard = new Guard(counter, lock, name())) {
      Slots version = guard.version();
      if (seen != null && !seen.admits(sumOfOthers(version))) {
        throw Shared.node().fail(Shared.node().strand(), LocalLockCheck.missed("a LongAdder"));
      }
      guard.set(COUNT, number(version, COUNT) + amount);
      if (wantsCell && ownCell(version) == null) {
        claimCell(counter, guard, version);
      }
    }
  }

  private static @Nullable Handle ownCell(Slots adder) {
    for (int owner = FIRST_OWNER; owner < adder.length(); owner += 2) {
      if (ThisNode.NAME.equals(adder.get(owner))) {
        return Shared.node().resolve(adder, owner + 1);
      }
    }
    return null;
  }

  private static void claimCell(Handle adder, Guard guard, Slots version) {
    int claims = (int) number(version, CLAIMS);
    int owner = FIRST_OWNER + 2 * (claims % CELLS);
    if (claims < CELLS) {
      Node node = Shared.node();
      Handle cell = node.create(node.newId(Ids.partition(adder.id())), adder.type());
      node.define(cell, Slots.of(0L));
      guard.setEncoded(owner + 1, cell);
    }
    guard.setEncoded(owner, ThisNode.NAME);
    // The count goes round once all cells are made, so that it never reaches the hash.
    int next = claims < CELLS ? claims + 1 : CELLS + (claims + 1) % CELLS;
    guard.setEncoded(CLAIMS, number(version, CLAIMS) - claims + next);
  }

  private static long sum(Handle adder) {
    Node node = Shared.node();
    Strand strand = node.strand();
    Handle guard = node.guardOf(adder);
    guard.guessUpdate();
    node.lookUps.prepareToRead(strand, guard);
    node.acquire(strand, guard, Mode.READ);
    try {
      Slots version = node.read(strand, adder);
      if (!Places.areNoted()) {
        return number(version, COUNT) + sumOfCells(version, cell -> true);
      }
      if (!guard.isOnlyRead()) {
        // This node never writes the others' cells, but must keep them for as long as the guard.
        cellsOf(version).forEach(Handle::noteUpdate);
      }
      long others = sumOfOthers(version);
      long own = sumOfCells(version, cell -> Objects.equals(cell, ownCell(version)));
      Places.sawLength(adder.id(), others, -own, 1);
      return others + own;
    } finally {
      node.release(strand, guard);
    }
  }

  /** Leaves out this node's cell, which its own locks answer for. */
  private static long sumOfOthers(Slots adder) {
    return number(adder, COUNT) + sumOfCells(adder, cell -> !Objects.equals(cell, ownCell(adder)));
  }

  /** Makes the base cancel the cells, so that they need no write. */
  private long sumThenReset(Handle adder) {
    try (Guard guard = Guard.take(adder, name())) {
      Slots version = guard.version();
      long cells = sumOfCells(version, cell -> true);
      Places.takeLength(adder.id());
      guard.set(COUNT, -cells);
      return number(version, COUNT) + cells;
    }
  }

  private static List<Handle> cellsOf(Slots adder) {
    List<Handle> cells = new ArrayList<>();
    for (int owner = FIRST_OWNER; owner < adder.length(); owner += 2) {
      cells.add(Shared.node().resolve(adder, owner + 1));
    }
    return cells;
  }

  /** Holds all the cells at once, so the sum is of one moment. The caller holds the guard. */
  private static long sumOfCells(Slots adder, Predicate<Handle> counts) {
    Node node = Shared.node();
    Strand strand = node.strand();
    List<Handle> cells = cellsOf(adder);
    cells.removeIf(counts.negate());
    if (!strand.isInSnapshot()) {
      cells.forEach(cell -> node.request(cell, Mode.READ));
    }
    int held = 0;
    try {
      long sum = 0;
      for (Handle cell : cells) {
        node.acquire(strand, cell, Mode.READ);
        held++;
        sum += number(node.read(strand, cell), COUNT);
      }
      return sum;
    } finally {
      node.releaseFirst(strand, cells, held);
    }
  }

  private static long number(Slots version, int slot) {
    return version.get(slot) instanceof Long number ? number : 0;
  }
}
