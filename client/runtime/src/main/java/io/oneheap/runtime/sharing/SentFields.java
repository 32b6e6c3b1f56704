package io.oneheap.runtime.sharing;

import io.oneheap.runtime.spi.Shareable;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Watches one unshared object while shipped sections have a copy of it, or the values of its fields
 * that are not final. It takes the place of the object's {@link Maker}, so the setters tell it of
 * each write. Thread-safe. Not for programs.
 *
 * <p>A thread that writes such a field goes on only once those sections have been called off. So no
 * section sees the old value together with anything that the writer has done since. The field is
 * then never sent again. A thread that shares the object waits too, since a section would take the
 * shared object and its own copy for two.
 */
public final class SentFields {
  /** Stands for a field's number, where an offer only needs the object to stay unshared. */
  public static final int NO_FIELD = -1;

  /** An offer that has some values. */
  public interface Carrier {
    /** Returns once its section has run, or never will. */
    void callOff();
  }

  private record Sent(Carrier carrier, int number) {}

  /** A clone starts with its original's state, which is not its own. */
  private final Object owner;

  /** The state that this has replaced, until all of that thread's writes are known to be seen. */
  volatile @Nullable Maker maker;

  /** Set once no offer has the object any more, or ever will. */
  private volatile boolean mayBeShared;

  // Guarded by this.
  private final List<Sent> open = new ArrayList<>(2);
  private final BitSet changed = new BitSet();
  private boolean isShared;

  private SentFields(Object owner, @Nullable Object state) {
    this.owner = owner;
    maker = state instanceof Maker made ? made : null;
  }

  /** Returns null if the object has just been shared. */
  public static @Nullable SentFields of(Shareable object) {
    if (in(object) == null) {
      synchronized (Sharing.LOCK) { // A sharing either sees the new state, or is over.
        Object state = object.oneheapMaker();
        if (in(object) == null && Shared.handleOf(object) == null) {
          HandleFields.replaceState(object, state, new SentFields(object, state));
        }
      }
    }
    return in(object);
  }

  private static @Nullable SentFields in(Object object) {
    return object instanceof Shareable shareable
            && shareable.oneheapMaker() instanceof SentFields fields
            && fields.owner == object
        ? fields
        : null;
  }

  /** Follows a write to an unshared object, and a fence. It takes the object's state. */
  public static void wrote(@Nullable Object state, int number) {
    if (state instanceof SentFields fields) {
      fields.change(number).forEach(Carrier::callOff);
    }
  }

  /** Precedes sharing an object, whose writes then go unseen. */
  static void sharing(Object object) {
    SentFields fields = in(object);
    if (fields != null) {
      fields.changeAll().forEach(Carrier::callOff);
      fields.mayBeShared = true;
    }
  }

  /** Tells whether an offer has come since {@link #sharing}. Needs the sharing lock. */
  static boolean holdsUpSharing(Object object) {
    SentFields fields = in(object);
    return fields != null && !fields.mayBeShared;
  }

  /**
   * Precedes the reading of a field for an offer. Its class's setters must be looking out. Returns
   * false if it must not be sent.
   */
  public boolean send(int number, Carrier carrier) {
    if (number != NO_FIELD && maker != null) {
      Maker.revokeIfOthers(maker);
      maker = null;
    }
    synchronized (this) {
      boolean hasChanged = isShared || (number != NO_FIELD && changed.get(number));
      return !hasChanged && open.add(new Sent(carrier, number));
    }
  }

  /** Follows the offer's outcome. */
  public synchronized void end(Carrier carrier) {
    open.removeIf(sent -> sent.carrier.equals(carrier));
  }

  private synchronized List<Carrier> change(int number) {
    List<Carrier> carriers = new ArrayList<>(0);
    for (Sent sent : open) {
      if (sent.number == number) {
        changed.set(number);
        carriers.add(sent.carrier);
      }
    }
    return carriers;
  }

  private synchronized List<Carrier> changeAll() {
    isShared = true;
    return open.stream().map(Sent::carrier).toList();
  }
}
