package io.oneheap.stripe.core;

import io.oneheap.protocol.Body;
import io.oneheap.protocol.Changes;
import io.oneheap.protocol.Ids;
import io.oneheap.protocol.Input;
import io.oneheap.protocol.Limits;
import io.oneheap.protocol.Output;
import io.oneheap.protocol.Ref;
import io.oneheap.protocol.Values;

/** Builds a batch's changes. Stories name objects by their serial numbers. */
public final class Edits {
  private final Output out = new Output();

  public static long id(int serial) {
    return Ids.of(serial, 0);
  }

  static long bucket(int serial) {
    return Ids.bucket(id(serial));
  }

  static Ref ref(int serial) {
    return new Ref(id(serial));
  }

  static String name(long id) {
    return (Ids.isBucket(id) ? "bucket" : "#") + id / id(1);
  }

  public static Edits edits() {
    return new Edits();
  }

  public Edits create(int serial, Object... slots) {
    return createWithId(id(serial), slots);
  }

  Edits createWithId(long id, Object... slots) {
    beginWithCreation(id, slots);
    Changes.end(out);
    return this;
  }

  /** Creates an object of one slot unless it exists, and then sets that slot. */
  Edits createAndSet(int serial, Object first, Object then) {
    beginWithCreation(id(serial), first);
    Changes.set(out, 0);
    Values.write(out, then);
    Changes.end(out);
    return this;
  }

  private void beginWithCreation(long id, Object... slots) {
    Output body = new Output();
    Body.writeHeader(body, Body.VALUES, slots.length);
    for (Object slot : slots) {
      Values.write(body, slot);
    }
    Changes.begin(out, id);
    Changes.create(out, 1, 0, body.toInput());
  }

  /** Sets an object's first slots. */
  public Edits set(long id, Object... slots) {
    Changes.begin(out, id);
    for (int slot = 0; slot < slots.length; slot++) {
      Changes.set(out, slot);
      Values.write(out, slots[slot]);
    }
    Changes.end(out);
    return this;
  }

  Edits setSlot(long id, int slot, Object value) {
    Changes.begin(out, id);
    Changes.set(out, slot);
    Values.write(out, value);
    Changes.end(out);
    return this;
  }

  /** Adds slots at an object's front, which shows if it is done twice. */
  Edits prepend(int serial, int slots) {
    Changes.begin(out, id(serial));
    Changes.splice(out, 0, 0, slots);
    Changes.end(out);
    return this;
  }

  Edits empty(long id) {
    Changes.begin(out, id);
    Changes.splice(out, 0, Limits.OBJECT_SLOTS, 0);
    Changes.end(out);
    return this;
  }

  public Input build() {
    return out.toInput();
  }
}
