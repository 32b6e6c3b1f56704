package io.oneheap.spring.stored;

import java.util.ArrayList;
import java.util.List;

/**
 * The accesses of requests that have kept their sessions for long, and have yet to record them
 * there. Writing here needs no session's lock. It is nearly always empty.
 */
public final class NotedAccesses {
  private final List<Note> notes = new ArrayList<>();

  private record Note(StoredSession session, long millis) {
    boolean keepsAlive(long nowMillis) {
      return session.needsAccess(millis) && nowMillis < session.deadlineAfter(millis);
    }
  }

  /** Also drops the notes that have had their use. */
  public void add(StoredSession session, long millis, long nowMillis) {
    synchronized (this) {
      notes.add(new Note(session, millis));
    }
    // Outside the lock, since other sessions' stripes may be away.
    List<Note> spent =
        List.copyOf(notes).stream().filter(note -> !note.keepsAlive(nowMillis)).toList();
    synchronized (this) {
      notes.removeAll(spent);
    }
  }

  /** Needs no lock. */
  boolean keepAlive(StoredSession session, long nowMillis) {
    return notes.stream()
        .anyMatch(note -> note.session.equals(session) && note.keepsAlive(nowMillis));
  }
}
