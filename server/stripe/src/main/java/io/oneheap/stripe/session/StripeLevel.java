package io.oneheap.stripe.session;

import io.oneheap.protocol.Release;
import io.oneheap.protocol.ThisRelease;
import io.oneheap.stripe.log.Appender;
import io.oneheap.stripe.log.Records;
import java.util.Optional;

/**
 * Raises the stripe's {@linkplain Release level} during one view. A level binds nodes from when it
 * is logged, so none that lacks it can join while the record is being saved.
 */
final class StripeLevel {
  private final Appender log;
  private final Admissions admissions;
  private int logged;

  StripeLevel(Appender log, Admissions admissions, int saved) {
    this.log = log;
    this.admissions = admissions;
    this.logged = saved;
  }

  /** Returns a level that every node and server speaks. */
  int logged() {
    return logged;
  }

  /** Says why a node of this release may not check in, if so. */
  Optional<String> objectionTo(Release node) {
    return node.speaks(logged)
        ? Optional.empty()
        : Optional.of(
            ("The heap is at level %s, and this node runs OneHeap %s. Give it the agent of the"
                    + " servers' release, %s.")
                .formatted(logged, node, ThisRelease.RELEASE.version()));
  }

  /** Logs a higher level, or says why not. It never lowers the level. */
  Optional<String> raise(int level) {
    if (level <= logged) {
      return Optional.empty();
    }
    if (!ThisRelease.RELEASE.speaks(level)) {
      return Optional.of("It runs " + ThisRelease.RELEASE + ". Upgrade it first.");
    }
    for (AdmittedNode node : admissions.all()) {
      if (node.release == null) {
        return Optional.of("Node " + node.member + " has yet to check in or expire. Try again.");
      } else if (!node.release.speaks(level)) {
        return Optional.of(
            "Node " + node.member + " runs " + node.release + ". Upgrade or stop it first.");
      }
    }
    logged = level;
    log.append(out -> Records.level(out, level));
    log.afterConfirmation(() -> admissions.tellAll(to -> to.level(level)));
    return Optional.empty();
  }
}
