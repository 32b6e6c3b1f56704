package io.oneheap.runtime.monitors;

import io.oneheap.node.object.Handle;
import io.oneheap.runtime.sharing.Shared;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * The holds that a thread let go of, as in {@code wait}, and failed to take again. The program will
 * still release each, and an error about that would hide the failure.
 */
final class LostHolds {
  private record Loss(Handle lock, RuntimeException cause) {}

  private static final ThreadLocal<List<Loss>> LOSSES = ThreadLocal.withInitial(ArrayList::new);

  private LostHolds() {}

  static void add(Handle lock, int count, RuntimeException cause) {
    LOSSES.get().addAll(Collections.nCopies(count, new Loss(lock, cause)));
  }

  /** Accounts for the release of a lock that the thread does not hold, or throws. */
  static void release(Handle lock) {
    List<Loss> losses = LOSSES.get();
    losses.remove(
        losses.stream()
            .filter(loss -> loss.lock().equals(lock))
            .findFirst()
            .orElseThrow(LostHolds::notHeld));
  }

  /** Returns what to throw at a thread that needs a lock and does not hold it. */
  static RuntimeException whyNotHeld(Handle lock) {
    return LOSSES.get().stream()
        .filter(loss -> loss.lock().equals(lock))
        .map(Loss::cause)
        .findFirst()
        .orElseGet(LostHolds::notHeld);
  }

  private static RuntimeException notHeld() {
    Shared.node().requireUnbroken(); // The error may have struck in a wait.
    return new IllegalMonitorStateException("The thread does not hold this shared lock.");
  }
}
