package io.oneheap.spring.session;

import io.oneheap.spring.output.Senders;
import io.oneheap.spring.session.BlockFollowers.Follower;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Finds the requests and blocks that a sending thread works for, and their saves. Thread-safe. */
final class SendingVisits implements Senders {
  private final long openedNanos = System.nanoTime();
  private final Visits visits;
  private final Consumer<CompletableFuture<?>> holdBack;

  /** The request whose response this is, which saves for itself. */
  private final @Nullable Visit own;

  private final Consumer<Throwable> fail;

  SendingVisits(
      Visits visits,
      Consumer<CompletableFuture<?>> holdBack,
      @Nullable Visit own,
      Consumer<Throwable> fail) {
    this.visits = visits;
    this.holdBack = holdBack;
    this.own = own;
    this.fail = fail;
  }

  @Override
  public void follow(boolean maySave) {
    RequestErrand errand = visits.errand();
    if (errand != null && !errand.starters().isEmpty()) {
      errand.saves(openedNanos).forEach(holdBack);
    }
    Visit other = visits.workedFor();
    if (other == null || (own != null && other.isWithin(own))) {
      return;
    } else if (other.failure().cameAfter(openedNanos)) {
      fail.accept(new IllegalStateException("The sending request has failed."));
    } else if (other.isDispatching() && !maySave) {
      if (other.allSessions().anyMatch(OneHeapSession::hasUnwritten)) {
        holdBack.accept(other.nextSave());
      }
    } else if (other.isDispatching()
        && other.isOpenRequest()
        && !visits.blocks().awaitsEndOfSnapshot(other)) {
      other.save();
    } else if (other.mayYetSave()) {
      CompletableFuture<?> saved = other.saveSoon();
      if (!saved.isDone() || saved.isCompletedExceptionally()) {
        holdBack.accept(saved);
      }
    }
  }

  @Override
  public void saveBlock() {
    if (visits.blockFollowers().hasBlockWritten(visits.current())) {
      visits.save();
    }
  }

  @Override
  public void followWholeBlock() {
    BlockCopies blocks = visits.blocks();
    boolean maySave = !blocks.isInBlock();
    if (!maySave && blocks.hasBlockChanged()) {
      holdBack.accept(visits.blockFollowers().addForChanges().saved);
    } else if (!maySave) {
      maySave = blocks.canSaveForRequest();
      Follower earlier = maySave ? null : visits.blockFollowers().addIfUnsaved();
      if (earlier != null) {
        holdBack.accept(earlier.saved);
      }
    }
    try {
      follow(maySave);
    } catch (RuntimeException e) {
      fail.accept(e); // The sender has failed too, and learns of it at its next save.
    }
  }
}
