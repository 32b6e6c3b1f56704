package io.oneheap.stripe.session;

import static io.oneheap.stripe.session.NodeSession.expect;
import static java.util.Objects.requireNonNull;

import io.oneheap.protocol.KeptRuns;
import io.oneheap.protocol.Mode;
import io.oneheap.protocol.RunFilter;
import io.oneheap.stripe.member.NodeStream;
import org.jspecify.annotations.Nullable;

/**
 * Takes one connection through the naming of the copies and covers that its node has kept. It is
 * the front's.
 */
final class KeptNames {
  private enum Stage {
    /** The node has no unnamed copy. Below the third level, it names them within its check-in. */
    NONE,
    /** Its check-in has had a filter, and names come after the welcome. */
    NAMING,
    /** All have come, and the batches that were logged before its covers are yet to be saved. */
    SAVING
  }

  private final NodeSession session;
  private Stage stage = Stage.NONE;
  private boolean hasNamed;

  KeptNames(NodeSession session) {
    this.session = session;
  }

  /** Returns whether the node may have marked copies as covered or calm that no longer are. */
  boolean areIncomplete() {
    return stage != Stage.NONE;
  }

  /** {@code filter} is null if the check-in has had the names. */
  void keepSince(long through, @Nullable RunFilter filter) {
    expect(session.isCheckingIn() && stage == Stage.NONE, "the end of the kept copies");
    expect(filter == null || !hasNamed, "a filter behind names");
    ActiveView view = session.active();
    AdmittedNode node = session.checkedInNode();
    view.pipeline.drain();
    if (filter != null) {
      view.copies.kept.presume(requireNonNull(node.stream), filter);
    }
    if (view.admissions.keepSince(session, node, through) && filter != null) {
      stage = Stage.NAMING;
    }
  }

  /**
   * A cover is checked from now on, and shown to other nodes only once the batches that were logged
   * unchecked are applied. That comes ahead of the welcome, or else of the node's next limit.
   */
  void keep(long[] runs) {
    expect(stage == (session.isCheckingIn() ? Stage.NONE : Stage.NAMING), "a list of kept copies");
    hasNamed = true;
    ActiveView view = session.active();
    AdmittedNode node = session.checkedInNode();
    NodeStream stream = requireNonNull(node.stream);
    session.toBack(() -> view.copies.kept.follow(stream, runs));
    Runnable adoption =
        view.copies.covers.adopt(
            stream, runs, lock -> view.isStriped && node.locks.mode(lock) == Mode.WRITE);
    if (adoption != null) {
      view.log.atFrontAfterConfirmation(false, () -> view.pipeline.toBack(adoption));
    }
    view.admissions.recovery.named(runs.length / KeptRuns.ENTRY_NUMBERS);
    if (session.isCheckingIn()) {
      view.admissions.countSpares(session, node, runs.length / KeptRuns.ENTRY_NUMBERS);
    }
  }

  void named(boolean isAll) {
    NodeStream stream = session.stream();
    expect(stage == Stage.NAMING, "the end of a slice of names");
    ActiveView view = session.active();
    session.toBack(() -> view.copies.kept.endSlice(stream, isAll));
    if (isAll) {
      stage = Stage.SAVING;
      view.log.atFrontAfterConfirmation(
          false,
          () -> {
            stage = Stage.NONE;
            session.tellCoverLimit();
          });
    }
  }
}
