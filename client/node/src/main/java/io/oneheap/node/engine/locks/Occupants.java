package io.oneheap.node.engine.locks;

import io.oneheap.node.object.Handle;
import io.oneheap.node.section.Hold;
import io.oneheap.node.section.Listing;
import io.oneheap.node.section.Strand;
import io.oneheap.protocol.Mode;
import io.oneheap.protocol.NodeReport.Use;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Knows which strands hold or await a lock, for operators who ask. A strand leaves the list only on
 * a tick, and holds are dated by the tick, so taking a free lock costs one test and no clock.
 */
public final class Occupants {
  private static final int MAX_QUESTIONS = 64;

  /** Only a listed strand may use lanes, so one that has often locked stays for this long. */
  private static final int MAX_IDLE_TICKS = 20;

  /** Something that a stripe has asked. */
  public sealed interface Question {
    int stripe();
  }

  /** An operator's question, and whether it is about threads too. */
  public record ForReport(int stripe, long ticket, boolean threads) implements Question {}

  /** Another node's question about a lock that it has long waited for. */
  public record ForHold(int stripe, long lock, long asker) implements Question {}

  /** What a strand held and awaited at one instant. An executor between runs has no thread. */
  public record Sighting(@Nullable Thread thread, List<Use> uses) {}

  private final List<Strand> strands = new ArrayList<>();

  /** Those that hold nothing and are queued. There may be very many, so no tick walks them. */
  private final Set<Strand> queued = new LinkedHashSet<>();

  private final ArrayDeque<Question> questions = new ArrayDeque<>();
  private final LongSupplier clock;
  private @Nullable Strand inspector;

  private long writeAcquisitions;

  volatile long tickedAtNanos;

  public Occupants(LongSupplier clock) {
    this.clock = clock;
    this.tickedAtNanos = clock.getAsLong();
  }

  /** Returns a view of the strands that hold a lock, and of some others. */
  public List<Strand> strands() {
    return Collections.unmodifiableList(strands);
  }

  void add(Strand strand) {
    if (strand.holds.listing.list()) {
      strands.add(strand);
      if (!queued.isEmpty()) {
        queued.remove(strand);
      }
    }
  }

  /** Call this before the strand is queued. */
  void waits(Strand strand, Handle lock) {
    if (!strand.waiter.awaitsLock() || !Objects.equals(lock, strand.waiter.awaited)) {
      strand.waiter.awaited = lock;
      strand.waiter.awaitedSinceNanos = clock.getAsLong();
    }
  }

  /**
   * A strand whose call has gone to a lock's holder waits for that lock, as its program sees it.
   */
  public void calls(Strand strand, Handle lock) {
    add(strand);
    waits(strand, lock);
    strand.waiter.hasCalled = true;
    strand.waiter.awaitsPlace = false;
  }

  /** So does one whose call cannot leave yet. */
  public void awaitsPlace(Strand strand, Handle lock) {
    calls(strand, lock);
    strand.waiter.awaitsPlace = true;
  }

  public void stopsAwaitingPlace(Strand strand) {
    if (strand.waiter.awaitsPlace) {
      strand.waiter.awaitsPlace = false;
      add(strand); // So that the next tick forgets it.
    }
  }

  public void tick() {
    tickedAtNanos = clock.getAsLong();
    strands.removeIf(this::leaves);
  }

  private boolean leaves(Strand strand) {
    Listing listing = strand.holds.listing;
    boolean isQueued =
        (strand.waiter.queuedFor != Mode.NONE || strand.waiter.awaitsPlace)
            && strand.holds.count() == 0;
    boolean isIdle = listing.isIdleAfterTick(MAX_IDLE_TICKS) && !strand.waiter.awaitsLock();
    if (!strand.waiter.awaitsLock()) {
      strand.waiter.awaited = null; // It would keep the object from being collected.
    }
    boolean leaves = (isQueued || isIdle) && listing.unlistUnlessInside(strand.holds);
    if (isQueued) {
      queued.add(strand);
    }
    writeAcquisitions += listing.takeWriteEntries();
    return leaves;
  }

  public long writeAcquisitions() {
    for (Strand strand : strands) {
      writeAcquisitions += strand.holds.listing.takeWriteEntries();
    }
    return writeAcquisitions;
  }

  public void onQuestion(Question question) {
    if (inspector != null && questions.size() < MAX_QUESTIONS) {
      questions.add(question);
      inspector.wake();
    }
  }

  /** Returns the next question, or null; the strand is woken when one comes. */
  public @Nullable Question nextQuestion(Strand strand) {
    inspector = strand;
    return questions.poll();
  }

  void forEachHold(Consumer<Hold> action) {
    strands.forEach(strand -> strand.holds.snapshot().forEach(action));
  }

  public @Nullable Sighting oldestHolderOf(long lock) {
    long nowNanos = clock.getAsLong();
    Sighting oldest = null;
    for (Strand strand : strands) {
      for (Hold hold : strand.holds.snapshot()) {
        long ageNanos = nowNanos - hold.sinceNanos;
        if (hold.lock.handle.id() == lock
            && (oldest == null || ageNanos > oldest.uses().get(0).ageNanos())) {
          oldest =
              new Sighting(
                  threadOf(strand), List.of(use(hold.lock.handle, hold.mode, true, ageNanos)));
        }
      }
    }
    return oldest;
  }

  /** Returns the strands that hold or await a lock, and some others. */
  List<Strand> all() {
    return Stream.concat(strands.stream(), queued.stream()).toList();
  }

  public List<Sighting> sightings() {
    long nowNanos = clock.getAsLong();
    List<Sighting> sightings = new ArrayList<>();
    for (Strand strand : all()) {
      List<Use> uses = new ArrayList<>();
      for (Hold hold : strand.holds.snapshot()) {
        uses.add(use(hold.lock.handle, hold.mode, true, nowNanos - hold.sinceNanos));
      }
      if (strand.waiter.awaited != null && strand.waiter.awaitsLock()) {
        uses.add(
            use(
                strand.waiter.awaited,
                strand.waiter.hasCalled ? Mode.WRITE : strand.waiter.queuedFor,
                false,
                nowNanos - strand.waiter.awaitedSinceNanos));
      }
      if (!uses.isEmpty()) {
        sightings.add(new Sighting(threadOf(strand), uses));
      }
    }
    return sightings;
  }

  private static @Nullable Thread threadOf(Strand strand) {
    Supplier<@Nullable Thread> standsFor = strand.standsFor;
    Thread other = standsFor == null ? null : standsFor.get();
    return other != null ? other : strand.thread;
  }

  private static Use use(Handle lock, Mode mode, boolean held, long ageNanos) {
    // A named lock has no object, and its handle keeps the name instead.
    return new Use(
        lock.id(), mode, held, ageNanos, lock.instance() instanceof String name ? name : null);
  }
}
