package io.oneheap.chaos.faults;

import io.oneheap.chaos.faults.Strike.Direction;
import io.oneheap.cluster.LocalServer;
import java.time.Duration;
import java.util.List;

/**
 * The faults. Each begins on a healthy cluster and harms one disk at most. One that endangers no
 * node must cause no exception.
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
  STORM;

  private static final int PAST_LEASE_MILLIS = 4500;
  private static final Duration PAST_HAND_OVER = Duration.ofSeconds(6);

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
      case DISK_DAMAGED -> {
        LocalServer server = strike.anyOf(strike.servers());
        strike.kill(server);
        strike.damage(server);
      }
      case ALL_SERVERS_KILLED -> {
        strike.servers().forEach(strike::kill);
        strike.blackOut(strike.seats(), 0, PAST_LEASE_MILLIS);
      }
      case TWO_SERVERS_GONE -> {
        killOrFreeze(strike, strike.mirror);
        strike.kill(strike.anyOf(List.of(strike.active, strike.otherMirror)));
        blackOutPastLeaseOrTimeout(strike, strike.seats());
      }
      case ACKNOWLEDGEMENTS_LOST -> loseAcknowledgements(strike);
      case RESETS -> resetOften(strike);
      case NODE_KILLED -> strike.kill(strike.victim);
      case NODE_FROZEN -> {
        strike.freeze(strike.victim);
        strike.pause(2000, 2 * PAST_LEASE_MILLIS);
      }
      case NODE_CUT_OFF -> {
        cutOff(strike, anyDirection(strike));
        blackOutPastLeaseOrTimeout(strike, List.of(strike.victim));
      }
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
    LocalServer successor = strike.currentActive();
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

  private static void resetOften(Strike strike) {
    for (int i = 0; i < 3; i++) {
      strike.reset(strike.anyOf(strike.seats()));
      strike.pause(0, 200);
      strike.reset(strike.anyOf(strike.servers()));
      strike.pause(0, 200);
    }
  }

  /** Faults on top of each other, and on servers that are still recovering. */
  private static void storm(Strike strike) {
    strike.endanger(strike.seats());
    LocalServer badDisk = strike.anyOf(strike.servers());
    for (int i = 0; i < 12; i++) {
      int first = strike.random.nextInt(Stage.SERVERS);
      LocalServer server = strike.servers().get(first);
      LocalServer next = strike.servers().get((first + 1) % Stage.SERVERS);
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
        case 6 -> strike.cut(List.of(seat), strike.servers(), anyDirection(strike));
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
    strike.cut(List.of(strike.victim), strike.servers(), direction);
  }

  private static void killOrFreeze(Strike strike, LocalServer server) {
    if (strike.random.nextBoolean()) {
      strike.kill(server);
    } else {
      strike.freeze(server);
    }
  }

  private static void blackOutPastLeaseOrTimeout(Strike strike, List<Stage.Seat> seats) {
    int pastTimeoutMillis = (int) Stage.TIMEOUT.toMillis() + PAST_LEASE_MILLIS;
    int millis = strike.random.nextInt(3) == 0 ? pastTimeoutMillis : PAST_LEASE_MILLIS;
    strike.blackOut(seats, millis - 500, millis);
  }
}
