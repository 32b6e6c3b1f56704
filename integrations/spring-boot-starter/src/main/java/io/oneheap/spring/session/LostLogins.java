package io.oneheap.spring.session;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.oneheap.spring.stored.StoredCopy;
import io.oneheap.spring.stored.StoredSession;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.springframework.util.DigestUtils;
import org.springframework.util.ReflectionUtils;

/**
 * Gives one request's visitor back the attributes of a login whose answer never came. Only that
 * answer had the session's new id, so the session is an <i>orphan</i>.
 *
 * <p>A session notes the ids that its visitor had before, and forgets them once it has a user and
 * its own id is used. An earlier id opens nothing. But a visitor who has had it, and logs in as the
 * same user, takes the attributes over. Whoever has planted that id lacks the password.
 *
 * <p>A password must not gain what only a second factor has earned. So the id of a session that has
 * a user is not noted, and what the login itself has set or changed stays behind. Any later use or
 * change of the session ends the recovery. Thread-safe.
 */
final class LostLogins {
  /** A visitor may change an id many times before the login. The oldest ones are kept. */
  private static final int MOST_NOTED = 16;

  private static final String SECURITY = "org.springframework.security.";

  private final Store store;

  /** The visitor's ids that lead to no session, as digests. Empty once the request has a user. */
  private volatile List<String> deadIds = List.of();

  /** What a session notes if this request gives it its id, but for {@link #liveId}. */
  private volatile List<String> toNote = List.of();

  /** The id that the request came with, and its session, if that had no user. */
  private volatile @Nullable String liveId;

  private volatile @Nullable OneHeapSession live;

  /** The attributes that this request has added, replaced or changed. */
  private final Set<String> added = ConcurrentHashMap.newKeySet();

  /** The session in which this request has noted earlier ids. */
  private volatile @Nullable StoredSession notedIn;

  /** Has the request look for its session, and so call one of the methods {@code found...}. */
  private volatile Runnable search = () -> {};

  /** A session, as it was when it was found to be one. */
  private record Orphan(StoredSession stored, String principal, List<String> earlierIds) {}

  LostLogins(Store store) {
    this.store = store;
  }

  void searchBy(Runnable search) {
    this.search = search;
  }

  void foundNone(List<String> ids) {
    deadIds = ids.stream().map(LostLogins::digestOf).toList();
    toNote = deadIds;
  }

  /** Returns whether it has changed the session, which is no orphan since its id has come. */
  boolean found(OneHeapSession session, String id) {
    StoredSession stored = session.stored();
    if (stored.principal() == null) {
      liveId = id;
      live = session;
    }
    List<String> earlier = stored.earlierIds();
    if (earlier.isEmpty()) {
      return false;
    } else if (stored.principal() == null) {
      deadIds = earlier;
      toNote = earlier.stream().limit(MOST_NOTED).toList();
      return false;
    }
    return session.locked(() -> stored.id().equals(id) && forgetIn(stored));
  }

  static boolean isOrphan(StoredSession stored) {
    return stored.principal() != null && !stored.earlierIds().isEmpty();
  }

  /** Returns whether it was an orphan, which it is no more. Needs its lock. */
  static boolean forgetIn(StoredSession stored) {
    boolean wasOrphan = isOrphan(stored);
    if (wasOrphan) {
      stored.earlierIds(List.of());
    }
    return wasOrphan;
  }

  /** Returns whether this request has given that session its id, and noted earlier ones. */
  boolean hasNoted(StoredSession stored) {
    return stored.equals(notedIn);
  }

  /** Call it before the request gives a session an id, so that both are in one batch. */
  void noteIn(StoredSession stored) {
    Stream<String> own = Stream.ofNullable(liveId).map(LostLogins::digestOf);
    List<String> ids = Stream.concat(toNote.stream(), own).distinct().toList();
    if (!ids.isEmpty() && store.table().knowsEarlierIds()) {
      stored.earlierIds(ids);
      stored.addedAtLogin(List.copyOf(added));
      notedIn = stored;
    }
  }

