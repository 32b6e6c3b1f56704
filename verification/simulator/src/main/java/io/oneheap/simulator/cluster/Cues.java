package io.oneheap.simulator.cluster;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.Consumer;

/**
 * Lets a fault be aimed. A cue is a message about to leave or reach a node, or to leave for another
 * stripe, named as its method in the protocol; a task that a server's disk is starting, named as
 * its lane; a server's tick; or a thread in mid-section.
 */
public final class Cues {
  public static final String INSIDE_A_LOCK = "inside a lock";
  public static final String TICK = "tick";

  private static final int NO_STRIPE = -1;

  private record Ambush(String cue, BiPredicate<String, Integer> places, Consumer<String> action) {}

  private final List<Ambush> ambushes = new ArrayList<>();

  /** Runs an action at the next such cue on any host, and gives it the host's name. */
  public void atNext(String cue, Consumer<String> action) {
    ambushes.add(new Ambush(cue, (host, stripe) -> true, action));
  }

  public void atNext(String cue, Object host, Runnable action) {
    ambushes.add(new Ambush(cue, (at, stripe) -> at.equals(host.toString()), at -> action.run()));
  }

  /** Waits for a message between a node and one stripe. */
  public void atNext(String cue, SimulatedNode node, int stripe, Runnable action) {
    ambushes.add(
        new Ambush(
            cue, (at, with) -> at.equals(node.host()) && with == stripe, at -> action.run()));
  }

  public void clear() {
    ambushes.clear();
  }

  public void reach(String cue, String host) {
    reach(cue, host, NO_STRIPE);
  }

  void reach(String cue, String host, int stripe) {
    for (int i = 0; i < ambushes.size(); i++) {
      Ambush ambush = ambushes.get(i);
      if (ambush.cue.equals(cue) && ambush.places.test(host, stripe)) {
        ambushes.remove(i);
        ambush.action.accept(host);
        return;
      }
    }
  }
}
