package io.oneheap.chaos.faults;

import io.oneheap.chaos.faults.Strike.Direction;
import io.oneheap.cluster.LocalServer;
import java.time.Duration;
import java.util.List;

/**
 * The faults. Each begins on a healthy cluster and harms at most one disk of a stripe. One that
 * endangers no node must cause no exception.
 */
public enum Scenario {
  ACTIVE_KILLED,
  ACTIVE_FROZEN,
  ACTIVE_ISOLATED,
  ACTIVE_STARVED,
  ACTIVE_LINKS_STALL,
  MIRROR_LOST,
  SERVER_RESTARTED,
  SERVERS_CUT,
  LAGGING_MIRROR_OUTLIVES_ACTIVE,
  TWO_FAILOVERS,
  DISK_WIPED,
  DISK_ROLLED_BACK,
  DISK_DAMAGED,
  ALL_SERVERS_KILLED,
  TWO_SERVERS_GONE,
  ACKNOWLEDGEMENTS_LOST,
  RESETS,
  NODE_KILLED,
  NODE_FROZEN,
  NODE_CUT_OFF,
  NODES_CUT_FROM_ACTIVE,
  NODE_DIES_WITH_ACTIVE,
  NODE_CUT_OFF_AS_ACTIVE_DIES,
  STORM,
  // The rest need several stripes.
  TWO_ACTIVES_LOST,
  MACHINE_LOST,
  STRIPE_DOWN,
  NODE_CUT_FROM_STRIPE,
  PARTS_LOST,
  STRIPES_CUT_APART,
  PARTITIONS_MOVED;

  private static final int PAST_LEASE_MILLIS = 4500;
  private static final Duration PAST_HAND_OVER = Duration.ofSeconds(6);

  /** Returns whether it can be played on a heap of so many stripes. */
  public boolean suits(int stripes) {
    return stripes > 1 || compareTo(STORM) <= 0;
  }

  void play(Strike strike) {
    switch (this) {
      case ACTIVE_KILLED -> {
        strike.kill(strike.active);
        strike.pause(0, 1500);
      }
      case ACTIVE_FROZEN -> {
        strike.freeze(strike.active);
        strike.pause(300, PAST_LEASE_MILLIS);
      }
      case ACTIVE_ISOLATED -> isolateActive(strike);
      case ACTIVE_STARVED -> strike.starve(strike.active, PAST_HAND_OVER);
      case ACTIVE_LINKS_STALL -> strike.stallLinks(strike.active, PAST_HAND_OVER);
      case MIRROR_LOST -> {
        killOrFreeze(strike, strike.mirror);
        strike.pause(300, 2000);
      }
      case SERVER_RESTARTED -> strike.stop(strike.anyOf(strike.servers()));
      case SERVERS_CUT -> cutServers(strike);
      case LAGGING_MIRROR_OUTLIVES_ACTIVE -> killActiveWhileMirrorLags(strike);
      case TWO_FAILOVERS -> failOverTwice(strike);
      case DISK_WIPED -> strike.wipe(strike.anyOf(strike.servers()));
      case DISK_ROLLED_BACK -> strike.rollBack(strike.anyOf(strike.servers()));
      case DISK_DAMAGED -> damageDisk(strike);
      case ALL_SERVERS_KILLED -> {
        strike.everyServer().forEach(strike::kill);
        strike.blackOut(strike.seats(), 0, PAST_LEASE_MILLIS);
      }
      case TWO_SERVERS_GONE -> {
        killOrFreeze(strike, strike.mirror);
        strike.kill(strike.anyOf(List.of(strike.active, strike.otherMirror)));
        blackOutStripe(strike, strike.seats());
      }
      case ACKNOWLEDGEMENTS_LOST -> loseAcknowledgements(strike);
      case RESETS -> resetOften(strike);
      case NODE_KILLED -> strike.kill(strike.victim);
      case NODE_FROZEN -> {
        strike.freeze(strike.victim);
        strike.pause(2000, 2 * PAST_LEASE_MILLIS);
      }
      case NODE_CUT_OFF -> blackOutNode(strike);
      case NODES_CUT_FROM_ACTIVE -> {
        strike.endanger(strike.seats());
        strike.cut(strike.seats(), List.of(strike.active), anyDirection(strike));
        strike.pause(1000, PAST_LEASE_MILLIS);
      }
      case NODE_DIES_WITH_ACTIVE -> {
        killOrFreeze(strike, strike.active);
        strike.kill(strike.victim);
        strike.pause(500, 2000);
      }
      case NODE_CUT_OFF_AS_ACTIVE_DIES -> {
        cutOff(strike, Direction.ALL);
        strike.kill(strike.active);
        strike.blackOut(List.of(strike.victim), 2000, 5000);
      }
      case STORM -> storm(strike);
      case TWO_ACTIVES_LOST -> loseTwoActives(strike);
      case MACHINE_LOST -> loseServerOfEachStripe(strike);
      case STRIPE_DOWN -> takeStripeDown(strike);
      case NODE_CUT_FROM_STRIPE -> cutNodeFromStripe(strike);
      case PARTS_LOST -> loseParts(strike);
      case STRIPES_CUT_APART -> cutStripesApart(strike);
      case PARTITIONS_MOVED -> strike.migration().thereAndBack();
    }
  }

