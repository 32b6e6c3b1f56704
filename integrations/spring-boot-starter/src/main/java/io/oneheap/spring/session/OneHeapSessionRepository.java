package io.oneheap.spring.session;

import io.oneheap.spring.stored.StoredSession;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.springframework.session.FindByIndexNameSessionRepository;
import org.springframework.session.Session;

/**
 * The web sessions in the heap, for code that works on other sessions than its request's, or
 * outside a request. A session exists from its creation, and each setter saves at once.
 */
public final class OneHeapSessionRepository
    implements FindByIndexNameSessionRepository<OneHeapSession> {
  private final Store store;

  OneHeapSessionRepository(Store store) {
    this.store = store;
  }

  Store store() {
    return store;
  }

  @Override
  public OneHeapSession createSession() {
    store.headroom().require(() -> true);
    return store.begin(store.add(null), null);
  }

  /** Saves the changes that were made in place to copied attributes. */
  @Override
  public void save(OneHeapSession session) {
    session.write();
  }

  @Override
  public @Nullable OneHeapSession findById(String id) {
    return store.<@Nullable OneHeapSession>readIds(() -> find(id));
  }

  private @Nullable OneHeapSession find(String id) {
    StoredSession stored = store.table().find(id);
    OneHeapSession session = stored == null ? null : viewIfLive(stored);
    if (session == null || !session.getId().equals(id)) {
      return null;
    }
    session.bindTo(id);
    return session;
  }

  @Override
  public void deleteById(String id) {
    store.delete(id);
  }

  @Override
  public Map<String, OneHeapSession> findByIndexNameAndIndexValue(String index, String value) {
    Map<String, OneHeapSession> found = new HashMap<>();
    if (PRINCIPAL_NAME_INDEX_NAME.equals(index)) {
      takeTurnIfLoggingIn(value);
      List<StoredSession> orphans = orphansIfLoggingIn(value);
      Visit visit = store.visits().current();
      if (visit != null) {
        visit.indexLogin();
      }
      for (StoredSession stored : store.table().findByPrincipal(value)) {
        OneHeapSession session = viewIfLive(stored);
        if (session != null && !orphans.contains(stored)) {
          found.put(session.getId(), session);
        }
      }
    }
    return found;
  }

  /** Returns the sessions of a principal that are not listed under its name. */
  List<OneHeapSession> findByAliasesOf(Object principal) {
    List<String> aliases = Login.aliasesOf(principal);
    aliases.stream().skip(1).forEach(this::takeTurnIfLoggingIn); // The first goes with its name.
    return aliases.stream()
        .flatMap(alias -> store.table().findByAlias(alias).stream())
        .distinct()
        .filter(stored -> !orphansIfLoggingIn(stored.principal()).contains(stored))
        .flatMap(stored -> Stream.ofNullable(viewIfLive(stored)))
        .filter(session -> session.index().login().isOf(principal))
        .toList();
  }

  /** Counts the sessions in one round trip, with any that have expired and are yet to be ended. */
  public long count() {
    return store.table().count();
  }

  /**
   * Returns the live sessions, fetched a page at a time. It takes no locks, and is no access to
   * them. To change one, use {@link #withLock}.
   */
  public Stream<OneHeapSession> stream() {
    return store.table().stream().flatMap(stored -> Stream.ofNullable(viewIfLive(stored)));
  }

  /**
   * Takes over another store's sessions with their ids, times and logins, and returns once they are
   * saved. Each id is imported only once, so a repeat neither replaces nor revives a session. But
   * it ends one that the source has lost since, unless that has been in use here. See {@linkplain
   * io.oneheap.spring.session the exact rules}.
   *
   * @param source reads the session of an id, or returns null. Several threads call it at once, and
   *     the heap keeps the objects that it returns
   * @throws NoRoomForSessionException once the heap is 90% full. What is saved by then stays
   */
  public ImportResult importSessions(
      Stream<String> ids, Function<String, ? extends @Nullable Session> source) {
    return new SessionImport(store, source).run(ids.iterator());
  }

  /** Frees the record of imported ids. Call it once nothing will import from that source again. */
  public void forgetImports() {
    store.table().forgetImported();
  }

  /**
   * A login counts its user's sessions some milliseconds before its own is saved, so logins at the
   * same time would all pass {@code maximumSessions}. A page that only lists them holds up nobody.
   */
  private void takeTurnIfLoggingIn(String principal) {
    Visit visit = countingLogin();
    if (visit != null) {
      visit.holdAlso(store.locks().ofLogins(principal));
    }
  }

  /**
   * A login that repeats a lost one replaces that, so its user has no more sessions than before.
   */
  private List<StoredSession> orphansIfLoggingIn(@Nullable String principal) {
    Visit visit = countingLogin();
    return visit == null || principal == null
        ? List.of()
        : visit.lostLogins().reserve(principal, visit);
  }

  /** Returns the request whose login is counting its user's sessions on this thread. */
  private @Nullable Visit countingLogin() {
    Visit visit = store.visits().current();
    return visit != null && visit.isDispatching() && LoginStep.COUNT_SESSIONS.isUnderWay()
        ? visit
        : null;
  }

  /**
   * Runs {@code body} as if it were a request of this session: it holds the lock, may change
   * attributes in place, and returns once its changes are saved.
   *
   * @throws IllegalStateException if there is no such session
   * @throws SessionBusyException if the lock stays taken for too long
   */
  public <T extends @Nullable Object> T withLock(String id, Function<OneHeapSession, T> body) {
    Visit visit = Visit.ofJob(store);
    visit.beginDispatch();
    try {
      StoredSession stored = store.table().find(id);
      OneHeapSession session = stored == null ? null : visit.open(stored, id);
      if (session == null) {
        throw new IllegalStateException("The session has ended, or has changed its id.");
      }
      LostLogins.forgetIn(session.stored());
      return body.apply(session);
    } finally {
      visit.beginEnd();
      visit.endDispatch(true);
    }
  }

  private @Nullable OneHeapSession viewIfLive(StoredSession stored) {
    OneHeapSession session = store.view(stored, null);
    return session == null || session.isExpired() || store.isGone(stored) ? null : session;
  }
}
