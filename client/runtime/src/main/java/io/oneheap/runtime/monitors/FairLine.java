package io.oneheap.runtime.monitors;

import static io.oneheap.protocol.BucketLayout.ENTRY_SLOTS;
import static io.oneheap.protocol.BucketLayout.KEY;
import static io.oneheap.protocol.BucketLayout.OWNER;
import static io.oneheap.protocol.BucketLayout.VALUE;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.oneheap.BatchRefusedException;
import io.oneheap.node.api.Node;
import io.oneheap.node.object.Handle;
import io.oneheap.node.object.Slots;
import io.oneheap.node.section.Strand;
import io.oneheap.protocol.Ids;
import io.oneheap.protocol.Mode;
import io.oneheap.runtime.sharing.Shared;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The threads, on all nodes, that wait for one fair lock, semaphore or end of a queue, in order.
 * Not for programs.
 *
 * <p>Each holds a lock of its own as its <i>place</i>, lists that in a bucket, and waits for the
 * places before it. A place comes free when its thread is served, gives up or dies with its node.
 * Whoever finds one free takes it off the list.
 *
 * <p>Listing a place needs locks that a slow node may have, so threads list theirs in any order.
 * The line's order is that of the <i>numbers</i> with which the stripe granted the places. The
 * {@link Lobby} keeps a thread from being served before one with a lower number is listed.
 */
public final class FairLine {
  private record Entry(long place, long number, boolean isReader) {}

  private final Node node = Shared.node();
  private final Handle owner;
  private final Handle lobbyLock;
  private final Handle bucket;
  private boolean mayGoUnlisted;

  /** The owner is the object whose lock a thread takes once it is served. */
  public FairLine(Handle owner) {
    this.owner = owner;
    lobbyLock = node.handle(Ids.named(owner.id()));
    bucket = node.handle(Ids.waits(lobbyLock.id()));
  }

  /** Has a thread wait unlisted if a full store refuses its entry. Later ones may then pass it. */
  public FairLine evenInFullStore() {
    mayGoUnlisted = true;
    return this;
  }

  /** Returns false if the thread has the owner's lock in effect, or can take none. */
  public boolean mustQueue() {
    Strand strand = node.strand();
    return !strand.locks().include(owner)
        && !strand.isInSnapshot()
        && strand.body() == null
        && !node.lookUps.isKeptByParent(strand, owner);
  }

  /** Tells whether a newcomer would pass nobody. A reader may pass other readers. */
  public boolean isEmptyFor(Mode mode) {
    List<Entry> all = read();
    return all != null && lastInTheWay(all, mode) == null;
  }

  /** Counts the threads that wait. */
  public long length() {
    return requireNonNullElse(read(), List.<Entry>of()).stream()
        .filter(entry -> !this.<RuntimeException>pass(entry, HeapLock.unlessUsed()))
        .count();
  }

  /** Tells, with no message to another node, that nobody waits and the owner's grant is here. */
  boolean isQuietFor(Mode mode) {
    return node.lookUps.hasUncontestedGrant(owner, mode)
        && node.lookUps.hasUncontestedGrant(bucket, Mode.READ)
        && List.of().equals(read());
  }

  /** Has the line be quiet on no other node, so that readers there take numbers too. */
  void announceWriter() {
    node.request(bucket, Mode.WRITE);
  }

  /** Takes a number, or returns null if the call gives up. */
  public <E extends Exception> @Nullable Place arrive(Mode mode, HeapLock.Attempt<E> attempt)
      throws E {
    Place place = new Place(mode);
    boolean hasArrived = false;
    try {
      boolean hasNumber = Apart.run(place.holder, place::take) != null;
      if (hasNumber
          && mustQueue()) { // Otherwise those in the lobby may be waiting for this thread.
        place.lobby.enter(attempt);
      }
      hasArrived = hasNumber;
      return hasArrived ? place : null;
    } finally {
      if (!hasArrived) {
        place.close();
      }
    }
  }