  /** Call it before the request sets an attribute. Needs the session's lock. */
  void setting(StoredSession stored, String name, Object value) {
    OneHeapSession found = live;
    if ((found == null && toNote.isEmpty()) || isOfLogin(name, value)) {
      return;
    }
    Object before = found == null ? null : found.copies().stored(name);
    if (!isSame(before, value) && added.add(name) && stored.equals(notedIn)) {
      stored.addedAtLogin(List.copyOf(added));
    }
  }

  /** A login that migrates sets each attribute again, as it is. */
  @SuppressWarnings("ReferenceEquality")
  private boolean isSame(@Nullable Object before, Object value) {
    if (before instanceof StoredCopy copy) {
      Origin origin = store.origins().get(value);
      return origin != null && origin.copy.equals(copy);
    }
    return before == value
        || (before != null && !store.hooks().isShared(before) && before.equals(value));
  }

  /**
   * Call it before each batch of the request's own thread. The attributes that this changes are
   * noted in the same batch, since a mark inside one looks like a seat in a cart.
   */
  void publishing() {
    StoredSession stored = notedIn;
    if (stored == null || stored.earlierIds().isEmpty() || !store.locks().isHeld(stored)) {
      return;
    }
    OneHeapSession found = live;
    if (found != null && !found.stored().equals(stored)) {
      addChangedIn(found);
    }
    OneHeapSession own = store.view(stored, null);
    if (own != null) {
      addChangedIn(own);
      if (!stored.addedAtLogin().containsAll(added)) {
        stored.addedAtLogin(List.copyOf(added));
      }
    }
  }

  private void addChangedIn(OneHeapSession session) {
    for (String name : session.storedNames()) {
      Object value = added.contains(name) ? null : session.copies().stored(name);
      if (value != null && !isOfLogin(name, value) && store.hooks().leadsToOwnWrite(value)) {
        added.add(name);
      }
    }
  }

  /** A client chooses what it sends as an id, and so its length. */
  private static String digestOf(String id) {
    return DigestUtils.md5DigestAsHex(id.getBytes(UTF_8));
  }

  boolean mayHaveOrphans() {
    return !deadIds.isEmpty();
  }

  /**
   * Returns the orphans that a login as this user will end, and which no limit on sessions should
   * count. The dispatch keeps their locks, so that they stay orphans.
   */
  List<StoredSession> reserve(String principal, Visit visit) {
    search.run();
    List<Orphan> orphans = orphansOf(principal);
    orphans.forEach(orphan -> visit.holdAlso(store.locks().of(orphan.stored)));
    return orphans.stream().filter(this::isStill).map(Orphan::stored).toList();
  }

  /**
   * The request's session is getting a user. Call it before that is listed, so that no two logins
   * take each other for orphans. Returns what then takes over their attributes, and ends them.
   */
  Runnable logIn(OneHeapSession heir, String principal) {
    if (Collections.disjoint(deadIds, heir.stored().earlierIds())) {
      return () -> {};
    }
    List<String> dead = deadIds;
    List<String> noted = toNote;
    List<Orphan> orphans = orphansOf(principal);
    deadIds = List.of();
    store.body().ifUndone(() -> deadIds = dead);
    store.body().ifUndone(() -> toNote = noted);
    if (orphans.isEmpty() && liveId == null) {
      // It has nothing that the visitor had, so requests with one stale cookie stay apart.
      note(heir.stored(), List.of());
    }
    return () ->
        orphans.stream()
            .filter(orphan -> !orphan.stored.equals(heir.stored()))
            .forEach(orphan -> store.locks().under(orphan.stored, () -> takeOver(orphan, heir)));
  }

