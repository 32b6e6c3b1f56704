package io.oneheap.runtime.monitors;

import static io.oneheap.protocol.BucketLayout.ENTRY_SLOTS;
import static io.oneheap.protocol.BucketLayout.KEY;
import static io.oneheap.protocol.BucketLayout.OWNER;
import static io.oneheap.protocol.BucketLayout.VALUE;
import static java.util.Objects.requireNonNull;

import io.oneheap.HeapException;
import io.oneheap.node.api.Node;
import io.oneheap.node.host.TimedCalls;
import io.oneheap.node.object.Handle;
import io.oneheap.node.object.Slots;
import io.oneheap.node.section.Patience;
import io.oneheap.node.section.Strand;
import io.oneheap.protocol.Ids;
import io.oneheap.protocol.Mode;
import io.oneheap.runtime.sharing.Shared;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The threads, on all nodes, that wait for one fair lock or semaphore, in order. Not for programs.
 *
 * <p>Each holds a lock of its own as its <i>place</i>, lists that in a bucket, and waits for the
 * places before it. A place comes free when its thread is served, gives up or dies with its node.
 * Whoever finds one free takes it off the list.
 */
public final class FairLine {
  private record Entry(long place, boolean isReader) {}

  /**
   * Work on a strand apart from the thread's own, so that it publishes nothing of the program's.
   */
  private interface Step<T, E extends Exception> {
    T run(Strand strand) throws E;
  }

  private final Node node = Shared.node();
  private final Handle owner;
  private final Handle bucket;

  /** The owner is the object whose lock a thread takes once it is served. */
  public FairLine(Handle owner) {
    this.owner = owner;
    bucket = node.handle(Ids.waits(Ids.named(owner.id())));
  }

  /** Returns false if the thread has the owner's lock in effect, or can take none. */
  public boolean mustQueue() {
    Strand strand = node.strand();
    return strand.holds.on(owner) == null
        && !strand.isInSnapshot()
        && strand.body() == null
        && !node.lookUps.isKeptByParent(strand, owner);
  }

  /** Tells whether a newcomer would pass nobody. A reader may pass other readers. */
  public boolean isEmptyFor(Mode mode) {
    List<Entry> all = read();
    return all != null && lastInTheWay(all, mode) == null;
  }

  public Place newPlace(Mode mode) {
    return new Place(mode);
  }

  /** One thread's place. Close it once the thread is served, or has given up. */
  public final class Place implements AutoCloseable {
    private final Mode mode;
    private final Strand holder = node.newStrand();
    private final Handle lock;

    private Place(Mode mode) {
      this.mode = mode;
      long random = ThreadLocalRandom.current().nextLong();
      lock = node.handle(Ids.named(Ids.of(random, Ids.partition(owner.id()))));
    }

    /**
     * Joins the line, and returns true at its head, or false if the attempt or the call gives up.
     */
    public <E extends Exception> boolean awaitTurn(HeapLock.Attempt<E> attempt) throws E {
      List<Entry> all = apart(holder, this::take) == null ? null : locked(Mode.WRITE, this::append);
      Set<Entry> before = all == null ? Set.of() : Set.copyOf(all);
      for (; all != null; all = read()) {
        Entry ahead = lastInTheWay(all.stream().filter(before::contains).toList(), mode);
        if (ahead == null) {
          return true;
        } else if (!pass(ahead, attempt)) {
          return false;
        }
      }
      return false;
    }

    private boolean take(Strand strand) {
      node.acquire(strand, lock, Mode.WRITE);
      return true;
    }

    private void append(Strand strand, List<Entry> all) {
      int entry = all.size() * ENTRY_SLOTS;
      node.set(strand, bucket, entry + OWNER, owner);
      node.set(strand, bucket, entry + KEY, lock.id());
      node.set(strand, bucket, entry + VALUE, mode == Mode.READ);
    }

    /** It waits for no outage to end. */
    @Override
    public void close() {
      if (holder.holds(lock)) {
        TimedCalls.unlessStalled(
            holder,
            () -> {
              node.releaseSpent(holder, lock);
              return true;
            });
      }
    }
  }

  /**
   * Returns the last of these that a thread must wait for, and drops the free ones that it meets.
   */
  private @Nullable Entry lastInTheWay(List<Entry> ahead, Mode mode) {
    List<Entry> free = new ArrayList<>();
    Entry found = null;
    boolean hasMetReader = false;
    for (int i = ahead.size() - 1; i >= 0 && found == null; i--) {
      Entry entry = ahead.get(i);
      boolean mayPass = mode == Mode.READ && entry.isReader;
      if (!(mayPass && hasMetReader) && this.<RuntimeException>pass(entry, HeapLock.unlessUsed())) {
        free.add(entry);
      } else if (mayPass) {
        hasMetReader = true;
      } else {
        found = entry;
      }
    }
    if (!free.isEmpty()) {
      locked(Mode.WRITE, (strand, all) -> remove(strand, all, free));
    }
    return found;
  }

  private void remove(Strand strand, List<Entry> all, List<Entry> free) {
    for (int i = all.size() - 1; i >= 0; i--) {
      if (free.contains(all.get(i))) {
        node.splice(strand, bucket, i * ENTRY_SLOTS, ENTRY_SLOTS, 0);
      }
    }
  }

  /** Returns whether the attempt finds a place free. */
  private <E extends Exception> boolean pass(Entry entry, HeapLock.Attempt<E> attempt) throws E {
    Handle place = node.handle(entry.place);
    Step<Boolean, E> step =
        strand -> {
          boolean isFree = attempt.take(node, strand, place, Mode.READ);
          if (isFree) {
            node.releaseSpent(strand, place);
          }
          return isFree;
        };
    return Boolean.TRUE.equals(apart(node.newStrand(), step));
  }

  private @Nullable List<Entry> read() {
    return locked(Mode.READ, (strand, all) -> {});
  }

  /** Returns the entries from before a change, or null if the program's call gives up. */
  private @Nullable List<Entry> locked(Mode mode, BiConsumer<Strand, List<Entry>> change) {
    return apart(
        node.newStrand(),
        strand -> {
          node.acquire(strand, bucket, mode);
          try {
            List<Entry> all = entriesOf(node.read(strand, bucket));
            change.accept(strand, all);
            return all;
          } finally {
            node.release(strand, bucket);
          }
        });
  }

  private static List<Entry> entriesOf(Slots version) {
    List<Entry> all = new ArrayList<>();
    for (int entry = 0; entry < version.length(); entry += ENTRY_SLOTS) {
      long place = (Long) requireNonNull(version.get(entry + KEY));
      all.add(new Entry(place, Boolean.TRUE.equals(version.get(entry + VALUE))));
    }
    return all;
  }

  /** Returns null if an interrupt or an outage ends the program's timed call. */
  private <T, E extends Exception> @Nullable T apart(Strand strand, Step<T, E> step) throws E {
    Patience patience = node.strand().stall.patience;
    try {
      return patience == null
          ? step.run(strand)
          : TimedCalls.<T, E>run(strand, patience.on(strand), () -> step.run(strand));
    } catch (HeapException e) {
      throw node.fail(node.strand(), e);
    }
  }
}
