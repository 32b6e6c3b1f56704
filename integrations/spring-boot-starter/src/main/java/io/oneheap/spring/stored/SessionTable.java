package io.oneheap.spring.stored;

import io.oneheap.FrameworkHooks;
import io.oneheap.Heap;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.Lock;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The sessions of one namespace, by id and by principal. A caller that changes a session holds its
 * lock, which comes before the lock of any key. Thread-safe.
 */
public final class SessionTable {
  private final Heap heap;
  private final FrameworkHooks hooks;
  private final LongSupplier clock;
  private final Map<String, StoredSession> byId;
  private final Map<String, Set<StoredSession>> byPrincipal;

  /** The ids of logins that a newer one has ousted. Marking one needs no session's lock. */
  private final Map<String, Boolean> ousted;

  private final Timetable timetable;
  private final String importedRoot;

  public SessionTable(Heap heap, FrameworkHooks hooks, String prefix, LongSupplier clock) {
    this.clock = clock;
    this.heap = heap;
    this.hooks = hooks;
    this.byId = heap.root(prefix + "/ids", ConcurrentHashMap::new);
    this.byPrincipal = heap.root(prefix + "/principals", ConcurrentHashMap::new);
    this.ousted = heap.root(prefix + "/ousted", ConcurrentHashMap::new);
    this.importedRoot = prefix + "/imported";
    this.timetable =
        new Timetable(heap, heap.root(prefix + "/timetable", ConcurrentHashMap::new), hooks, clock);
  }

  /** Returns whether every node clears {@link StoredSession#earlierIds} at the use of an id. */
  public boolean knowsEarlierIds() {
    return hooks.isAtThirdLevel(byId);
  }

  public Timetable timetable() {
    return timetable;
  }

  /**
   * Returns the ids that have come from another store, also those that no session has now. Each has
   * the wall time of its last access there, or {@code true} from a release before 0.3.1.
   */
  public Map<String, Object> imported() {
    return heap.root(importedRoot, ConcurrentHashMap::new);
  }

  public void forgetImported() {
    heap.removeRoot(importedRoot);
  }

  public @Nullable StoredSession find(String id) {
    return hooks.<@Nullable StoredSession>ownReads(() -> byId.get(id));
  }

  public long count() {
    return hooks.ownReads(byId::size);
  }

  public Stream<StoredSession> stream() {
    return byId.values().stream();
  }

  /**
   * Returns a cheap test that says yes only if the session lives under that id. A session ends, or
   * takes another id, no earlier than it loses its entry.
   */
  public BooleanSupplier surelyListed(StoredSession session, String id) {
    return hooks.surelyHas(byId, id, session);
  }

  /** Asks at once for the locks that {@link #remove} would wait for in turn. */
  public void expectEndOf(StoredSession session) {
    hooks.expectKey(byId, session.id(), true);
    session.loginKeys().forEach(key -> hooks.expectKey(byPrincipal, key, true));
    if (session.principal() != null) {
      hooks.expectKey(ousted, session.id(), false);
    }
  }

  /** Asks at once for the locks that listing a new session needs, and hands them over. */
  public void expectBeginningOf(String id, List<String> loginKeys, Consumer<Lock> locks) {
    hooks.expectKey(byId, id, true);
    locks.accept(lockOfId(id));
    for (String key : loginKeys) {
      hooks.expectKey(byPrincipal, key, true);
      locks.accept(hooks.lockOfKey(byPrincipal, key));
    }
  }

  /** Shares a new session where its id's entry will be, so that sessions spread as their ids do. */
  public void place(StoredSession session) {
    hooks.shareBeside(session, hooks.lockOfKey(byId, session.id()));
  }

  /**
   * Files and lists a placed session in one batch. The key's lock comes first, so the page is not
   * held while that is on its way.
   */
  public void add(StoredSession session) {
    if (session.deadlineMillis() == StoredSession.NEVER || timetable.filesWithBody(session)) {
      byId.put(session.id(), session);
      return;
    }
    List<Lock> key = List.of(lockOfId(session.id()));
    timetable.file(session, filing -> heap.atomically(key, () -> listIfFiled(session, filing)));
  }

  /** Lists a placed session, for an atomic body that files it too. */
  public void addUnfiled(StoredSession session) {
    byId.put(session.id(), session);
  }

  private boolean listIfFiled(StoredSession session, BooleanSupplier filing) {
    boolean isFiled = filing.getAsBoolean();
    if (isFiled) {
      byId.put(session.id(), session);
    }
    return isFiled;
  }

  /**
   * Takes a session's id away, and files it to be ended soon. This needs no session's lock. Of this
   * and a change of id, the one that removes the key comes first.
   */
  public void unlist(StoredSession session, Predicate<String> isKnownId) {
    String id;
    do {
      id = session.id();
      if (!isKnownId.test(id)) {
        return;
      }
      byId.remove(id, session);
    } while (!id.equals(session.id()));
    timetable.fileSoon(session);
  }

  /** It reads the id again, since a caller without the lock may meet a change of that. */
  public boolean isUnlisted(StoredSession session) {
    String id = session.id();
    return !session.equals(find(id)) && id.equals(session.id());
  }

  /** A session that has been ousted stays so, unless this is a new login. */
  public void changeId(StoredSession session, String newId, boolean isLogin) {
    String oldId = session.id();
    heap.atomically(List.of(session), () -> move(session, oldId, newId));
    if (forgetOusting(oldId, session.principal()) && !isLogin) {
      ousted.put(newId, true);
    }
  }