  /** Newest first. One may lead to an older one, if its node died before it had taken that over. */
  private List<Orphan> orphansOf(String principal) {
    Set<String> ids = new HashSet<>(deadIds);
    List<Orphan> orphans = new ArrayList<>();
    if (!ids.isEmpty()) {
      List<StoredSession> all = new ArrayList<>(store.table().peekByPrincipal(principal));
      all.sort(Comparator.comparingLong(StoredSession::createdMillis).reversed());
      for (StoredSession stored : all) {
        List<String> earlier = stored.earlierIds();
        if (!Collections.disjoint(ids, earlier)) {
          orphans.add(new Orphan(stored, principal, earlier));
          ids.addAll(earlier);
        }
      }
    }
    return orphans;
  }

  /** Needs its lock. Its id may have been used since it was found, and changed again. */
  private boolean isStill(Orphan orphan) {
    StoredSession stored = orphan.stored;
    return orphan.earlierIds.equals(stored.earlierIds())
        && orphan.principal.equals(stored.principal())
        && !store.isDue(stored)
        && !store.isGone(stored);
  }

  /**
   * No listener hears of an attribute that moves, since it stays bound, and keeps its seats. Where
   * both sessions have one, the one that loses ends with the orphan.
   */
  private boolean takeOver(Orphan orphan, OneHeapSession heir) {
    OneHeapSession view = store.view(orphan.stored, null);
    Map<String, Object> from = orphan.stored.attributes();
    Map<String, Object> to = heir.stored().attributes();
    if (view == null
        || from == null
        || to == null
        || !isStill(orphan)
        || !heir.index().hasSameUser(view)) {
      return false;
    }
    for (String name : List.copyOf(from.keySet())) {
      Object value = view.copies().stored(name);
      if (value == null || isOfLogin(name, value) || staysIn(orphan.stored, name)) {
        continue;
      }
      Object own = heir.copies().stored(name);
      if (!to.containsKey(name)) {
        to.put(name, value);
        from.remove(name);
      } else if (own != null
          && !hasItems(heir.readableAttribute(name))
          && hasItems(view.readableAttribute(name))) {
        to.put(name, value);
        from.put(name, own);
      }
    }
    // The orphan's answer may only be late, and then replace the heir's cookie.
    note(
        heir.stored(),
        Stream.of(heir.stored().earlierIds(), List.of(digestOf(view.getId())), orphan.earlierIds)
            .flatMap(List::stream)
            .distinct()
            .limit(2 * MOST_NOTED)
            .toList());
    return store.end(orphan.stored, false);
  }

  /** A bean's destroy method stays with that bean. */
  private static boolean staysIn(StoredSession orphan, String name) {
    String prefix = SessionEvents.DESTRUCTION_CALLBACK_NAME_PREFIX;
    return orphan
        .addedAtLogin()
        .contains(name.startsWith(prefix) ? name.substring(prefix.length()) : name);
  }

  private void note(StoredSession stored, List<String> digests) {
    toNote = digests;
    stored.earlierIds(digests);
  }

  /**
   * Returns whether this, or one of its fields, is a collection with something in it. A login page
   * may well have made an empty cart, only to show it.
   */
  private static boolean hasItems(@Nullable Object attribute) {
    List<@Nullable Object> parts = new ArrayList<>();
    if (attribute instanceof Collection || attribute instanceof Map) {
      parts.add(attribute);
    } else if (attribute != null) {
      ReflectionUtils.doWithFields(
          attribute.getClass(),
          field -> parts.add(field.get(attribute)),
          field ->
              !Modifier.isStatic(field.getModifiers())
                  && (Collection.class.isAssignableFrom(field.getType())
                      || Map.class.isAssignableFrom(field.getType()))
                  && field.trySetAccessible());
    }
    return parts.stream()
        .anyMatch(
            part ->
                (part instanceof Collection<?> items && !items.isEmpty())
                    || (part instanceof Map<?, ?> entries && !entries.isEmpty()));
  }

  /** The new login has a context and tokens of its own. */
  private static boolean isOfLogin(String name, Object value) {
    return (AttributeRule.isSprings(name)
            && !name.startsWith(SessionEvents.DESTRUCTION_CALLBACK_NAME_PREFIX))
        || (value instanceof StoredCopy copy && copy.shapeName().startsWith(SECURITY));
  }
}
