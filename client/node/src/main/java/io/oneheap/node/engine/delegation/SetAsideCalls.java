package io.oneheap.node.engine.delegation;

import io.oneheap.HeapException;
import io.oneheap.node.engine.commit.Drafting;
import io.oneheap.node.engine.link.Membership;
import io.oneheap.node.engine.locks.Locks;
import io.oneheap.node.engine.sections.ObjectAccess;
import io.oneheap.node.engine.sections.Sections;
import io.oneheap.node.object.Handle;
import io.oneheap.node.section.SectionChecks;
import io.oneheap.node.section.Strand;
import io.oneheap.protocol.Mode;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The shipped calls that lacked a lock or a copy. A strand of their own waits for that, while the
 * other calls go on, and they then try again ahead of those.
 *
 * <p>The calls of one executor that lack the same lock share one {@link Fetch}, so that one run
 * serves them all. Only its first call uses up a try, and only that one is sent to take the locks
 * itself if the wait is in vain.
 */
public final class SetAsideCalls {
  // A call tries again this often at most for a lock, and for a copy.
  private static final int TRIES = 3;
  static final int COPY_TRIES = 8;

  /** A fetch waits this long, and keeps a lock for as long again. This ends any deadlock. */
  static final int PATIENCE_TICKS = 6;

  /** With no mode, what is missing is a copy. */
  record Lack(ServedCall call, Handle missing, Mode mode, String cause) {
    void giveUp(boolean isLate) {
      if (mode != Mode.NONE) {
        Replies.sendBack(call, cause);
      } else if (isLate) {
        Replies.handBack(call);
      } else {
        Replies.decline(call);
      }
    }
  }

  private record Wish(Handle served, Handle missing, Mode mode) {}

  /** One wait for a lock or a copy. It keeps a lock until its first call takes that over. */
  final class Fetch {
    private final Strand strand = newStrand.apply(() -> due.add(this));
    private final Lack lack;
    private final Wish wish;
    private final List<ServedCall> calls = new ArrayList<>(1);
    private final Consumer<Fetch> resume;
    private boolean isWaiting = true;
    private int ticks;

    private Fetch(Lack lack, Wish wish, Consumer<Fetch> resume) {
      this.lack = lack;
      this.wish = wish;
      this.resume = resume;
      calls.add(lack.call);
    }

    /** Returns its calls. No more join it. */
    List<ServedCall> close() {
      awaitedLocks.remove(wish, this);
      return calls;
    }

    boolean awaitsLock() {
      return isWaiting && lack.mode != Mode.NONE;
    }

    boolean hasLock() {
      return strand.holds.count() > 0;
    }
  }

  private final Function<Runnable, Strand> newStrand;
  private final SectionChecks checks;
  private final Locks locks;
  private final Sections sections;
  private final ObjectAccess objects;
  private final Drafting drafting;
  private final Set<Fetch> fetches = new LinkedHashSet<>();
  private final Map<Wish, Fetch> awaitedLocks = new HashMap<>();
  private final ArrayDeque<Fetch> due = new ArrayDeque<>();

  public SetAsideCalls(
      Function<Runnable, Strand> newStrand,
      SectionChecks checks,
      Locks locks,
      Sections sections,
      ObjectAccess objects,
      Drafting drafting) {
    this.newStrand = newStrand;
    this.checks = checks;
    this.locks = locks;
    this.sections = sections;
    this.objects = objects;
    this.drafting = drafting;
  }

  static boolean hasTriesLeft(ServedCall call, Mode lacked) {
    return lacked == Mode.NONE ? call.timesLackedCopy < COPY_TRIES : call.timesLackedLock < TRIES;
  }

  /**
   * Returns a fetch, which {@code resume} is given when its calls can try again. Null means that
   * the call has joined an earlier one.
   */
  @Nullable Fetch add(Handle served, Lack lack, Consumer<Fetch> resume) {
    Wish wish = new Wish(served, lack.missing, lack.mode);
    Fetch fetch = awaitedLocks.get(wish);
    if (fetch != null) {
      fetch.calls.add(lack.call);
      return null;
    }
    fetch = new Fetch(lack, wish, resume);
    if (lack.mode == Mode.NONE) {
      lack.call.timesLackedCopy++;
    } else {
      lack.call.timesLackedLock++;
      awaitedLocks.put(wish, fetch);
    }
    lack.call.fetcher = fetch.strand;
    fetches.add(fetch);
    due.add(fetch);
    return fetch;
  }

  boolean hasDue() {
    return !due.isEmpty();
  }

  void advanceDue() {
    for (Fetch fetch; (fetch = due.poll()) != null; ) {
      try {
        if (fetch.isWaiting && attempt(fetch.strand, fetch.lack)) {
          fetch.isWaiting = false;
          fetch.ticks = 0;
          fetch.resume.accept(fetch);
        }
      } catch (HeapException e) {
        giveUp(fetch, false);
      }
    }
  }

  private boolean attempt(Strand strand, Lack lack) {
    return lack.mode == Mode.NONE
        ? objects.read(strand, lack.missing, 0) != null
        : checks.finish(
            strand,
            checks.mayGoOn(strand, lack.missing)
                && sections.enter(strand, lack.missing, lack.mode));
  }

  void tick() {
    for (Fetch fetch : fetches.isEmpty() ? List.<Fetch>of() : List.copyOf(fetches)) {
      if (++fetch.ticks >= PATIENCE_TICKS) {
        giveUp(fetch, true);
      }
    }
  }

  /** The calls came on a connection that has ended, so the stripe declines them. */
  void forgetAll(Membership owner) {
    fetches.stream()
        .filter(fetch -> fetch.lack.call.membership == owner)
        .toList()
        .forEach(this::remove);
  }

  private void giveUp(Fetch fetch, boolean isLate) {
    if (fetch.isWaiting) {
      fetch.lack.giveUp(isLate);
      fetch.calls.stream().skip(1).forEach(Replies::handBack);
    }
    remove(fetch);
  }

  private void remove(Fetch fetch) {
    fetches.remove(fetch);
    awaitedLocks.remove(fetch.wish, fetch);
    drafting.dropDrafts(fetch.strand); // A batch that fails leaves its heirs empty ones.
    if (fetch.isWaiting) {
      fetch.isWaiting = false;
      objects.cancel(fetch.strand, fetch.lack.missing);
    } else if (fetch.strand.holds.count() > 0) {
      locks.exit(fetch.strand, fetch.strand.holds.all().get(0));
    }
  }
}
