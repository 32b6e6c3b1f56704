package io.oneheap.store.past;

import io.oneheap.protocol.Input;
import io.oneheap.protocol.Output;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * Folds the notes of an object's changes into one, so that a large body moves once for them all.
 *
 * <p>A note here is a rising list of ranges. Each has its offset in the older body, how many bytes
 * stand for it in the newer one, and its old bytes. Only notes of about the same length are folded,
 * as in a merge sort, so that no byte is copied often.
 */
final class FoldedNotes {
  /** The last is the oldest, and each is less than half as long as the one before. */
  private final ArrayDeque<Input> notes = new ArrayDeque<>();

  private long bytes;

  long bytes() {
    return bytes;
  }

  /** Adds a note that is older than all so far, without consuming it. */
  void add(Input note) {
    Input older = note.copy();
    while (!notes.isEmpty() && notes.getLast().remaining() <= 2L * older.remaining()) {
      bytes -= notes.getLast().remaining();
      older = fold(notes.removeLast(), older);
    }
    notes.add(older);
    bytes += older.remaining();
  }

  /** Returns one note for all that were added, or null if none was, and starts afresh. */
  @Nullable Input take() {
    Input older = notes.pollLast();
    while (older != null && !notes.isEmpty()) {
      older = fold(notes.removeLast(), older);
    }
    bytes = 0;
    return older;
  }

  /** Both notes describe the body between their changes, so this walks along that body. */
  private static Input fold(Input newerNote, Input olderNote) {
    Joiner out = new Joiner(newerNote.remaining() + olderNote.remaining());
    Ranges newer = new Ranges(newerNote);
    Ranges older = new Ranges(olderNote);
    long at = 0;
    long growth = 0; // How far the older change has moved the bytes at this place.
    while (older.next()) {
      long start = older.offset + growth;
      pass(newer, at, start, true, out);
      out.replace(0, older.old, older.old.remaining());
      at = start + older.newBytes;
      pass(newer, start, at, false, out);
      growth += older.newBytes - older.oldBytes;
    }
    while (newer.hasOne()) {
      long end = newer.offset + newer.old.remaining();
      pass(newer, at, end, true, out);
      at = end;
    }
    return out.end();
  }

  /** Passes a stretch of the body between the changes, which the oldest body has or lacks. */
  private static void pass(Ranges newer, long from, long to, boolean isInOldest, Joiner out) {
    long at = from;
    while (newer.hasOne() && newer.offset <= to) {
      out.common(newer.offset - at, isInOldest);
      int bytes = (int) Math.min(newer.old.remaining(), to - newer.offset);
      out.replace(newer.newBytes, newer.old, isInOldest ? bytes : 0);
      newer.old.skip(isInOldest ? 0 : bytes);
      newer.newBytes = 0;
      newer.offset += bytes;
      at = newer.offset;
      if (newer.old.hasRemaining()) {
        break;
      }
      newer.isLoaded = false;
    }
    out.common(to - at, isInOldest);
  }

  /** Reads a note, and holds what is left of its present range. */
  private static final class Ranges {
    private final Input note;
    boolean isLoaded;
    long offset;
    long newBytes;
    int oldBytes;
    Input old;

    Ranges(Input note) {
      this.note = note;
      this.old = note;
    }

    boolean hasOne() {
      return isLoaded || next();
    }

    boolean next() {
      isLoaded = note.hasRemaining();
      if (isLoaded) {
        offset = note.readVar();
        newBytes = note.readVar();
        old = note.readSized();
        oldBytes = old.remaining();
      }
      return isLoaded;
    }
  }

  /** Writes a note, and joins the ranges that touch. */
  private static final class Joiner {
    private final Output note;
    private final Output old = new Output(0);
    private long offset;
    private long newBytes;

    Joiner(int capacity) {
      note = new Output(capacity);
    }

    /** Passes bytes that the newest body has. */
    void common(long bytes, boolean isInOldest) {
      if (!isInOldest) {
        newBytes += bytes;
      } else if (bytes > 0) {
        endRange();
        offset += bytes;
      }
    }

    void replace(long moreNewBytes, Input from, int oldBytes) {
      newBytes += moreNewBytes;
      old.writeBytes(from.array(), from.skip(oldBytes), oldBytes);
    }

    Input end() {
      endRange();
      return note.toInput();
    }

    private void endRange() {
      if (newBytes > 0 || old.size() > 0) {
        note.writeVar(offset).writeVar(newBytes).writeSized(old.toInput());
        offset += old.size();
        newBytes = 0;
        old.restartIn(old.array());
      }
    }
  }
}
