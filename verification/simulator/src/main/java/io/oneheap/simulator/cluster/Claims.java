package io.oneheap.simulator.cluster;

import io.oneheap.protocol.Mode;
import io.oneheap.simulator.trace.Promise;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Which threads are inside each lock. A paused thread can always believe that it holds a lock, so
 * threads of two nodes may be inside at once. The earlier one must then have no live claim for the
 * rest of its section: its node has no lease, or not the one that the section began with.
 */
final class Claims {
  /** A thread inside a lock, and how often its node had lost that lock by then. */
  record Hold(String thread, SimulatedNode node, int losses, long lock, Mode mode) {
    int stripe() {
      return node.believedOwnerOf(lock).index;
    }

    boolean hasExpired() {
      return node.losses.of(lock) != losses;
    }

    boolean isLive() {
      return !hasExpired() && node.mayUseGrantOf(lock);
    }
  }

  private record Token(long value, SimulatedNode node) {}

  private final Map<Long, List<Hold>> holds = new HashMap<>();
  private final Map<Long, Token> tokens = new HashMap<>();
  private final List<Hold> ousted = new ArrayList<>();

  void enter(Hold hold) {
    List<Hold> inside = holds.computeIfAbsent(hold.lock, unused -> new ArrayList<>());
    for (Hold other : inside) {
      if (hold.mode == Mode.WRITE || other.mode == Mode.WRITE) {
        Promise.ONE_WRITER.check(
            other.node != hold.node && !other.isLive(),
            "%s took lock %d with %s inside",
            hold.thread,
            hold.lock,
            other.thread);
        if (other.node.isAlive() && !ousted.contains(other)) {
          ousted.add(other);
        }
      }
    }
    inside.add(hold);
  }

  /** Returns the threads that are inside a lock now. */
  List<Hold> inside(long lock) {
    return List.copyOf(holds.getOrDefault(lock, List.of()));
  }

  void exit(Hold hold) {
    Objects.requireNonNull(holds.get(hold.lock)).remove(hold);
    ousted.remove(hold);
  }

  /** Notes the fencing token of a write lock just taken. Only a kept grant repeats its token. */
  void token(Hold hold, long value) {
    Token last = tokens.put(hold.lock, new Token(value, hold.node));
    Promise.TOKENS_RISE.check(
        last == null || value > last.value || (value == last.value && last.node == hold.node),
        "%s got token %x for lock %d, after %s",
        hold.thread,
        value,
        hold.lock,
        last);
  }

  void checkOusted() {
    for (int i = 0; i < ousted.size(); i++) {
      Hold hold = ousted.get(i);
      Promise.ONE_WRITER.check(
          !hold.isLive(), "%s lost lock %d, yet has its lease again", hold.thread, hold.lock);
    }
  }
}
