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
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;

/**
 * The shipped calls that lacked a lock or a copy. Each has a strand of its own wait for that, while
 * the other calls go on, and then tries again.
 */
public final class SetAsideCalls {
  // A call tries again this often at most for a lock, and for a copy.
  private static final int TRIES = 3;
  static final int COPY_TRIES = 8;

  /** By now it gives up, and lets go of a lock that it has got. This also ends any deadlock. */
  private static final int PATIENCE_TICKS = 6;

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

  private final class Entry {
    final Strand strand = newStrand.apply(() -> due.add(this));
    final Lack lack;
    final Runnable resume;
    boolean isWaiting = true;
    int ticks;

    Entry(Lack lack, Runnable resume) {
      this.lack = lack;
      this.resume = resume;
    }
  }

  private final Function<Runnable, Strand> newStrand;
  private final SectionChecks checks;
  private final Locks locks;
  private final Sections sections;
  private final ObjectAccess objects;
  private final Drafting drafting;
  private final Set<Entry> entries = new LinkedHashSet<>();
  private final ArrayDeque<Entry> due = new ArrayDeque<>();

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

  /** Runs {@code resume} when the call can try again. */
  void add(Lack lack, Runnable resume) {
    Entry entry = new Entry(lack, resume);
    if (lack.mode == Mode.NONE) {
      lack.call.timesLackedCopy++;
    } else {
      lack.call.timesLackedLock++;
    }
    lack.call.fetcher = entry.strand;
    entries.add(entry);
    due.add(entry);
  }

  boolean hasDue() {
    return !due.isEmpty();
  }

  void advanceDue() {
    for (Entry entry; (entry = due.poll()) != null; ) {
      try {
        if (entry.isWaiting && attempt(entry.strand, entry.lack)) {
          entry.isWaiting = false;
          entry.resume.run();
        }
      } catch (HeapException e) {
        giveUp(entry, false);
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
    for (Entry entry : entries.isEmpty() ? List.<Entry>of() : List.copyOf(entries)) {
      if (++entry.ticks >= PATIENCE_TICKS) {
        giveUp(entry, true);
      }
    }
  }

  /** The calls came on a connection that has ended, so the stripe declines them. */
  void forgetAll(Membership owner) {
    entries.stream()
        .filter(entry -> entry.lack.call.membership == owner)
        .toList()
        .forEach(this::remove);
  }

  private void giveUp(Entry entry, boolean isLate) {
    if (entry.isWaiting) {
      entry.lack.giveUp(isLate);
    }
    remove(entry);
  }

  private void remove(Entry entry) {
    entries.remove(entry);
    drafting.dropDrafts(entry.strand); // A batch that fails leaves its heirs empty ones.
    if (entry.isWaiting) {
      entry.isWaiting = false;
      objects.cancel(entry.strand, entry.lack.missing);
    } else if (entry.strand.holds.count() > 0) {
      locks.exit(entry.strand, entry.strand.holds.all().get(0));
    }
  }
}
