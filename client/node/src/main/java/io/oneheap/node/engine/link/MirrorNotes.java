package io.oneheap.node.engine.link;

import io.oneheap.protocol.Mode;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * An experiment, in which the node tells the mirrors of its grants, and uses none before one has
 * answered. It tells them as it asks, and strikes a lock off a second after its return. It goes as
 * far as the cost of a hand-off: no failover uses what the mirrors know.
 */
public final class MirrorNotes {
  public static final boolean IS_ON = Boolean.getBoolean("io.oneheap.tellMirrors");

  private static final long KEEP_NANOS = 1_000_000_000;

  private static final class Note {
    Mode mode = Mode.NONE;
    long returnedNanos;

    /** The messages about the lock that wait for a mirror's answer. Null once that has come. */
    @Nullable List<Runnable> waiting;
  }

  private record Return(long lock, long nanos) {}

  private final StripeLink link;
  private final LongSupplier clock;
  private final Map<Long, Note> notes = new HashMap<>();
  private final ArrayDeque<Return> returns = new ArrayDeque<>();

  MirrorNotes(StripeLink link, LongSupplier clock) {
    this.link = link;
    this.clock = clock;
  }

  public void tell(long lock, Mode mode) {
    if (!IS_ON) {
      return;
    }
    Note note = notes.computeIfAbsent(lock, unused -> new Note());
    note.returnedNanos = 0;
    if (!note.mode.covers(mode)) {
      note.mode = mode;
      note.waiting = note.waiting == null ? new ArrayList<>() : note.waiting;
      strikeOld();
      link.sendToMirrors(to -> to.mayHold(lock, mode));
    }
  }

  private void strikeOld() {
    while (!returns.isEmpty() && clock.getAsLong() - returns.getFirst().nanos > KEEP_NANOS) {
      Return old = returns.removeFirst();
      Note note = notes.get(old.lock);
      if (note != null && note.returnedNanos == old.nanos) {
        notes.remove(old.lock);
        link.sendToMirrors(to -> to.mayHold(old.lock, Mode.NONE));
      }
    }
  }

  public void returned(long lock) {
    Note note = IS_ON ? notes.get(lock) : null;
    if (note != null) {
      note.returnedNanos = clock.getAsLong();
      returns.add(new Return(lock, note.returnedNanos));
    }
  }

  public void whenNoted(long lock, Runnable message) {
    Note note = IS_ON ? notes.get(lock) : null;
    if (note == null || note.waiting == null) {
      message.run();
    } else {
      note.waiting.add(message);
    }
  }

  public void noted(long lock) {
    Note note = notes.get(lock);
    List<Runnable> waiting = note == null ? null : note.waiting;
    if (note != null && waiting != null) {
      note.waiting = null;
      waiting.forEach(Runnable::run);
    }
  }
}
