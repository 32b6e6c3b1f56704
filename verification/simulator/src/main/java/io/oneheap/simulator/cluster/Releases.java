package io.oneheap.simulator.cluster;

import io.oneheap.protocol.Mode;
import io.oneheap.simulator.model.Floor;
import io.oneheap.simulator.model.ThreadView;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * What each lock's holders had seen when they left it, even if they wrote nothing. Later holders
 * must see as much. Only the node knows of such a release, so it counts while the node has its
 * lease on the lock's stripe.
 */
final class Releases {
  /** Sums up one incarnation's releases of one lock in one mode. */
  private record Release(Claims.Hold first, Floor seen) {}

  private final Map<Long, List<Release>> byLock = new HashMap<>();

  void note(Claims.Hold hold, ThreadView thread) {
    List<Release> releases = byLock.computeIfAbsent(hold.lock(), unused -> new ArrayList<>());
    releases.removeIf(release -> release.first.hasExpired() || !release.first.node().isAlive());
    if (hold.hasExpired()) {
      return;
    }
    for (Release release : releases) {
      if (release.first.node() == hold.node() && release.first.mode() == hold.mode()) {
        thread.passOn(release.seen);
        return;
      }
    }
    Floor seen = new Floor();
    thread.passOn(seen);
    releases.add(new Release(hold, seen));
  }

  /** Orders a thread that has taken a lock. One reader does not order another. */
  void order(Claims.Hold hold, ThreadView thread) {
    for (Release release : byLock.getOrDefault(hold.lock(), List.of())) {
      boolean clash = hold.mode() == Mode.WRITE || release.first.mode() == Mode.WRITE;
      if (clash && release.first.isLive()) {
        thread.follow(release.seen);
      }
    }
  }
}
