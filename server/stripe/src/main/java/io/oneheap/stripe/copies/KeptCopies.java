package io.oneheap.stripe.copies;

import static io.oneheap.protocol.KeptRuns.ENTRY_NUMBERS;
import static io.oneheap.protocol.KeptRuns.LOCK;
import static io.oneheap.protocol.KeptRuns.OBJECTS;
import static io.oneheap.protocol.KeptRuns.RUN;

import io.oneheap.protocol.Ids;
import io.oneheap.protocol.KeptRuns;
import io.oneheap.stripe.commit.LatestChanges;
import io.oneheap.stripe.member.NodeStream;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.BitSet;
import java.util.function.LongPredicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes over the copies and covers that nodes keep from their last connections. A new active hears
 * of millions, so it looks up no object: it goes through the {@link LatestChanges} instead.
 */
public final class KeptCopies {
  private static final Logger LOG = LoggerFactory.getLogger(KeptCopies.class);
  private static final int FILTER_BITS = 1 << 19;

  private final CopyTracker tracker;
  private final Followers followers;
  private final Covers covers;
  private final LongList warming = new LongArrayList();

  KeptCopies(CopyTracker tracker, Followers followers, Covers covers) {
    this.tracker = tracker;
    this.followers = followers;
    this.covers = covers;
  }

  /**
   * Follows some {@link KeptRuns}. A batch that was logged before a cover began is applied before
   * the welcome, and until then no other node can have a lock that this one {@code writes}.
   */
  public void follow(NodeStream stream, long[] entries, LongPredicate writes) {
    NodeCopies node = tracker.of(stream);
    if (node.keptRuns == null) {
      node.keptRuns = new BitSet(FILTER_BITS);
    }
    warm(entries);
    for (int at = 0; at < entries.length; at += ENTRY_NUMBERS) {
      long run = entries[at + RUN];
      long objects = entries[at + OBJECTS];
      long lock = entries[at + LOCK];
      boolean isNew = !node.keptRuns.get(placeOf(run));
      node.keptRuns.set(placeOf(run));
      tracker.count(node, followers.addAll(run, objects, stream.number, isNew));
      if (lock != KeptRuns.NO_LOCK) {
        long covered = writes.test(lock) ? covers.adopt(run, objects, lock) : 0;
        if (covered != objects) {
          Ids.forEachInRun(run, objects & ~covered, stream.outbox.soon()::uncovered);
        }
      }
    }
  }

  private void warm(long[] entries) {
    for (int at = 0; at < entries.length; at += ENTRY_NUMBERS) {
      warming.add(entries[at + RUN]);
    }
    followers.warm(warming);
    warming.clear();
    for (int at = 0; at < entries.length; at += ENTRY_NUMBERS) {
      if (entries[at + LOCK] != KeptRuns.NO_LOCK) {
        warming.add(entries[at + RUN]);
      }
    }
    if (!warming.isEmpty()) {
      LOG.debug("A node names covers to keep");
      covers.warm(warming);
    }
    warming.clear();
  }

  /**
   * Invalidates those of the copies that were outdated after a stamp. Returns false if some may
   * have been missed.
   */
  public boolean catchUp(NodeStream stream, LatestChanges changes, long through) {
    NodeCopies node = tracker.of(stream);
    BitSet runs = node.keptRuns;
    node.keptRuns = null;
    long named = node.followed;
    boolean isComplete =
        runs != null
            && changes.forEachSince(
                through,
                id -> {
                  if (runs.get(placeOf(Ids.run(id)))) {
                    tracker.invalidateIfFollowed(node, id);
                  }
                });
    if (!isComplete) {
      LOG.debug("A node cannot keep its copies");
    } else if (node.followed < named) {
      LOG.debug("A node keeps its copies, but for some that it missed changes to");
    } else {
      LOG.debug("A node keeps all its copies");
    }
    return isComplete;
  }

  private static int placeOf(long run) {
    return (int) HashCommon.mix(run) & (FILTER_BITS - 1);
  }
}