  /** Nodes still reach the old active, which must acknowledge nothing more. */
  private static void isolateActive(Strike strike) {
    int ways = strike.random.nextInt(3);
    for (LocalServer mirror : List.of(strike.mirror, strike.otherMirror)) {
      if (ways != 0) {
        strike.cut(strike.active, mirror);
      }
      if (ways != 1) {
        strike.cut(mirror, strike.active);
      }
    }
    strike.pause(1500, PAST_LEASE_MILLIS);
    if (strike.random.nextBoolean()) {
      strike.reset(strike.active);
    }
  }

  /** Any two servers lose each other, one way or both. The third reaches both. */
  private static void cutServers(Strike strike) {
    LocalServer one = strike.anyOf(List.of(strike.active, strike.otherMirror));
    switch (strike.random.nextInt(3)) {
      case 0 -> strike.cut(one, strike.mirror);
      case 1 -> strike.cut(strike.mirror, one);
      default -> strike.cutBothWays(one, strike.mirror);
    }
    strike.pause(1500, PAST_LEASE_MILLIS);
  }

  private static void killActiveWhileMirrorLags(Strike strike) {
    strike.cutBothWays(strike.active, strike.mirror);
    strike.pause(200, 1500);
    strike.kill(strike.active);
    strike.pause(500, 1500);
  }

  /** The second active dies while nodes check in, and perhaps before the first is back. */
  private static void failOverTwice(Strike strike) {
    strike.endanger(strike.seats());
    strike.kill(strike.active);
    strike.restart(strike.active);
    LocalServer successor = strike.currentActive(strike.active.stripe());
    strike.pause(0, 200);
    strike.kill(successor);
    strike.pause(0, 1500);
  }

  /** Batches are saved but no node hears so, and all must be sent again. */
  private static void loseAcknowledgements(Strike strike) {
    strike.cut(strike.seats(), List.of(strike.active), Direction.REPLIES);
    strike.pause(50, 300);
    if (strike.random.nextBoolean()) {
      strike.kill(strike.active);
    }
    strike.seats().forEach(strike::reset);
  }

  private static void damageDisk(Strike strike) {
    LocalServer server = strike.anyOf(strike.servers());
    strike.kill(server);
    strike.damage(server);
  }

  private static void blackOutNode(Strike strike) {
    cutOff(strike, anyDirection(strike));
    int millis = pastLeaseOrTimeoutMillis(strike);
    strike.blackOut(List.of(strike.victim), millis - 500, millis);
  }

  private static void loseTwoActives(Strike strike) {
    LocalServer second = strike.currentActive(strike.anotherStripe());
    killOrFreeze(strike, strike.active);
    killOrFreeze(strike, second);
    strike.pause(300, PAST_LEASE_MILLIS);
  }

  private static void takeStripeDown(Strike strike) {
    strike.servers().forEach(server -> killOrFreeze(strike, server));
    blackOutStripe(strike, strike.seats());
  }

