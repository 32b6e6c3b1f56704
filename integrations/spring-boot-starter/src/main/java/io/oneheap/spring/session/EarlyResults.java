package io.oneheap.spring.session;

import io.oneheap.FrameworkHooks.Results;
import io.oneheap.spring.support.WeakIdentityMap;
import java.lang.ref.WeakReference;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.springframework.web.context.request.async.DeferredResult;

/**
 * Has a {@code DeferredResult} follow its sender's changes, if it is set before Spring waits for
 * it. The request's own thread then asks for the dispatch, and not the sender.
 *
 * <p>Spring turns a future that a controller returns into such a result, by a stage. So a result
 * also follows whoever completed the futures that its setter's request has made stages of. A
 * request that only waits for a future, or that sets no result, follows nobody. Thread-safe.
 */
final class EarlyResults implements Results {
  private final Visits visits;
  private final QueuedNews news;

  private final WeakIdentityMap<Owed> byResult = new WeakIdentityMap<>();

  private final WeakIdentityMap<Completion> byFuture = new WeakIdentityMap<>();

  /** By the request whose stages have read their futures. */
  private final WeakIdentityMap<Set<Completion>> staged = new WeakIdentityMap<>();

  /** The saves that a result's dispatch must wait for. */
  private static final class Owed {
    final Queue<CompletableFuture<?>> saves = new ConcurrentLinkedQueue<>();

    /** The request that awaits the result, which saves for itself. */
    volatile WeakReference<@Nullable Visit> own = new WeakReference<>(null);
  }

  EarlyResults(Visits visits) {
    this.visits = visits;
    this.news = new QueuedNews(visits, Store.nodesHooks());
  }

  @Override
  public void setting(Object deferred) {
    if (Visits.HAS_SPRING_WEB && deferred instanceof DeferredResult<?> it && !it.isSetOrExpired()) {
      Owed owed = byResult.computeIfAbsent(deferred, Owed::new);
      Consumer<Throwable> fail = cause -> owed.saves.add(CompletableFuture.failedFuture(cause));
      new SendingVisits(visits, owed.saves::add, owed.own.get(), fail).followWholeBlock();
      try {
        followStaged(owed);
      } catch (RuntimeException e) {
        fail.accept(e);
      }
    }
  }

  private void followStaged(Owed owed) {
    RequestErrand errand = visits.errand();
    Set<Completion> read = errand == null ? null : staged.get(errand.visit());
    if (errand != null && read != null) {
      read.forEach(completion -> owed.saves.addAll(completion.savesFor(errand.visit())));
    }
  }

  @Override
  public void completing(Object future) {
    Completion completion = Completion.byThisThread(visits);
    if (completion != null) {
      byFuture.computeIfAbsent(future, () -> completion);
    }
  }

  @Override
  public void staging(Object future) {
    Completion completion = byFuture.get(future);
    RequestErrand errand = completion == null ? null : visits.errand();
    if (completion != null && errand != null && errand.visit().isOpen()) {
      Set<Completion> read = staged.computeIfAbsent(errand.visit(), ConcurrentHashMap::newKeySet);
      read.add(completion);
      read.removeIf(each -> each.isSettledFor(errand.visit()));
    }
  }

  @Override
  public void putting(Object queue, Object item) {
    news.putting(queue, item);
  }

  @Override
  public void polling(Object queue) {
    news.polling(queue);
  }

  @Override
  public void taken(Object queue, Object item) {
    news.taken(queue, item);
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
