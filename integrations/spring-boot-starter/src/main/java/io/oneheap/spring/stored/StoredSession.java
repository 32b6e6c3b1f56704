package io.oneheap.spring.stored;

import io.oneheap.UnshareableException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One web session in the heap. Every change needs its monitor. Times are those of the {@link
 * StoredClock}, except for those that are only shown.
 */
public final class StoredSession {
  /** The deadline of a session that does not expire. */
  public static final long NEVER = Long.MAX_VALUE;

  private static final long MOST_SLACK_MILLIS = 60_000;
  private static final int SLACKS_IN_A_TIMEOUT = 32;

  /** How far one node's reading of the clock may be behind another's. */
  private static final long CLOCK_LAG_MILLIS = 200;

  private final long createdMillis;
  private String id;
  private long accessedMillis;

  /** Zero in a session that an earlier release stored, whose times are all wall times. */
  private long accessedWallMillis;

  private long timeoutMillis;
  private @Nullable String principal;

  /** Further keys under which its login is listed. Most have none, which is null. */
  private @Nullable List<String> aliases;

  /**
   * Digests of the ids that its visitor had before this one. Null if there were none, or once it
   * has a user and its id has been used.
   */
  private @Nullable List<String> earlierIds;

  /** The attributes that the request which noted those ids has added. Null if there are none. */
  private @Nullable List<String> addedAtLogin;

  /** How often the timeout has changed. Only the timetable's entry for the latest one counts. */
  private int timeoutChanges;

  /** Null once the session has ended, so that the timetable does not keep its data alive. */
  private @Nullable Map<String, Object> attributes = new HashMap<>();

  @SuppressWarnings("unused") // Only ever written: see share.
  private @Nullable Object probe;

  public StoredSession(String id, long nowMillis, Duration timeout) {
    this(id, System.currentTimeMillis(), nowMillis, timeout);
  }

  /** For one that began in another store. */
  public StoredSession(String id, long createdMillis, long accessedMillis, Duration timeout) {
    this.id = id;
    this.createdMillis = createdMillis;
    this.accessedWallMillis = createdMillis;
    this.accessedMillis = accessedMillis;
    this.timeoutMillis = timeout.toMillis();
  }

  public String id() {
    return id;
  }

  void id(String newId) {
    id = newId;
  }

  public long createdMillis() {
    return createdMillis;
  }

  public long accessedWallMillis() {
    return accessedWallMillis == 0 ? accessedMillis : accessedWallMillis;
  }

  /**
   * Records an access, unless the last one on record is within the slack. That is what lets a
   * request that only reads send nothing.
   *
   * @return whether it was recorded
   */
  public boolean access(long millis) {
    boolean isNeeded = needsAccess(millis);
    if (isNeeded) {
      setAccess(millis, System.currentTimeMillis());
    }
    return isNeeded;
  }

  public boolean needsAccess(long millis) {
    return millis - accessedMillis >= slackMillis();
  }

  /** Returns whether half the slack is used, so that a batch had better take an access along. */
  public boolean soonNeedsAccess(long millis) {
    return millis - accessedMillis >= slackMillis() / 2;
  }

  public void setAccess(long millis, long wallMillis) {
    accessedMillis = millis;
    accessedWallMillis = wallMillis;
  }

  /** For a last access that is known exactly. The next one is recorded, however soon it comes. */
  public void useUpSlack() {
    accessedMillis -= slackMillis();
  }

  public Duration timeout() {
    return Duration.ofMillis(timeoutMillis);
  }

  void timeout(Duration timeout, long nowMillis) {
    if (nowMillis - accessedMillis < slackMillis()) {
      // The new slack may not cover an access that went unrecorded.
      setAccess(nowMillis, System.currentTimeMillis());
    }
    timeoutMillis = timeout.toMillis();
    timeoutChanges++;
  }

  int timeoutChanges() {
    return timeoutChanges;
  }

  /** Includes the slack, so that an unrecorded access never makes a session expire early. */
  public long deadlineMillis() {
    return timeoutMillis <= 0
        ? NEVER
        : accessedMillis + timeoutMillis + slackMillis() + CLOCK_LAG_MILLIS;
  }

  /** Leaves time for a request that came before the deadline, on a node that is held up. */
  public long removalMillis() {
    return timeoutMillis <= 0 ? NEVER : deadlineMillis() + slackMillis();
  }

  private long slackMillis() {
    return timeoutMillis <= 0
        ? MOST_SLACK_MILLIS
        : Math.min(MOST_SLACK_MILLIS, timeoutMillis / SLACKS_IN_A_TIMEOUT);
  }

  public @Nullable String principal() {
    return principal;
  }

  public List<String> aliases() {
    return aliases == null ? List.of() : aliases;
  }

  public List<String> earlierIds() {
    return earlierIds == null ? List.of() : earlierIds;
  }

  public void earlierIds(List<String> digests) {
    earlierIds = digests.isEmpty() ? null : digests;
    if (digests.isEmpty()) {
      addedAtLogin = null;
    }
  }

  public List<String> addedAtLogin() {
    return addedAtLogin == null ? List.of() : addedAtLogin;
  }

  public void addedAtLogin(List<String> names) {
    addedAtLogin = names.isEmpty() ? null : names;
  }

  /** Returns all the keys under which its login is listed. */
  List<String> loginKeys() {
    return Stream.concat(Stream.ofNullable(principal), aliases().stream()).toList();
  }

  void login(@Nullable String name, List<String> newAliases) {
    principal = name;
    aliases = newAliases.isEmpty() ? null : newAliases;
  }

  /**
   * Each value is the attribute itself or a {@link StoredCopy}. Null once the session has ended.
   */
  public @Nullable Map<String, Object> attributes() {
    return attributes;
  }

  public boolean hasEnded() {
    return attributes == null;
  }

  /** The timetable still lists it, so it keeps nothing that came from its visitor. */
  void end() {
    attributes = null;
    login(null, List.of());
    earlierIds(List.of());
  }

  /** Returns what gives it back all that it has now, and that {@link #end} drops. */
  public Runnable restorer() {
    Map<String, Object> formerAttributes = attributes;
    String formerPrincipal = principal;
    List<String> formerAliases = aliases();
    List<String> formerIds = earlierIds();
    List<String> formerAdded = addedAtLogin();
    return () -> {
      attributes = formerAttributes;
      login(formerPrincipal, formerAliases);
      earlierIds(formerIds);
      addedAtLogin(formerAdded);
    };
  }

  /** Shares an object if the heap can hold it, and returns whether it can. */
  public boolean share(Object object) {
    try {
      probe = object;
      probe = null;
      return true;
    } catch (UnshareableException e) {
      return false;
    }
  }
}
