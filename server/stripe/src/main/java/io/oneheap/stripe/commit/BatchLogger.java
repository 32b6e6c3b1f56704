package io.oneheap.stripe.commit;

import io.oneheap.protocol.Input;
import io.oneheap.protocol.Premises;
import io.oneheap.store.ObjectStore;
import io.oneheap.stripe.log.Appender;
import io.oneheap.stripe.log.Records;
import io.oneheap.stripe.settings.Capacity;
import io.oneheap.stripe.settings.ServerSettings;
import java.util.function.Consumer;

/** Checks nodes' batches, stamps them and appends them to the log, during one view. */
public final class BatchLogger {
  private final SavedState saved;
  private final Appender log;
  private final ServerSettings settings;
  private final Consumer<Input> beforeLogging;
  private final Clock clock;

  /** {@code beforeLogging} sees each new batch's changes, and may throw if they are malformed. */
  public BatchLogger(
      SavedState saved,
      Clock clock,
      Appender log,
      ServerSettings settings,
      Consumer<Input> beforeLogging) {
    this.saved = saved;
    this.log = log;
    this.settings = settings;
    this.beforeLogging = beforeLogging;
    this.clock = clock;
  }

  public void batch(
      long incarnation,
      BatchWindow window,
      long number,
      long confirmed,
      Premises premises,
      Input changes) {
    if (window.hasLogged(number)) {
      return; // A resend. The welcome gives its result.
    }
    ObjectStore.check(changes);
    beforeLogging.accept(changes);
    window.logging(number, confirmed, changes.remaining());
    boolean full = Capacity.isFull(settings, saved.store(), log.unsavedBytes());
    Premises judged =
        premises.unseen().isEmpty()
            ? premises
            : premises.withUnseen(saved.lockHistory().underOtherLocks(premises.unseen()));
    var batch =
        new Records.Batch(incarnation, number, confirmed, judged, clock.next(), full, changes);
    log.append(out -> Records.batch(out, batch));
  }
}
