package io.oneheap.replication.election;

import io.oneheap.replication.base.ReplicaContext;
import io.oneheap.replication.block.Point;
import io.oneheap.replication.link.Link;
import io.oneheap.replication.link.Message.Vote;
import io.oneheap.replication.link.Message.VoteRequest;
import io.oneheap.replication.storage.DiskTrust;
import java.util.ArrayList;
import java.util.List;

/**
 * One bid to lead one view. It asks once, on the links that are up at its start: every process that
 * votes was then alive, so none can have forgotten a promise that it made during the bid.
 */
public final class Candidacy {
  private final int servers;
  private final VoteRequest request;
  private final Vote own;
  private final long startNanos;
  private final List<Link> awaited;
  private final List<Vote> votes = new ArrayList<>();

  public Candidacy(ReplicaContext context, Vote own, Point end, List<Link> links) {
    this.servers = context.servers().size();
    this.request = new VoteRequest(own.view(), end);
    this.own = own;
    this.startNanos = context.timing().nowNanos();
    this.awaited = new ArrayList<>(links);
  }

  /** Returns whether two servers in good standing agree, or all do and enough disks are whole. */
  static boolean carries(int servers, Vote own, List<Vote> others) {
    if (carriesByStanding(servers, own, others)) {
      return true;
    }
    int weight =
        own.trust().weight() + others.stream().mapToInt(vote -> vote.trust().weight()).sum();
    return others.size() + 1 == servers && weight >= DiskTrust.ENOUGH_WEIGHT;
  }

  private static boolean carriesByStanding(int servers, Vote own, List<Vote> others) {
    return servers == 1 || (own.good() && others.stream().anyMatch(Vote::good));
  }

  /** Returns the votes to be expected from peers by a server whose log ends at {@code end}. */
  static List<Vote> expected(List<Link> links, Point end) {
    return links.stream()
        .filter(link -> link.isUp() && link.state().end().compareTo(end) <= 0)
        .map(Link::report)
        .map(report -> new Vote(report.view(), report.good(), report.trust()))
        .toList();
  }

  public long startNanos() {
    return startNanos;
  }

  public void requestVotes() {
    awaited.forEach(link -> link.send(request));
  }

  public void count(Link link, Vote vote) {
    if (vote.view() == own.view() && awaited.remove(link)) {
      votes.add(vote);
    }
  }

  public boolean isWon() {
    return carries(servers, own, votes);
  }

  /**
   * Of two voters in good standing, one has each held record, or has caught up from such a log. A
   * lone server has only its disk, which may be old.
   */
  public boolean keepsHeldRecords() {
    return servers > 1 && carriesByStanding(servers, own, votes);
  }

  public boolean isUnanimous() {
    return votes.size() + 1 == servers;
  }

  public boolean isHopeless() {
    List<Vote> possible = new ArrayList<>(votes);
    possible.addAll(expected(awaited, request.end()));
    return !carries(servers, own, possible);
  }
}
