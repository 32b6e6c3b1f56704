package io.oneheap.replication;

import io.oneheap.replication.Message.Canvass;
import io.oneheap.replication.Message.Vote;
import java.util.ArrayList;
import java.util.List;

/**
 * One bid to lead one view. It asks once, on the links that are up at its start: every process that
 * votes was then alive, so none can have forgotten a promise that it made during the bid.
 */
final class Candidacy {
  private final int servers;
  private final Canvass canvass;
  private final Vote own;
  private final long startNanos;
  private final List<Link> awaited;
  private final List<Vote> votes = new ArrayList<>();

  Candidacy(Context context, Vote own, Point end, List<Link> links) {
    this.servers = context.servers().size();
    this.canvass = new Canvass(own.view(), end);
    this.own = own;
    this.startNanos = context.timing().nowNanos();
    this.awaited = new ArrayList<>(links);
  }

  /** Returns whether two servers in good standing agree, or all do and enough disks are whole. */
  static boolean carries(int servers, Vote own, List<Vote> others) {
    if (servers == 1 || (own.good() && others.stream().anyMatch(Vote::good))) {
      return true;
    }
    int weight = own.trust().weight + others.stream().mapToInt(vote -> vote.trust().weight).sum();
    return others.size() + 1 == servers && weight >= Trust.ENOUGH_WEIGHT;
  }

  /** Returns the votes to be expected from peers by a server whose log ends at {@code end}. */
  static List<Vote> expected(List<Link> links, Point end) {
    return links.stream()
        .filter(link -> link.isUp() && link.state().end().compareTo(end) <= 0)
        .map(Link::stance)
        .map(stance -> new Vote(stance.view(), stance.good(), stance.trust()))
        .toList();
  }

  long startNanos() {
    return startNanos;
  }

  void canvass() {
    awaited.forEach(link -> link.send(canvass));
  }

  void count(Link link, Vote vote) {
    if (vote.view() == own.view() && awaited.remove(link)) {
      votes.add(vote);
    }
  }

  boolean isWon() {
    return carries(servers, own, votes);
  }

  boolean isUnanimous() {
    return votes.size() + 1 == servers;
  }

  boolean isHopeless() {
    List<Vote> possible = new ArrayList<>(votes);
    possible.addAll(expected(awaited, canvass.end()));
    return !carries(servers, own, possible);
  }
}
