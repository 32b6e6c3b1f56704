package io.oneheap.spring.session;

import io.oneheap.FrameworkHooks.Watcher;
import io.oneheap.UnlockedWriteException;
import io.oneheap.spring.copy.Copier;
import io.oneheap.spring.copy.Watch;
import io.oneheap.spring.session.Loan.Graph;
import io.oneheap.spring.stored.StoredSession;
import java.lang.ref.WeakReference;
import java.util.ConcurrentModificationException;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Lets a thread change the objects of one copy, or hand them to a library, only if a save is sure
 * to follow. So the thread must hold the session's lock, or work for a request that has the copy
 * and has yet to end. {@link TaskChange} covers an end in the midst of the change. It keeps none of
 * the objects alive. Thread-safe.
 */
final class CopyWatcher {
  final Store store;
  final StoredSession session;
  final Origin origin;
  private final Guard unpacked = new Guard(Kind.UNPACKED);
  private final Guard brought = new Guard(Kind.BROUGHT);
  private final Guard login = new Guard(Kind.LOGIN);
  private volatile WeakReference<@Nullable Loan> loan = new WeakReference<>(null);

  /** Decides who else may hand an object to a library, which nearly always just reads it. */
  private enum Kind {
    /** The node made it from the stored copy. Nobody else may. */
    UNPACKED,
    /**
     * The program made it, and may use it elsewhere too, as a product in a catalog. Any thread may,
     * but the tasks that a request has left behind.
     */
    BROUGHT,
    /** Any thread may. */
    LOGIN
  }

  private CopyWatcher(Store store, StoredSession session, Origin origin) {
    this.store = store;
    this.session = session;
    this.origin = origin;
  }

  /** Watches a loan's objects. Those that were packed together have one watcher. */
  @SuppressWarnings("ReferenceEquality")
  static void watch(Store store, StoredSession session, Graph graph) {
    Loan first = graph.loans().get(0);
    CopyWatcher known = first.origin.watcher;
    CopyWatcher watcher = known != null ? known : new CopyWatcher(store, session, first.origin);
    first.origin.watcher = watcher;
    if (!first.equals(watcher.loan.get()) || first.watched != graph) {
      watcher.loan = new WeakReference<>(first);
      first.watched = graph;
      watcher.guard(graph, known == null && first.isUnpacked);
    }
  }

  private void guard(Graph graph, boolean isUnpacked) {
    Watch watch = graph.watch();
    Set<Object> ofLogin =
        watch.reachedFrom(
            graph.loans().stream().map(it -> it.value).filter(AttributeRule::isPrincipal).toList());
    for (Object object : watch.leadingToChange()) {
      boolean isNodes = isUnpacked || unpacked.equals(store.hooks().watcherOf(object));
      Guard guard = isNodes ? unpacked : brought;
      store.hooks().watchWrites(object, ofLogin.contains(object) ? login : guard);
    }
  }

  /** Stops watching the parts that have left a copy. */
  static void forgetRemoved(Store store, Watch before, Watch now) {
    before.objectsBeside(now).forEach(object -> store.hooks().watchWrites(object, null));
  }

  /**
   * Returns the request that will save this thread's change, or null if there is none.
   *
   * @param isWrite false for a hand-over
   */
  private @Nullable Visit admit(Loan now, boolean isWrite) {
    Visit visit = store.visits().workedFor();
    Copies copies = visit == null ? null : visit.copiesOf(session);
    if (visit == null || copies == null) {
      return null;
    }
    if (!Copier.isAtWork()) {
      store.visits().noteUse(copies);
    }
    if (visit.keeps(session)) {
      if (!copies.has(now) && !Copier.isAtWork()) {
        if (!isInSession() || (isWrite && !now.isGood())) {
          return null;
        }
        copies.takeKept(now);
      }
      return visit;
    } else if (!copies.has(now) || !visit.admitsChanges()) {
      return null;
    }
    store.visits().blocks().claimIfInBlock(this, now, isWrite);
    return visit.admitsChanges() ? visit : null; // The claim may have waited.
  }

  private @Nullable Runnable writing(Object object, @Nullable Object stored) {
    Loan now = loan.get();
    Visit visit = now == null ? null : admit(now, true);
    if (now == null || visit == null) {
      refuse("changed", object);
      return null;
    } else if (stored != null) {
      new NewParts(now.graph, visit).watchFrom(stored);
    }
    return begin(visit, now);
  }

  private @Nullable Runnable handing(Object object, Kind kind) {
    if (kind == Kind.LOGIN) {
      return null;
    }
    Loan now = loan.get();
    Visit visit = now == null ? null : admit(now, false);
    if (now != null && visit != null) {
      return begin(visit, now);
    } else if (kind == Kind.UNPACKED || isOfEndedRequest(now)) {
      refuse("handed to a library or the JDK, which may change it", object);
    }
    return null;
  }