  private static void cutNodeFromStripe(Strike strike) {
    strike.cut(List.of(strike.victim), strike.servers(), anyDirection(strike));
    blackOutStripe(strike, List.of(strike.victim));
  }

  private static void loseServerOfEachStripe(Strike strike) {
    boolean withDisks = strike.random.nextBoolean();
    for (int stripe = 0; stripe < strike.stripes(); stripe++) {
      LocalServer server = strike.anyOf(strike.servers(stripe));
      if (withDisks) {
        strike.wipe(server);
      } else {
        killOrFreeze(strike, server);
      }
    }
    strike.pause(300, 2000);
  }

  /** A node dies when some stripes have its parts or outcomes, and one never will. */
  private static void loseParts(Strike strike) {
    strike.cut(List.of(strike.victim), strike.servers(), anyDirection(strike));
    strike.pause(0, 150);
    strike.kill(strike.victim);
    strike.reset(strike.victim);
    if (strike.random.nextBoolean()) {
      strike.kill(strike.currentActive(strike.anotherStripe()));
    }
    strike.pause(0, 1500);
  }

  /** Nodes still reach every stripe. If one dies, its parts stay undecided until the cut heals. */
  private static void cutStripesApart(Strike strike) {
    int ways = strike.random.nextInt(3);
    int chosen = strike.active.stripe();
    for (int other = 0; other < strike.stripes(); other++) {
      if (other != chosen && ways != 0) {
        strike.cutStripes(chosen, other);
      }
      if (other != chosen && ways != 1) {
        strike.cutStripes(other, chosen);
      }
    }
    strike.pause(200, 1000);
    if (strike.random.nextBoolean()) {
      loseParts(strike);
    }
    strike.pause(1500, PAST_LEASE_MILLIS);
  }

  private static void resetOften(Strike strike) {
    for (int i = 0; i < 3; i++) {
      strike.reset(strike.anyOf(strike.seats()));
      strike.pause(0, 200);
      strike.reset(strike.anyOf(strike.everyServer()));
      strike.pause(0, 200);
    }
  }

  /** Faults on top of each other, and on servers that are still recovering. */
  private static void storm(Strike strike) {
    strike.endanger(strike.seats());
    LocalServer badDisk = strike.anyOf(strike.servers());
    List<LocalServer> servers = strike.everyServer();
    for (int i = 0; i < 12; i++) {
      int first = strike.random.nextInt(servers.size());
      LocalServer server = servers.get(first);
      LocalServer next = servers.get((first + 1) % servers.size());
      Stage.Seat seat = strike.anyOf(strike.seats());
      switch (strike.random.nextInt(10)) {
        case 0 -> {
          strike.kill(server);
          strike.restart(server);
        }
        case 1 -> {
          strike.wipe(badDisk);
          strike.restart(badDisk);
        }
        case 2 -> strike.freeze(server);
        case 3 -> strike.freeze(seat);
        case 4 -> strike.cut(server, next);
        case 5 -> strike.cut(next, server);
        case 6 -> strike.cut(List.of(seat), strike.servers(server.stripe()), anyDirection(strike));
        case 7 -> strike.reset(server);
        default -> strike.healAndThaw();
      }
      strike.pause(0, 1200);
    }
  }

  private static Direction anyDirection(Strike strike) {
    return strike.anyOf(List.of(Direction.values()));
  }

  private static void cutOff(Strike strike, Direction direction) {
    strike.cut(List.of(strike.victim), strike.everyServer(), direction);
  }

  private static void killOrFreeze(Strike strike, LocalServer server) {
    if (strike.random.nextBoolean()) {
      strike.kill(server);
    } else {
      strike.freeze(server);
    }
  }

  private static void blackOutStripe(Strike strike, List<Stage.Seat> seats) {
    int millis = pastLeaseOrTimeoutMillis(strike);
    strike.blackOutStripe(seats, millis - 500, millis);
  }

  private static int pastLeaseOrTimeoutMillis(Strike strike) {
    int pastTimeoutMillis = (int) Stage.TIMEOUT.toMillis() + PAST_LEASE_MILLIS;
    return strike.random.nextInt(3) == 0 ? pastTimeoutMillis : PAST_LEASE_MILLIS;
  }
}