  /** One thread's place. Close it once the thread is served, or has given up. */
  public final class Place implements AutoCloseable {
    private final Mode mode;
    private final Strand holder = node.newStrand();
    private final Lobby lobby = new Lobby(lobbyLock);
    private final Handle lock;
    private long number;
    private boolean isListed;

    private Place(Mode mode) {
      this.mode = mode;
      long random = ThreadLocalRandom.current().nextLong();
      lock = node.handle(Ids.named(Ids.of(random, Ids.partition(owner.id()))));
    }

    public FairLine line() {
      return FairLine.this;
    }

    /**
     * Joins the line, and returns true at its head, or false if the attempt or the call gives up.
     */
    public <E extends Exception> boolean awaitTurn(HeapLock.Attempt<E> attempt) throws E {
      if (!list() || !lobby.awaitOthers(attempt)) {
        return false;
      }
      for (List<Entry> all = read(); all != null; all = read()) {
        Entry ahead = lastAhead(all);
        if (ahead == null) {
          return true;
        } else if (!pass(ahead, attempt)) {
          return false;
        }
      }
      return false;
    }

    /**
     * Tells a thread that has just taken the lock whether it has passed nobody. If it has, it is
     * listed before it lets go, so that no later thread misses it.
     */
    boolean confirmTurn() {
      // Since the lock is taken, those in the lobby wait only for messages.
      List<Entry> all = lobby.awaitOthers(HeapLock.PATIENTLY) ? read() : null;
      if (all != null && lastAhead(all) != null) {
        list();
        return false;
      }
      return all != null;
    }

    private @Nullable Entry lastAhead(List<Entry> all) {
      return lastInTheWay(
          all.stream()
              .filter(entry -> entry.number < number)
              .sorted(Comparator.comparingLong(Entry::number))
              .toList(),
          mode);
    }

    /** No other node knows of this lock, so none can delay its grant. */
    private boolean take(Strand strand) {
      node.acquire(strand, lock, Mode.WRITE);
      number = strand.locks().tokenOf(lock);
      return true;
    }

    private boolean list() {
      isListed = isListed || locked(Mode.WRITE, this::append) != null;
      return isListed;
    }

    private void append(Strand strand, List<Entry> all) {
      int entry = all.size() * ENTRY_SLOTS;
      node.set(strand, bucket, entry + OWNER, owner);
      node.set(strand, bucket, entry + KEY, lock.id());
      node.set(strand, bucket, entry + VALUE, mode == Mode.READ ? -number : number);
    }

    @Override
    public void close() {
      lobby.leave();
      Apart.leave(holder, lock);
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
    return Apart.pass(node.handle(entry.place), Mode.READ, attempt);
  }

  private @Nullable List<Entry> read() {
    return locked(Mode.READ, (strand, all) -> {});
  }

  /** Returns the entries from before a change, or null if the program's call gives up. */
  private @Nullable List<Entry> locked(Mode mode, BiConsumer<Strand, List<Entry>> change) {
    return Apart.run(
        node.newStrand(),
        strand -> {
          List<Entry> all = List.of();
          try {
            node.acquire(strand, bucket, mode);
            try {
              all = entriesOf(node.read(strand, bucket));
              change.accept(strand, all);
            } finally {
              node.release(strand, bucket);
            }
          } catch (BatchRefusedException e) {
            if (!mayGoUnlisted) {
              throw e;
            }
          }
          return all;
        });
  }

  private static List<Entry> entriesOf(Slots version) {
    List<Entry> all = new ArrayList<>();
    for (int entry = 0; entry < version.length(); entry += ENTRY_SLOTS) {
      long place = (Long) requireNonNull(version.get(entry + KEY));
      // A reader's number is negated. An entry of an older format has none, and its place is free.
      long number = version.get(entry + VALUE) instanceof Long stored ? stored : 0;
      all.add(new Entry(place, Math.abs(number), number < 0));
    }
    return all;
  }
}
