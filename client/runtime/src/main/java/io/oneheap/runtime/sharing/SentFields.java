package io.oneheap.runtime.sharing;

import io.oneheap.runtime.spi.Shareable;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Watches the fields of one unshared object that are not final, while shipped sections have their
 * values. It takes the place of the object's {@link Maker}, so the setters tell it of each write.
 * Thread-safe. Not for programs.
 *
 * <p>A thread that writes such a field goes on only once those sections have been called off. So no
 * section sees the old value together with anything that the writer has done since. The field is
 * then never sent again.
 */
public final class SentFields {
  /** An offer that has some values. */
  public interface Carrier {
    /** Returns once its section has run, or would trap. */
    void callOff();
  }

  private record Sent(Carrier carrier, int number) {}

  // Guarded by this.
  private final List<Sent> open = new ArrayList<>(2);
  private final BitSet changed = new BitSet();
  private boolean isShared;

  private SentFields() {}

  /** Returns null if the object has just been shared. Its class's setters must be looking out. */
  public static @Nullable SentFields of(Shareable object) {
    Object state = object.oneheapMaker();
    if (state == null || state instanceof Maker) {
      Maker.revokeIfOthers(state);
      HandleFields.replaceState(object, state, new SentFields());
      state = object.oneheapMaker();
    }
    return state instanceof SentFields fields ? fields : null;
  }

  /** Follows a write to an unshared object, and a fence. It takes the object's state. */
  public static void wrote(@Nullable Object state, int number) {
    if (state instanceof SentFields fields) {
      fields.change(number).forEach(Carrier::callOff);
    }
  }

  /** Precedes sharing an object, whose writes then go unseen. */
  public static void sharing(Object object) {
    if (object instanceof Shareable shareable
        && shareable.oneheapMaker() instanceof SentFields it) {
      it.changeAll().forEach(Carrier::callOff);
    }
  }

  /** Precedes the reading of a field for an offer. Returns false if it must not be sent. */
  public synchronized boolean send(int number, Carrier carrier) {
    return !isShared && !changed.get(number) && open.add(new Sent(carrier, number));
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
