package io.oneheap.simulator;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Lets a fault be aimed. A moment is a message about to leave or reach a node, named as its method
 * in the protocol; a task that a server's disk is starting, named as its lane; or a thread in
 * mid-section.
 */
final class Moments {
  static final String INSIDE_A_LOCK = "inside a lock";

  private record Ambush(String moment, Predicate<String> hosts, Consumer<String> action) {}

  private final List<Ambush> ambushes = new ArrayList<>();

  /** Runs an action at the next such moment on any host, and gives it the host's name. */
  void atNext(String moment, Consumer<String> action) {
    ambushes.add(new Ambush(moment, host -> true, action));
  }

  void atNext(String moment, Object host, Runnable action) {
    ambushes.add(new Ambush(moment, host.toString()::equals, unused -> action.run()));
  }

  void clear() {
    ambushes.clear();
  }

  void reach(String moment, String host) {
    for (int i = 0; i < ambushes.size(); i++) {
      Ambush ambush = ambushes.get(i);
      if (ambush.moment.equals(moment) && ambush.hosts.test(host)) {
        ambushes.remove(i);
        ambush.action.accept(host);
        return;
      }
    }
  }
}
