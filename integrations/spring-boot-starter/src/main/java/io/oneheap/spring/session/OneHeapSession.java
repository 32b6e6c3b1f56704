package io.oneheap.spring.session;

import static java.util.Objects.requireNonNull;
import static org.springframework.session.FindByIndexNameSessionRepository.PRINCIPAL_NAME_INDEX_NAME;

import io.oneheap.UnshareableException;
import io.oneheap.spring.stored.StoredCopy;
import io.oneheap.spring.stored.StoredCopy.Instance;
import io.oneheap.spring.stored.StoredSession;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.ConcurrentModificationException;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.apache.commons.logging.Log;
import org.apache.commons.logging.LogFactory;
import org.jspecify.annotations.Nullable;
import org.springframework.session.PrincipalNameIndexResolver;
import org.springframework.session.Session;

/**
 * One user's view of a session in the heap. Changes go straight to the heap, under the session's
 * lock. A request's view also locks to read. Any other view reads without the lock, so that two
 * requests can look at each other's sessions. Thread-safe.
 */
public final class OneHeapSession implements Session {
  private static final Log LOG = LogFactory.getLog(OneHeapSession.class);
  private static final String SECURITY_CONTEXT = "SPRING_SECURITY_CONTEXT";
  private static final PrincipalNameIndexResolver<Session> PRINCIPALS =
      new PrincipalNameIndexResolver<>();

  /** By name, since an application without Spring MVC lacks the class. */
  private static final String BEAN_DESTROYER =
      "org.springframework.web.context.request.DestructionCallbackBindingListener";

  /** A time of access that is this near to the wall clock means now. */
  private static final long NEAR_MILLIS = 1000;

  private final Store store;
  private final StoredSession stored;
  private final @Nullable Visit visit;

  /** Still readable here after the session has ended, for listeners. */
  private final Map<String, Object> attributes;

  /** The copied attributes that this view has handed out, which may be changed in place. */
  private final Map<String, Instance> lent = new ConcurrentHashMap<>();

  /** Set while a new session cannot yet be found by its id. */
  private volatile boolean unlisted;

  OneHeapSession(
      Store store, StoredSession stored, Map<String, Object> attributes, @Nullable Visit visit) {
    this.store = store;
    this.stored = stored;
    this.attributes = attributes;
    this.visit = visit;
  }

  Store store() {
    return store;
  }

  StoredSession stored() {
    return stored;
  }

  @Override
  public String getId() {
    return stored.id();
  }

  @Override
  public String changeSessionId() {
    return locked(() -> changeSessionId(stored.id()));
  }

  /** Refuses a caller who knows only an earlier id. */
  String changeSessionId(String known) {
    String id = store.ids().generate();
    change(
        () -> {
          if (!stored.id().equals(known)) {
            throw new IllegalStateException("Another request has changed the session's id.");
          }
          store.table().changeId(stored, id);
        });
    return id;
  }

  /** Takes the lock on a request's own thread. Its other threads should not wait for this. */
  boolean livesAt(String id) {
    if (visit != null) {
      visit.hold(stored);
    }
    return !stored.hasEnded() && stored.id().equals(id);
  }

  void invalidate() {
    locked(
        () -> {
          write(); // Lists a new session, and listeners read the copies.
          return store.end(stored, false);
        });
  }

  @Override
  @SuppressWarnings({"unchecked", "TypeParameterUnusedInFormals"}) // As the interface has it.
  public <T> @Nullable T getAttribute(String name) {
    try {
      return (T) (visit == null ? attribute(name) : locked(() -> attribute(name)));
    } catch (UnshareableException e) {
      if (!isForMissingClass(e)) {
        throw e;
      }
      LOG.warn("The session attribute \"%s\" reads as null. %s".formatted(name, e.getMessage()));
      return null;
    }
  }

  private static boolean isForMissingClass(@Nullable Throwable failure) {
    return failure instanceof ClassNotFoundException
        || (failure != null
            && (isForMissingClass(failure.getCause())
                || Arrays.stream(failure.getSuppressed())
                    .anyMatch(OneHeapSession::isForMissingClass)));
  }

  /** Returns null for an attribute that this node cannot read, which can still be replaced. */
  @Nullable Object readableAttribute(String name) {
    try {
      return attribute(name);
    } catch (UnshareableException e) {
      return null;
    }
  }

  private @Nullable Object attribute(String name) {
    Object value = attributes.get(name);
    if (!(value instanceof StoredCopy copy)) {
      return value;
    }
    Instance instance = lent.get(name);
    if (instance == null || !isOf(copy, instance)) {
      instance =
          visit == null ? copy.privateInstance(store.copier()) : copy.instance(store.copier());
      lent.put(name, instance);
    }
    return instance.value();
  }

  /** An outdated instance with changes stays lent, so that saving reports the conflict. */
  private static boolean isOf(StoredCopy copy, Instance instance) {
    return instance.copy().equals(copy) && (instance.isCurrent() || instance.hasChanged());
  }

