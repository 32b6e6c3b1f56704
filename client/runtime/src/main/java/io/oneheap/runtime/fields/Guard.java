package io.oneheap.runtime.fields;

import io.oneheap.node.api.Node;
import io.oneheap.node.object.Handle;
import io.oneheap.node.object.Slots;
import io.oneheap.protocol.Ids;
import io.oneheap.protocol.Mode;
import io.oneheap.runtime.monitors.ExplicitHolds;
import io.oneheap.runtime.sharing.Additions;
import io.oneheap.runtime.sharing.BodyOverwrites;
import io.oneheap.runtime.sharing.DroppedFrames;
import io.oneheap.runtime.sharing.Hold;
import io.oneheap.runtime.sharing.Places;
import io.oneheap.runtime.sharing.Shared;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The lock on an object's volatile state. It is not the object's monitor, so a read never waits for
 * a {@code synchronized} block. An instance is one hold of a write lock. Not for programs.
 */
public final class Guard extends Hold {
  private final Handle object;
  private final String what;

  /**
   * Takes {@code lock} in order to change {@code object}.
   *
   * @param what the field or class, for errors
   */
  public Guard(Handle object, Handle lock, String what) {
    super(lock, Mode.WRITE);
    this.object = object;
    this.what = what;
  }

  public static Guard take(Handle object, String what) {
    return new Guard(object, Shared.node().guardOf(object), what);
  }

  /** Returns an object's latest version. While the grant is here, that sends nothing. */
  public static Slots read(Handle object) {
    Additions.save();
    Node node = Shared.node();
    return node.lookUps.readGuarded(node.strand(), object);
  }

  /** Notes that the program is given one slot of what {@link #read} gave. Returns the version. */
  public static Slots sawSlot(Handle object, Slots version, int slot) {
    return Places.sawSlot(object, BodyOverwrites.sawSlot(object, version, slot), slot);
  }

  /** Writes one slot, and returns when that and the thread's earlier writes are saved. */
  public static void set(Handle object, int slot, @Nullable Object value, String what) {
    overwrite(object, slot, what, guard -> guard.set(slot, value));
  }

  /** Returns false if the caller must make the write now. See {@link Additions}. */
  static boolean defers(Handle object, Runnable write, String what, @Nullable Object value) {
    if (!Additions.isResultUnused(object) || !Additions.mayDefer(ExplicitHolds.latest() != null)) {
      return false;
    }
    Additions.deferUpdate(Shared.node().guardOf(object), write, true, what, value);
    return true;
  }

  /** Makes a write that ignores what the slot holds. */
  static void overwrite(Handle object, int slot, String what, Consumer<Guard> write) {
    DroppedFrames.watch(
        () -> {
          try (Guard guard = take(object, what)) {
            BodyOverwrites.beforeSet(guard.strand, object, slot, what);
            write.accept(guard);
          }
          return true;
        });
  }

  public Slots version() {
    return node.read(strand, object);
  }

  /** Shares a Java value, and drafts it. */
  public void set(int slot, @Nullable Object value) {
    Shared.writer(what); // It throws in a snapshot, before the value becomes shared.
    setEncoded(slot, Shared.encode(value, Ids.partition(object.id()), what));
  }

  public void setEncoded(int slot, @Nullable Object slotValue) {
    node.set(strand, object, slot, slotValue);
    written(true);
  }
}