  /** Returns what must follow a change. The thread that keeps the session needs nothing. */
  private @Nullable Runnable begin(Visit visit, Loan now) {
    return visit.keeps(session) || Copier.isAtWork() ? null : new TaskChange(this, visit, now);
  }

  private boolean isOfEndedRequest(@Nullable Loan now) {
    Visit visit = store.visits().workedFor();
    Copies copies = visit == null ? null : visit.copiesOf(session);
    return copies != null && copies.has(now);
  }

  /** Lets it pass if the object has left the session. Otherwise the thread's block fails too. */
  private void refuse(String action, Object object) {
    if (!isInSession() || Copier.isAtWork()) {
      return;
    }
    String type = object.getClass().getTypeName();
    RuntimeException refusal =
        store.locks().isHeld(session)
            ? new ConcurrentModificationException(
                ("This %s is part of a copied session attribute, and is left from an earlier"
                        + " request or a failed save. Get the attribute again, in the request or"
                        + " in OneHeapSessionRepository.withLock.")
                    .formatted(type))
            : new UnlockedWriteException(
                ("This %s is part of a copied session attribute. Outside a request that has got it,"
                        + " and that request's tasks, it cannot be %s. Get the attribute and use"
                        + " it in OneHeapSessionRepository.withLock. Keep an object that sessions"
                        + " have in common in heap.root.")
                    .formatted(type, action));
    if (store.visits().blockFollowers().hasBlockWritten(store.visits().current())) {
      store.hooks().refuseBatch(refusal);
    }
    throw refusal;
  }

  /** The listeners that hear of a session's end may tidy its objects up. */
  boolean isInSession() {
    return !Thread.currentThread().equals(store.locks().local(session).ending.get())
        && store
            .hooks()
            .ownReads(
                () -> {
                  OneHeapSession view = store.view(session, null);
                  return view != null && view.copies().isInSession(origin);
                });
  }

  /** Hears of the objects of one kind. One that has become shared follows the heap's own rules. */
  private class Guard implements Watcher {
    private final Kind kind;

    Guard(Kind kind) {
      this.kind = kind;
    }

    boolean isInForce() {
      return true;
    }

    @Override
    public @Nullable Runnable writing(Object object, @Nullable Object stored) {
      return store.hooks().isShared(object) ? null : CopyWatcher.this.writing(object, stored);
    }

    @Override
    public @Nullable Runnable handing(Object object) {
      return store.hooks().isShared(object) ? null : CopyWatcher.this.handing(object, kind);
    }
  }

  /** Watches what a request has put in a copy, until a save tells what the copy really has. */
  private final class NewParts extends Guard {
    private final WeakReference<Graph> since;
    private final WeakReference<Visit> request;

    NewParts(Graph graph, Visit visit) {
      super(Kind.BROUGHT);
      since = new WeakReference<>(graph);
      request = new WeakReference<>(visit);
    }

    void watchFrom(Object start) {
      try {
        store.copier().reaches(start, this::isKnown, this::watch);
      } catch (ConcurrentModificationException | IndexOutOfBoundsException changingNow) {
        // The program's write must not fail for that. The next save finds the other parts.
      }
    }

    private boolean isKnown(Object part) {
      return store.hooks().isShared(part)
          || (store.hooks().watcherOf(part) instanceof Guard guard && guard.isInForce());
    }

    /** Returns false, for the search to go on. */
    private boolean watch(Object part) {
      if (store.copier().copiesChangeable(part)) {
        store.hooks().watchWrites(part, this);
      }
      return false;
    }

    @Override
    public @Nullable Runnable writing(Object object, @Nullable Object stored) {
      return isInForce()
          ? super.writing(object, stored)
          : afterSave(object, next -> next.writing(object, stored));
    }

    @Override
    public @Nullable Runnable handing(Object object) {
      return isInForce() ? super.handing(object) : afterSave(object, next -> next.handing(object));
    }

    /** The object may be in the copy all the same, and a save may be about to watch it anew. */
    private @Nullable Runnable afterSave(
        Object object, Function<Watcher, @Nullable Runnable> tell) {
      Loan now = loan.get();
      Visit visit = request.get();
      boolean isOpen = visit != null && visit.isOpen();
      Watcher next = store.hooks().watcherOf(object);
      if (next != null && !equals(next)) {
        return tell.apply(next);
      }
      return now != null && visit != null && isOpen && visit.equals(store.visits().workedFor())
          ? begin(visit, now)
          : null;
    }

    @Override
    boolean isInForce() {
      Loan now = loan.get();
      Visit visit = request.get();
      return now != null && since.refersTo(now.graph) && visit != null && visit.isOpen();
    }
  }
}
