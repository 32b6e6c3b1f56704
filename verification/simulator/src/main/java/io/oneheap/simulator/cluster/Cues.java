package io.oneheap.simulator.cluster;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Lets a fault be aimed. A cue is a message about to leave or reach a node, named as its method in
 * the protocol; a task that a server's disk is starting, named as its lane; or a thread in
 * mid-section.
 */
public final class Cues {
  public static final String INSIDE_A_LOCK = "inside a lock";

  private record Ambush(String cue, Predicate<String> hosts, Consumer<String> action) {}

  private final List<Ambush> ambushes = new ArrayList<>();

  /** Runs an action at the next such cue on any host, and gives it the host's name. */
  public void atNext(String cue, Consumer<String> action) {
    ambushes.add(new Ambush(cue, host -> true, action));
  }

  public void atNext(String cue, Object host, Runnable action) {
    ambushes.add(new Ambush(cue, host.toString()::equals, unused -> action.run()));
  }

  public void clear() {
    ambushes.clear();
  }

  public void reach(String cue, String host) {
    for (int i = 0; i < ambushes.size(); i++) {
      Ambush ambush = ambushes.get(i);
      if (ambush.cue.equals(cue) && ambush.hosts.test(host)) {
        ambushes.remove(i);
        ambush.action.accept(host);
        return;
      }
    }
  }
}