  /** Makes a change of id that joins the caller's next batch, since it keeps the ids' locks. */
  public void changeIdUnsaved(StoredSession session, String newId, Consumer<Lock> keep) {
    hooks.expectKey(byId, newId, true); // It then comes with the other.
    keep.accept(lockOfId(session.id()));
    keep.accept(lockOfId(newId));
    move(session, session.id(), newId);
  }

  /** A thread that keeps this lock makes no batch by a use of the id, even by a look-up. */
  public Lock lockOfId(String id) {
    return hooks.lockOfKey(byId, id);
  }

  /** Only for an atomic body, or a caller that keeps the locks of both ids. */
  public void move(StoredSession session, String oldId, String newId) {
    if (!byId.remove(oldId, session)) {
      throw new IllegalStateException("The session has been invalidated.");
    }
    byId.put(newId, session);
    session.id(newId);
  }

  public void changeTimeout(StoredSession session, Duration timeout) {
    if (session.timeout().toMillis() != timeout.toMillis()) {
      session.timeout(timeout, clock.getAsLong());
      timetable.file(session);
    }
  }

  /**
   * Takes one key at a time, because two sessions could want two keys in opposite orders.
   *
   * @param isSetAnew false for a change in place, after which an ousted login stays so
   */
  public void changeLogin(
      StoredSession session, @Nullable String principal, List<String> aliases, boolean isSetAnew) {
    String old = session.principal();
    boolean isSameUser = Objects.equals(old, principal);
    if (isSameUser && aliases.equals(session.aliases())) {
      return;
    }
    List<String> left = new ArrayList<>(session.loginKeys());
    session.login(principal, aliases);
    for (String key : session.loginKeys()) {
      left.remove(key);
      list(session, key);
    }
    left.forEach(key -> forget(session, key));
    if (principal == null || (isSetAnew && !isSameUser)) {
      forgetOusting(session.id(), old);
    }
  }

  private void list(StoredSession session, String key) {
    Lock lock = takeLockOfUser(key);
    try {
      byPrincipal.compute(
          key,
          (name, known) -> {
            Set<StoredSession> sessions = known == null ? new HashSet<>() : known;
            sessions.add(session);
            return sessions;
          });
    } finally {
      lock.unlock();
    }
  }

  /**
   * A section that takes its own lock is first offered to that lock's holder. A user's seldom has
   * one, and the offer would cost a login a batch.
   */
  private Lock takeLockOfUser(String key) {
    Lock lock = hooks.lockOfKey(byPrincipal, key);
    lock.lock();
    return lock;
  }

  /** Returns false, and does nothing, if nobody is logged in there. */
  public boolean oust(StoredSession session) {
    String id = session.id();
    if (session.principal() == null) {
      return false;
    }
    ousted.put(id, true);
    if (find(id) == null) { // It has left that id meanwhile, and may have missed the mark.
      ousted.remove(id);
      if (!session.hasEnded() && !session.id().equals(id)) {
        return oust(session);
      }
    }
    return true;
  }

  /** Undoes {@link #oust}, for a new login under that id. */
  public void reinstate(String id) {
    ousted.remove(id);
  }

  public boolean isOusted(StoredSession session) {
    return ousted.containsKey(session.id());
  }

  /** Returns whether that id was marked. */
  private boolean forgetOusting(String id, @Nullable String principal) {
    return principal != null && ousted.remove(id) != null;
  }

  public List<StoredSession> findByPrincipal(String principal) {
    return listedUnder(principal).filter(it -> principal.equals(it.principal())).toList();
  }

  /** Does the same, but makes no batch. */
  public List<StoredSession> peekByPrincipal(String principal) {
    List<StoredSession> listed = new ArrayList<>();
    Lock key = takeLockOfUser(principal);
    try {
      listed.addAll(byPrincipal.getOrDefault(principal, Set.of()));
    } finally {
      key.unlock();
    }
    return listed.stream().filter(it -> principal.equals(it.principal())).toList();
  }

  public List<StoredSession> findByAlias(String alias) {
    return listedUnder(alias).filter(it -> it.aliases().contains(alias)).toList();
  }

  private Stream<StoredSession> listedUnder(String key) {
    List<StoredSession> found = new ArrayList<>();
    byPrincipal.computeIfPresent(
        key,
        (name, sessions) -> {
          found.addAll(sessions);
          return sessions;
        });
    return found.stream();
  }

  public void remove(StoredSession session) {
    String principal = session.principal();
    heap.atomically(List.of(session), () -> end(session));
    forgetOusting(session.id(), principal);
  }

  /** Joins the caller's next batch, if that keeps the id's lock and the session has no user. */
  public void end(StoredSession session) {
    byId.remove(session.id(), session);
    session.loginKeys().forEach(key -> forget(session, key));
    session.end();
  }

  /** Only for the atomic body that has ended the session. Returns false if it had not. */
  public boolean putBack(StoredSession session, Runnable restorer) {
    boolean hasEnded = session.hasEnded();
    restorer.run();
    byId.putIfAbsent(session.id(), session);
    return hasEnded;
  }

  private void forget(StoredSession session, String key) {
    byPrincipal.computeIfPresent(
        key,
        (name, sessions) -> {
          sessions.remove(session);
          return sessions.isEmpty() ? null : sessions;
        });
  }
}
