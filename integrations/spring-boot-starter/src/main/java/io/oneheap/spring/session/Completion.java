package io.oneheap.spring.session;

import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What may have been unsaved as the program completed a future, or put news in a queue. It does not
 * keep that request alive, since a program may keep the future for long. Thread-safe.
 */
final class Completion {
  private final long nanos = System.nanoTime();
  private final WeakReference<@Nullable Visit> request;
  private final @Nullable CompletableFuture<?> requestsSave;
  private final List<CompletableFuture<?>> blocks;

  private Completion(
      @Nullable Visit visit,
      @Nullable CompletableFuture<?> requestsSave,
      List<CompletableFuture<?>> blocks) {
    this.request = new WeakReference<>(visit);
    this.requestsSave = requestsSave;
    this.blocks = blocks;
  }

  /** Returns null if this thread has nothing to save. It saves nothing itself. */
  static @Nullable Completion byThisThread(Visits visits) {
    Visit visit = visits.workedFor();
    RequestErrand errand = visits.errand();
    List<CompletableFuture<?>> blocks = new ArrayList<>(0);
    if (errand != null) {
      errand.starters().stream().filter(it -> !it.isOver).forEach(it -> blocks.add(it.saved));
    }
    if (visits.blockFollowers().hasBlockWritten(visit)) {
      blocks.add(visits.blockFollowers().addForChanges().saved);
    }
    CompletableFuture<?> save = null;
    if (visit != null && visit.mayYetSave() && visit.allSessions().findAny().isPresent()) {
      save = visit.nextSave();
      save = visit.mayYetSave() ? save : null; // It may have missed the last one.
    }
    return save == null && blocks.isEmpty() ? null : new Completion(visit, save, blocks);
  }

  boolean isOf(Visit reader) {
    Visit visit = request.get();
    return visit != null && visit.isWithin(reader);
  }

  /** Returns whether all its saves have ended, well or not. */
  boolean isOver() {
    return Stream.concat(blocks.stream(), Stream.ofNullable(requestsSave))
        .allMatch(CompletableFuture::isDone);
  }

  /** Returns whether whoever follows this follows an earlier one too. */
  @SuppressWarnings({"UndefinedEquals", "CollectionUndefinedEquality"}) // They go by identity.
  boolean covers(Completion earlier) {
    return requestsSave != null
        && requestsSave.equals(earlier.requestsSave)
        && blocks.containsAll(earlier.blocks);
  }

  /** Returns whether that request's answer need not follow it, now or later. */
  boolean isSettledFor(Visit reader) {
    return Stream.concat(blocks.stream(), Stream.ofNullable(requestsSave))
        .noneMatch(save -> isOwed(save, reader));
  }

  /** A future may outlive a failure, and must not fail later requests for ever. */
  private boolean isOwed(CompletableFuture<?> save, Visit reader) {
    return !save.isDone() || (save.isCompletedExceptionally() && nanos - reader.arrivedNanos() > 0);
  }

  /** Returns the saves that an answer of that request must wait for, if it rests on the future. */
  List<CompletableFuture<?>> savesFor(Visit reader) {
    List<CompletableFuture<?>> saves = new ArrayList<>(blocks);
    Visit visit = request.get();
    if (requestsSave != null && (visit == null || requestsSave.isDone())) {
      saves.add(requestsSave);
    } else if (requestsSave != null && visit != null && isOthers(visit, reader)) {
      saves.add(visit.saveSoon());
    }
    saves.removeIf(save -> !isOwed(save, reader));
    return saves;
  }

  /** A request saves before its own answer, and before its own thread sets another's result. */
  private static boolean isOthers(Visit visit, Visit reader) {
    return !visit.isWithin(reader) && !visit.isDispatching();
  }
}
