package io.oneheap.spring.session;

import io.oneheap.FrameworkHooks.Results;
import java.lang.ref.WeakReference;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.springframework.web.context.request.async.DeferredResult;

/**
 * Has a {@code DeferredResult} follow its sender's changes, if it is set before Spring waits for
 * it. The request's own thread then asks for the dispatch, and not the sender. Thread-safe.
 */
final class EarlyResults implements Results {
  private final Visits visits;

  private final WeakIdentityMap<Owed> byResult = new WeakIdentityMap<>();

  /** The saves that a result's dispatch must wait for. */
  private static final class Owed {
    final Queue<CompletableFuture<?>> saves = new ConcurrentLinkedQueue<>();

    /** The request that awaits the result, which saves for itself. */
    volatile WeakReference<@Nullable Visit> own = new WeakReference<>(null);
  }

  EarlyResults(Visits visits) {
    this.visits = visits;
  }

  @Override
  public void setting(Object deferred) {
    if (Visits.HAS_SPRING_WEB && deferred instanceof DeferredResult<?> it && !it.isSetOrExpired()) {
      Owed owed = byResult.computeIfAbsent(deferred, Owed::new);
      Consumer<Throwable> fail = cause -> owed.saves.add(CompletableFuture.failedFuture(cause));
      new Senders(visits, owed.saves::add, owed.own.get(), fail).followWholeBlock();
    }
  }

  @Override
  public void awaiting(Object deferred) {
    Exchange exchange = visits.springsExchange();
    if (exchange != null) {
      Owed owed = byResult.computeIfAbsent(deferred, Owed::new);
      owed.own = new WeakReference<>(exchange.visit());
      exchange.gate().holdDispatchFor(owed.saves);
    }
  }
}
