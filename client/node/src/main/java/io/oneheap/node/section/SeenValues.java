package io.oneheap.node.section;

import io.oneheap.node.object.Slots;
import io.oneheap.protocol.Body;
import io.oneheap.protocol.Composite;
import io.oneheap.protocol.Ref;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The value that a thread last saw in each <i>place</i>, under an unshared lock that it still
 * holds. A place is a field, an element or a map's key. In one JVM that lock would keep the value
 * good, whatever shared locks the thread takes and leaves meanwhile.
 *
 * <p>It holds only digests, so it keeps nothing from being collected. Thread-safe.
 */
public final class SeenValues {
  /** The digest of a key that a map lacks. */
  public static final long ABSENT = -1;

  /**
   * The place of a collection's length or an atomic's number, which the next addition may rest on.
   */
  public static final long LENGTH = -2;

  /** The place of a list's answer that it lacks an element. */
  public static final long LACKS = -3;

  /**
   * The digests from {@code least} to {@code most} would have done as well. That is just the one
   * that was seen, unless the program has only compared a number.
   *
   * @param time on the {@link ChangeClock}
   * @param mayBeOld whether a pinned moment showed it
   */
  public record Seen(long least, long most, long time, boolean mayBeOld) {
    public boolean admits(long digest) {
      return digest >= least && digest <= most;
    }

    public Seen between(long newLeast, long newMost) {
      return new Seen(newLeast, newMost, time, mayBeOld);
    }
  }

  /** How a collection's {@link #LENGTH} follows from its size, and what was noted there before. */
  public record Count(long id, long whenEmpty, int perElement, @Nullable Seen before) {}

  /** A place whose reads are not noted, until the next write there has been judged. */
  public record Pin(long id, long place) {}

  /** A collection's word that its next writes replace what one place holds now. */
  public record Overwrite(long id, long place, long digest) {}

  volatile Reader reader = new Reader();

  /** Only the strand's own thread uses this. */
  public @Nullable Overwrite overwrite;

  /** The atomic whose next {@code getAndSet} is judged as a {@code set} is, or 0. Likewise. */
  public long swapped;

  /** While this is set, nothing is noted. Likewise. */
  public boolean isMuted;

  private boolean isAfterWrite;

  /** The last length that was noted. Likewise. */
  public @Nullable Count counted;

  /** Likewise. */
  public @Nullable Pin pin;

  public boolean isPinned(long id, long place) {
    return pin != null && pin.id == id && pin.place == place;
  }

  /** A null hides what the thread, or any that it answers for, saw there before. */
  public void put(long id, long place, @Nullable Seen seen) {
    reader.put(id, place, seen, !isAfterWrite);
  }

  public @Nullable Seen get(long id, long place) {
    return reader.get(id, place);
  }

  /** Leaves out what only the thread's lenders have seen. */
  public @Nullable Seen getOwn(long id, long place) {
    return reader.getOwn(id, place);
  }

  /** Takes back a read, given what {@link #getOwn} returned before it. */
  public void restore(long id, long place, @Nullable Seen before) {
    if (before == null) {
      reader.places.forget(id, place);
    } else {
      put(id, place, before);
    }
  }

  /** Precedes a write that is judged by {@code seen}. */
  public void writes(long id, long place, Seen seen) {
    reader.writes(id, place, seen);
  }

  /** Runs a read that only notes the result of a write. A task's later read may replace that. */
  public void afterWrite(Runnable read) {
    isAfterWrite = true;
    try {
      read.run();
    } finally {
      isAfterWrite = false;
    }
  }

  public boolean hasDropped(long id) {
    return reader.places.hasDropped(id);
  }

  /** Follows a read that is too large to note. */
  public void forgetOwn(long id) {
    reader.places.forget(id);
  }

  /** Follows a write, and so holds for the thread's lenders too. */
  public void forget(long id) {
    reader.forget(id);
  }

  public void forget(long id, long place) {
    reader.forget(id, place);
  }

  public static long digest(Slots version, int slot) {
    if (version.width() == Body.VALUES) {
      return digest(version.get(slot));
    }
    return slot < version.length() ? version.bits(slot) : 0;
  }

  /** Digests a slot's value, or a key as the program has it. */
  public static long digest(@Nullable Object value) {
    long digest = 0;
    if (value instanceof String text) {
      for (int i = 0; i < text.length(); i++) {
        digest = fold(digest, text.charAt(i));
      }
      return fold(digest, text.length());
    } else if (value instanceof Composite composite) {
      for (Object part : composite.parts()) {
        digest = fold(digest, digest(part));
      }
      return fold(digest, composite.type());
    } else if (value instanceof Ref ref) {
      return fold(1, ref.id());
    } else if (value instanceof Long number) {
      return fold(2, number);
    } else if (value instanceof Double number) {
      return fold(3, Double.doubleToLongBits(number));
    }
    return value == null ? 0 : fold(4, Objects.hashCode(value));
  }

  private static long fold(long digest, long more) {
    return HashCommon.murmurHash3(HashCommon.mix(digest + 1) + more);
  }
}
