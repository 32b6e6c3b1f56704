package io.oneheap.store.past;

import io.oneheap.protocol.Body;
import io.oneheap.protocol.Input;
import io.oneheap.protocol.Output;
import io.oneheap.store.memory.Cell;
import io.oneheap.store.memory.StoredVersion;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A copy of an object, taken back through its changes a slice at a time. It costs about the notes
 * that it reads, and the object's size for each version that is taken. It is right for as long as
 * the {@link Past} reaches back to the moment, whatever batches come meanwhile.
 */
public final class Rewind {
  /** Stands for the new bytes of a note that restores a whole body. */
  static final int WHOLE_BODY = Integer.MAX_VALUE;

  /** Notes are folded until they are this small a part of the body, which is then worth moving. */
  private static final int BODY_PER_NOTE = 64;

  private final UndoRing.Walk walk;
  private final boolean hasBody;
  private final FoldedNotes folded = new FoldedNotes();
  private final Output moved = new Output(0);
  private byte[] body;
  private int size;
  private long stamp;
  private int type;
  private int hash;

  /** The bytes that have moved, and that no allowance has yet paid for. */
  private long movedBytes;

  Rewind(@Nullable Cell now, UndoRing.Walk walk, boolean hasBody) {
    this.walk = walk;
    this.hasBody = hasBody;
    Output copy = new Output(now == null || !hasBody ? 2 : now.size());
    if (now == null || !hasBody) {
      Body.writeHeader(copy, Body.VALUES, 0);
    } else {
      now.copy(0, now.size(), copy);
    }
    if (now != null) {
      stamp = now.stamp();
      type = now.type();
      hash = now.hash();
    }
    body = copy.array();
    size = copy.size();
    movedBytes = size;
  }

  /** Goes towards a moment that is no later than the last. Returns whether it has got there. */
  public boolean backTo(long moment, Allowance work) {
    for (Input note; (note = walk.next(moment, true, work)) != null; ) {
      undo(note);
      pay(work);
    }
    pay(work);
    return walk.isDone();
  }

  /** Returns the object's stamp at the moment that this has got to, or 0 if it was not there. */
  public long stampAt(long moment) {
    return stamp > moment ? 0 : stamp;
  }

  /** Returns the object at the moment that this has got to. It is good until the next call. */
  public StoredVersion version(long moment, Allowance work) {
    if (stampAt(moment) == 0) {
      return StoredVersion.absent();
    }
    applyFolded();
    pay(work);
    return new StoredVersion(stamp, type, hash, new Input(body, 0, size));
  }

  private void pay(Allowance work) {
    work.spend(movedBytes);
    movedBytes = 0;
  }

  private void undo(Input note) {
    stamp = note.readVar();
    type = (int) note.readVar();
    if (!hasBody) {
      return;
    } else if (restoresWholeBody(note.duplicate())) {
      folded.take();
      apply(note);
    } else if (isWorthMoving(note.remaining())
        || (folded.bytes() == 0 && keepsSizes(note.duplicate()))) {
      applyFolded();
      apply(note);
    } else {
      folded.add(note);
      if (isWorthMoving(folded.bytes())) {
        applyFolded();
      }
    }
  }

  private boolean isWorthMoving(long noteBytes) {
    return BODY_PER_NOTE * noteBytes >= size;
  }

  private static boolean restoresWholeBody(Input note) {
    return note.hasRemaining() && note.readVar() == 0 && note.readVar() == WHOLE_BODY;
  }

  private static boolean keepsSizes(Input note) {
    while (note.hasRemaining()) {
      note.readVar();
      if (note.readVar() != note.readSized().remaining()) {
        return false;
      }
    }
    return true;
  }

  private void applyFolded() {
    Input note = folded.take();
    if (note != null) {
      apply(note);
    }
  }

  private void apply(Input note) {
    Input rest = null; // What has yet to follow, once a range has changed its size.
    while (note.hasRemaining()) {
      int offset = (int) note.readVar();
      int newBytes = (int) note.readVar();
      Input old = note.readSized();
      if (rest == null && old.remaining() == newBytes) {
        System.arraycopy(old.array(), old.position(), body, offset, newBytes);
        continue;
      } else if (rest == null) {
        moved.restartIn(moved.array());
        rest = moved.writeBytes(body, offset, size - offset).toInput();
        movedBytes += size - offset;
        size = offset;
      }
      append(rest, offset - size);
      rest.skip(Math.min(newBytes, rest.remaining()));
      append(old, old.remaining());
    }
    if (rest != null) {
      append(rest, rest.remaining());
    }
  }

  private void append(Input from, int bytes) {
    if (size + bytes > body.length) {
      body = Arrays.copyOf(body, size + bytes + size / 2);
    }
    System.arraycopy(from.array(), from.skip(bytes), body, size, bytes);
    size += bytes;
  }
}
