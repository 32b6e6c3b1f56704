package io.oneheap.replication.election;

import io.oneheap.replication.base.ReplicaContext;
import io.oneheap.replication.base.Timing;
import io.oneheap.replication.block.Point;
import io.oneheap.replication.link.Link;
import io.oneheap.replication.link.Message.State;
import io.oneheap.replication.link.Message.Vote;
import io.oneheap.replication.link.SelfReport;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * Decides when to stand for a view; safety does not rest on it. A server stands only if enough
 * peers say that they too have no active, so one that is cut off disturbs nobody. The best placed
 * stands at once, and the others after a random wait, in case it cannot.
 *
 * <p>After a pause of the network or of both mirrors, the mirrors may meet before either meets a
 * healthy active. So a server that has lately heard nobody gives the missing one time to connect.
 */
public final class ElectionTrigger {
  private static final long NEVER = Long.MAX_VALUE;

  /** Long enough for a dial that was lost to be given up and made again. */
  private static final int RECONNECT_BEATS = 15;

  private static final Comparator<State> PREFERENCE =
      Comparator.<State, Boolean>comparing(state -> state.report().good())
          .thenComparing(state -> state.report().fit())
          .thenComparing(State::end)
          .thenComparing(state -> state.report().hasNodes());

  private final ReplicaContext context;
  private List<Integer> ranking = List.of(0, 1, 2);
  private long standNanos = NEVER;
  private long electableSinceNanos;

  public ElectionTrigger(ReplicaContext context) {
    this.context = context;
  }

  /** Lists the servers from the best placed, for when all else is equal. */
  public void rank(List<Integer> servers) {
    ranking = servers;
  }

  /** {@code inTouchNanos} is the time since this server was last paused or cut off. */
  public boolean shouldStand(State own, List<Link> links, long inTouchNanos) {
    SelfReport report = own.report();
    if (!report.leaderless()) {
      standNanos = NEVER;
      return false;
    }
    List<Link> willing =
        links.stream()
            .filter(link -> link.report().leaderless() && link.report().view() == report.view())
            .toList();
    Vote vote = new Vote(report.view(), report.good(), report.trust());
    int servers = context.servers().size();
    if (!Candidacy.carries(servers, vote, Candidacy.expected(willing, own.end()))) {
      standNanos = NEVER;
      if (willing.size() + 1 == servers) {
        checkDisks(vote, willing);
      }
      return false;
    }
    Timing timing = context.timing();
    if (standNanos == NEVER) {
      long waitNanos = timing.patienceNanos() / 4;
      standNanos = timing.nowNanos() + waitNanos + context.random().nextLong(waitNanos + 1);
      electableSinceNanos = timing.nowNanos();
    }
    // Further pauses do not prolong the wait, or a starved server would never stand.
    long waitedNanos = Math.max(inTouchNanos, timing.since(electableSinceNanos));
    if (links.size() + 1 < servers && waitedNanos < RECONNECT_BEATS * timing.beatNanos()) {
      return false;
    }
    boolean best =
        willing.size() == links.size() && willing.stream().noneMatch(link -> outranks(link, own));
    return best || timing.nowNanos() >= standNanos;
  }

  /** Says which server this one cannot go on without, if there is one. */
  public Optional<String> awaited(SelfReport own, List<Link> links) {
    if (!own.leaderless() || links.size() != 1) {
      return Optional.empty();
    }
    SelfReport other = links.get(0).report();
    if (!other.leaderless() || (own.good() && other.good())) {
      return Optional.empty();
    }
    int missing = 3 - context.self() - links.get(0).peer(); // The three indexes add up to 3.
    return Optional.of(
        ("Waiting for server %s. A server that has just started cannot know that its disk is"
                + " current until all three meet. Start the missing one, with an empty directory if"
                + " its disk is lost.")
            .formatted(context.servers().get(missing)));
  }

  private boolean outranks(Link link, State own) {
    int order = PREFERENCE.compare(link.state(), own);
    return order > 0
        || (order == 0 && ranking.indexOf(link.peer()) < ranking.indexOf(context.self()));
  }

  private void checkDisks(Vote own, List<Link> all) {
    Point anyEnd = new Point(Long.MAX_VALUE, 0);
    if (!Candidacy.carries(all.size() + 1, own, Candidacy.expected(all, anyEnd))) {
      context
          .warnings()
          .report(
              "disks",
              "Fewer than two servers hold the heap, so no view can start. Restore a disk, restart"
                  + " from the survivor, or create a heap if there has never been one.");
    }
  }
}
