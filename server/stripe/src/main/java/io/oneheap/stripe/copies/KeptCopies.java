package io.oneheap.stripe.copies;

import static io.oneheap.protocol.KeptRuns.ENTRY_NUMBERS;
import static io.oneheap.protocol.KeptRuns.OBJECTS;
import static io.oneheap.protocol.KeptRuns.RUN;

import io.oneheap.protocol.KeptRuns;
import io.oneheap.protocol.RunFilter;
import io.oneheap.stripe.commit.LatestChanges;
import io.oneheap.stripe.member.NodeStream;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes over the copies that nodes keep from their last connections. A new active hears of
 * millions, so it looks up no object: it goes through the {@link LatestChanges} instead.
 *
 * <p>A check-in has only a filter of its node's {@link UnnamedCopies}. Their names are asked for
 * after the welcome, from a few nodes at a time. Below the third level, the check-in has the names.
 *
 * <p>It is the back's.
 */
public final class KeptCopies {
  private static final Logger LOG = LoggerFactory.getLogger(KeptCopies.class);

  /**
   * So many slices are on their way at once. The next is asked for as one ends, so naming takes its
   * turn with the requests, and all the time that they leave.
   */
  private static final int OPEN_SLICES = 16;

  /** A slice that is so late no longer counts as open, or a few slow nodes would stop the rest. */
  private static final long LATE_NANOS = 100_000_000;

  private static final int RUNS_IN_CHECK_IN = 1 << 14;

  private final CopyTracker tracker;
  private final Followers followers;
  private final LongSupplier nanos;
  private final LongList warming = new LongArrayList();

  /** In order of check-in. The first are served first, so that there are ever fewer. */
  private final List<UnnamedCopies> unnamed = new ArrayList<>();

  private final FilterBank<UnnamedCopies> filters = new FilterBank<>();
  private long invalidations;

  KeptCopies(CopyTracker tracker, Followers followers, LongSupplier nanos) {
    this.tracker = tracker;
    this.followers = followers;
    this.nanos = nanos;
  }

  /** Begins to count a node as a follower of all that passes a filter. */
  public void presume(NodeStream stream, RunFilter filter) {
    NodeCopies node = tracker.of(stream);
    node.keptRuns = filter;
    node.unnamed = new UnnamedCopies(node, filter);
    unnamed.add(node.unnamed);
    filters.add(node.unnamed, filter);
  }

  /**
   * Invalidates those of the copies that were outdated after a stamp. Returns false if some may
   * have been missed.
   */
  public boolean catchUp(NodeStream stream, LatestChanges changes, long through) {
    NodeCopies node = tracker.of(stream);
    RunFilter runs = node.keptRuns;
    node.keptRuns = null;
    boolean isComplete =
        runs != null
            && changes.forEachSince(
                through,
                id -> {
                  if (runs.mayHave(RunFilter.hashOf(id))) {
                    tracker.invalidateIfFollowed(node, id);
                  }
                });
    LOG.debug(isComplete ? "A node keeps its copies" : "A node cannot keep its copies");
    return isComplete;
  }

  /** Keeps {@link #OPEN_SLICES} on their way. */
  void askForNames() {
    long now = unnamed.isEmpty() ? 0 : nanos.getAsLong();
    int open = 0;
    for (UnnamedCopies copies : unnamed) {
      open += copies.isAsked && now - copies.askedAtNanos < LATE_NANOS ? 1 : 0;
    }
    for (int i = 0; i < unnamed.size() && open < OPEN_SLICES; i++) {
      UnnamedCopies copies = unnamed.get(i);
      if (!copies.isAsked && copies.node.stream.isWelcomed()) {
        open++;
        copies.isAsked = true;
        copies.askedAtNanos = now;
        copies.node.stream.outbox.now().nameCopies();
      }
    }
  }

  /** Follows some {@link KeptRuns}. */
  public void follow(NodeStream stream, long[] entries) {
    NodeCopies node = tracker.of(stream);
    UnnamedCopies presumed = node.unnamed;
    if (presumed == null && node.keptRuns == null) {
      node.keptRuns = new RunFilter(RUNS_IN_CHECK_IN);
    }
    warm(entries);
    for (int at = 0; at < entries.length; at += ENTRY_NUMBERS) {
      long run = entries[at + RUN];
      long objects = entries[at + OBJECTS];
      if (presumed != null) {
        objects = presumed.stillGood(run, objects);
      } else {
        Objects.requireNonNull(node.keptRuns).add(run);
      }
      if (objects != 0 && presumed != null && presumed.follow(run)) {
        tracker.count(node, followers.addFirst(run, objects, stream.number));
      } else if (objects != 0) {
        tracker.count(node, followers.addAll(run, objects, stream.number));
      }
    }
  }

  private void warm(long[] entries) {
    for (int at = 0; at < entries.length; at += ENTRY_NUMBERS) {
      warming.add(entries[at + RUN]);
    }
    followers.warm(warming);
    warming.clear();
  }

  /** Ends a slice of names. After the last, the node follows only what it has named. */
  public void endSlice(NodeStream stream, boolean isLast) {
    NodeCopies node = tracker.of(stream);
    Objects.requireNonNull(node.unnamed).isAsked = false;
    if (isLast) {
      LOG.debug("A node has named its copies");
      forget(node);
    }
    askForNames();
  }

  void forget(NodeCopies node) {
    if (node.unnamed != null) {
      unnamed.remove(node.unnamed);
      filters.remove(node.unnamed);
    }
    node.unnamed = null;
  }

  /** Invalidates the unnamed copies of all but one connection. Returns whether there may be any. */
  boolean outdate(long id, int kept) {
    if (unnamed.isEmpty()) {
      return false;
    }
    long before = invalidations;
    long hash = RunFilter.hashOf(id);
    filters.forEachPassing(
        hash,
        copies -> {
          if (copies.node.stream.number != kept && copies.remove(id, hash)) {
            LOG.debug("A copy that is yet to be named is invalidated");
            tracker.tellOutdated(copies.node, id);
            invalidations++;
          }
        });
    return invalidations > before;
  }

  /** Reports the nodes that may have an unnamed copy of an object. */
  void forEachHolder(long id, Consumer<NodeCopies> action) {
    long hash = RunFilter.hashOf(id);
    filters.forEachPassing(
        hash,
        copies -> {
          if (copies.mayInclude(id, hash)) {
            action.accept(copies.node);
          }
        });
  }
}