  @Override
  public Set<String> getAttributeNames() {
    return visit == null
        ? Set.copyOf(attributes.keySet())
        : locked(() -> Set.copyOf(attributes.keySet()));
  }

  @Override
  public void setAttribute(String name, @Nullable Object value) {
    replaceAttribute(name, value);
  }

  /** Returns the old value, if this node can read it. */
  @Nullable Object replaceAttribute(String name, @Nullable Object value) {
    return locked(
        () -> {
          requireLive();
          Object old = readableAttribute(name);
          if (value == null) {
            attributes.keySet().remove(name);
            lent.remove(name);
          } else if (value.getClass().getName().equals(BEAN_DESTROYER)) {
            put(name, true); // It holds parts of the bean factory: see SessionEvents.
          } else if (!isStored(name, value, old)) {
            store(name, value);
          }
          index(name);
          return old;
        });
  }

  /** Unlike {@code Map.put}, this does not load the old value, whose class may be gone. */
  private void put(String name, Object value) {
    attributes.putAll(Map.of(name, value));
  }

  /** Spring sets each session-scoped bean again after every request. That must send nothing. */
  @SuppressWarnings("ReferenceEquality")
  private boolean isStored(String name, Object value, @Nullable Object old) {
    Instance instance = lent.get(name);
    return (old == value && (instance == null || instance.isCurrent()))
        || (value instanceof String && value.equals(old));
  }

  private void store(String name, Object value) {
    try {
      put(name, value);
      lent.remove(name);
    } catch (UnshareableException notShared) {
      Instance instance;
      try {
        instance = StoredCopy.of(value, store.copier(), stored::share);
      } catch (UnshareableException notCopied) {
        throw new UnshareableException(
            "The session attribute \"%s\" can be neither shared nor copied. %s %s"
                .formatted(name, notShared.getMessage(), notCopied.getMessage()));
      }
      put(name, instance.copy());
      lent.put(name, instance);
    }
  }

  @Override
  public void removeAttribute(String name) {
    setAttribute(name, null);
  }

  void listLater() {
    unlisted = true;
  }

  /** Writes what the heap cannot see by itself: a new id, and copies that changed in place. */
  void write() {
    try {
      lent.forEach(
          (name, instance) -> {
            if (instance.hasChanged()) {
              locked(() -> instance.hasChanged() && writeCopy(name, instance));
            }
          });
    } finally {
      list();
    }
  }

  private void list() {
    if (unlisted) {
      locked(
          () -> {
            if (!stored.hasEnded()) {
              store.table().list(stored);
            }
            unlisted = false;
            return true;
          });
    }
  }

  private boolean writeCopy(String name, Instance instance) {
    // Dropped first, so that one that cannot be written fails the request only once.
    lent.remove(name);
    if (stored.hasEnded() || !instance.copy().equals(attributes.get(name))) {
      return false; // As in one JVM, the change was to an object that has left the session.
    } else if (!instance.isCurrent()) {
      throw new ConcurrentModificationException(
          "The session attribute \"%s\" was changed without the session's lock, and another request has changed it too. Use OneHeapSessionRepository.withLock."
              .formatted(name));
    }
    instance.save(store.copier(), stored::share);
    lent.put(name, instance);
    index(name);
    return true;
  }

  private void index(String changed) {
    if (changed.equals(SECURITY_CONTEXT) || changed.equals(PRINCIPAL_NAME_INDEX_NAME)) {
      list();
      store.table().changePrincipal(stored, PRINCIPALS.resolveIndexValueFor(this));
    }
  }

  @Override
  public Instant getCreationTime() {
    return Instant.ofEpochMilli(stored.createdMillis());
  }

  @Override
  public Instant getLastAccessedTime() {
    return Instant.ofEpochMilli(stored.accessedWallMillis());
  }

  @Override
  public void setLastAccessedTime(Instant time) {
    long age = System.currentTimeMillis() - time.toEpochMilli();
    if (Math.abs(age) < NEAR_MILLIS) {
      access();
    } else {
      locked(
          () -> {
            stored.setAccess(store.clock().millis() - age, time.toEpochMilli());
            return true;
          });
    }
  }

  void access() {
    locked(
        () -> {
          stored.access(store.clock().millis());
          return true;
        });
  }

  @Override
  public Duration getMaxInactiveInterval() {
    return stored.timeout();
  }

  @Override
  public void setMaxInactiveInterval(Duration interval) {
    requireNonNull(interval);
    change(() -> store.table().changeTimeout(stored, interval));
  }

  @Override
  public boolean isExpired() {
    return store.isDue(stored);
  }

  void requireLive() {
    if (stored.hasEnded()) {
      throw new IllegalStateException("The session has been invalidated, or has expired.");
    }
  }

  private void change(Runnable change) {
    locked(
        () -> {
          requireLive();
          change.run();
          return true;
        });
  }

  private <T extends @Nullable Object> T locked(Supplier<T> body) {
    return visit != null && visit.hold(stored) ? body.get() : store.locks().under(stored, body);
  }
}
