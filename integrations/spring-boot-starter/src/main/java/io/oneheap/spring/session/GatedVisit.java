package io.oneheap.spring.session;

import io.oneheap.spring.output.GatedRequest;
import io.oneheap.spring.output.Senders;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** A request as its response's gate sees it. */
record GatedVisit(Visit visit, AsyncPhase async, Visits visits) implements GatedRequest {
  @Override
  public boolean isOpen() {
    return visit.isOpen();
  }

  @Override
  public boolean isDispatching() {
    return visit.isDispatching();
  }

  @Override
  public boolean hasDispatcher() {
    return visit.hasDispatcher();
  }

  @Override
  public boolean awaitsDispatcher() {
    return visit.awaitsDispatcher();
  }

  @Override
  public boolean wentAsync() {
    return async.wentAsync();
  }

  @Override
  public void saveOtherThread() {
    visit.saveOtherThread();
  }

  @Override
  public Runnable enter() {
    return visits.enter(visit);
  }

  @Override
  public void dispatch(Runnable dispatch) {
    async.dispatch(dispatch);
  }

  @Override
  public Senders senders(Consumer<CompletableFuture<?>> holdBack, Consumer<Throwable> fail) {
    return new SendingVisits(visits, holdBack, visit, fail);
  }

  @Override
  public boolean hasFailed() {
    return visit.hasFailed();
  }

  @Override
  public void requireUnfailed() {
    visit.requireUnfailed();
  }

  @Override
  public void fail(RuntimeException cause) {
    visit.fail(cause);
  }

  @Override
  public void endAsFailed(Exception cause) {
    async.fail(cause);
  }
}
