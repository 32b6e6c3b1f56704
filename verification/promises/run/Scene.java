package promises.run;

import static promises.run.Shell.must;
import static promises.run.Shell.note;
import static promises.run.Shell.now;
import static promises.run.Shell.signal;
import static promises.run.Shell.sleep;

import java.util.Arrays;
import java.util.List;
import java.util.Random;

/** The victims that were drawn for one fault, and what all faults do to them. */
final class Scene {
  static final int ALL = -1;

  final Random random;
  final int stripe;
  final List<Server> servers;
  final Server active, mirror, other;
  final Node node;
  final long start;

  Scene(Random random, int stripe) throws Exception {
    this(random, stripe, Node.writers());
  }

  Scene(Random random, int stripe, List<? extends Node> nodes) throws Exception {
    this.random = random;
    this.stripe = stripe;
    servers = Cluster.byRole(stripe);
    int which = random.nextInt(2);
    active = servers.get(0);
    mirror = servers.get(1 + which);
    other = servers.get(2 - which);
    node = nodes.get(random.nextInt(nodes.size()));
    start = now();
  }

  List<Server> mirrors() {
    return List.of(mirror, other);
  }

  void pause(int least, int most) throws InterruptedException {
    sleep(least + random.nextInt(most - least + 1));
  }

  /**
   * Notes that, from the fault's start until now, this node may have been kept from this stripe.
   */
  void away(int node, int stripe, String why) {
    away(node, stripe, start, why);
  }

  static void away(int node, int stripe, long from, String why) {
    note("away", node, stripe, from, now(), why);
  }

  /** Notes that it certainly was, for all the time from then until now. */
  static void refuse(int node, int stripe, long from) {
    note("refuse", node, stripe, from, now());
  }

  static void freeze(Party... parties) throws Exception {
    signal("STOP", processes(parties));
  }

  static void thaw(Party... parties) throws Exception {
    signal("CONT", processes(parties));
  }

  static void kill(Party... parties) throws Exception {
    for (Party party : parties) {
      if (party instanceof Server server) {
        server.ended |= server.isAlive();
      }
      party.process.destroyForcibly();
    }
    for (Party party : parties) {
      party.process.waitFor();
    }
  }

  static void wipe(Server server) throws Exception {
    kill(server);
    must("rm", "-rf", server.disk());
  }

  private static List<Process> processes(Party... parties) {
    return Arrays.stream(parties).map(party -> party.process).toList();
  }
}
