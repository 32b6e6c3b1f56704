package io.oneheap.runtime.fields;

import io.oneheap.UnshareableException;
import io.oneheap.node.object.Boxes;
import io.oneheap.node.object.Handle;
import io.oneheap.node.object.MutableCopy;
import io.oneheap.node.object.Slots;
import io.oneheap.node.section.NotedReads;
import io.oneheap.node.section.Strand;
import io.oneheap.protocol.Ids;
import io.oneheap.runtime.sharing.HeapBoxes;
import io.oneheap.runtime.sharing.Places;
import io.oneheap.runtime.sharing.Shared;
import io.oneheap.runtime.sharing.ThreadReads;
import io.oneheap.runtime.spi.Shareable;
import java.lang.invoke.VarHandle;
import java.util.Arrays;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What woven accessors call once their object is shared. Not for programs. */
public final class FieldAccess {
  /** By type; replaced, never changed. A layout is here before any handle has an instance of it. */
  private static volatile @Nullable Layout[] layouts = new Layout[0];

  private FieldAccess() {}

  static synchronized void addLayout(int type, Layout layout) {
    Layout present = findLayout(type);
    if (present != null && present != layout) {
      throw twoLoaders(layout.name());
    }
    @Nullable Layout[] grown = Arrays.copyOf(layouts, Math.max(layouts.length, type + 1));
    grown[type] = layout;
    layouts = grown;
  }

  public static UnshareableException twoLoaders(String className) {
    return new UnshareableException(
        "Two class loaders have each loaded "
            + className
            + ", and a node can share only one class of a name. Load it from a common parent, or"
            + " restart the JVM with the application.");
  }

  public static @Nullable Layout findLayout(int type) {
    @Nullable Layout[] known = layouts;
    return type < known.length ? known[type] : null;
  }

  static Stream<Layout> layouts() {
    return Arrays.stream(layouts).filter(Objects::nonNull);
  }

  private static Layout layoutOf(Handle handle) {
    return Objects.requireNonNull(layouts[handle.type()]);
  }

  public static @Nullable Handle handleIn(@Nullable Object state) {
    return state instanceof Handle handle ? handle : null;
  }

  /** Keeps the load of a real field before the next load of its object's handle. */
  public static void fence() {
    VarHandle.loadLoadFence();
  }

  /** Code that another agent adds after the weaving can copy a handle, as a Mockito spy's does. */
  public static Handle handleToWrite(Shareable instance) {
    Handle handle = Objects.requireNonNull(instance.oneheapHandle());
    if (handle.instance() != instance) {
      throw new UnshareableException(
          "Cannot write to this "
              + instance.getClass().getName()
              + ": a tool copied it field by field from a shared object, which the write would change. Give the tool an unshared copy.");
    }
    return handle;
  }

  public static void set(Handle handle, int number, @Nullable Object value) {
    Layout layout = layoutOf(handle);
    if (layout.isVolatile(number)) {
      Guard.set(handle, layout.slot(number), value, layout.label(number));
      return;
    }
    Strand strand = Shared.writer(layout.label(number));
    Object encoded = Shared.encode(value, Ids.partition(handle.id()), layout.label(number));
    if (HeapBoxes.isUncached(encoded) && !layout.isPrimitive(number)) {
      handle.isReadWhole = true; // So that its copy keeps this box, and not just the number.
    }
    Shared.node().set(strand, handle, layout.slot(number), encoded);
  }

  /**
   * Follows a write to the real field that raced the sharing, which may or may not have seen it.
   */
  public static void setAfterRace(Handle handle, int number, @Nullable Object value) {
    if (!Shared.isSame(value, layoutOf(handle).value(Shared.read(handle), number))) {
      set(handle, number, value);
    }
  }

  /** Returns the latest value of a volatile field, boxed. */
  public static @Nullable Object getVolatile(Handle handle, int number) {
    Layout layout = layoutOf(handle);
    return layout.value(Places.sawSlot(handle, Guard.read(handle), layout.slot(number)), number);
  }

  public static @Nullable Object getObject(Handle handle, int number) {
    Object value = box(handle, number);
    if (value instanceof MutableCopy || HeapBoxes.isUncached(value)) {
      value = keptBox(handle, number, value);
    }
    return Shared.load(value);
  }

  /** A copy whose numbers change in place would make a new box for each read. */
  private static @Nullable Object keptBox(Handle handle, int number, @Nullable Object found) {
    handle.isReadWhole = true;
    return found instanceof MutableCopy || handle.isMutable()
        ? Shared.read(handle).get(slotOf(handle, number))
        : found;
  }

  /**
   * Returns a slot's value or, for a number that changes in place, its {@link MutableCopy}. Every
   * read of a field calls this: the build keeps the compiler from inlining it.
   */
  private static @Nullable Object box(Handle handle, int number) {
    NotedReads noted = ThreadReads.current();
    int slot = slotOf(handle, number);
    @Nullable Object[] values = handle.cleanValues();
    return slot < values.length && noted != null && noted.tryToAdd(handle)
        ? values[slot]
        : SlowRead.firstBox(handle, number);
  }

  /** Does {@link #box} for an object that is encoded, or that the thread has not noted. */
  static @Nullable Object firstBox(Handle handle, int number) {
    NotedReads noted = ThreadReads.current();
    int slot = slotOf(handle, number);
    Slots version = handle.clean();
    if (version != null && slot < version.length() && noted != null && noted.tryToAdd(handle)) {
      return version.get(slot);
    }
    Strand strand = Shared.node().strand();
    ThreadReads.use(strand);
    @Nullable Object[] values = strand.readView().cleanValues(handle);
    return slot < values.length ? values[slot] : SlowRead.of(handle, number);
  }

  private static int slotOf(Handle handle, int number) {
    int[] slots = handle.fieldSlots();
    return number < slots.length ? slots[number] : Integer.MAX_VALUE;
  }

  /** Reads a field's slot value through the node. */
  static @Nullable Object slotValue(Handle handle, int number) {
    if (handle.fieldSlots().length == 0) {
      handle.fieldSlots(layoutOf(handle).slots());
    }
    Strand strand = Shared.node().strand();
    int slot = handle.fieldSlots()[number];
    // A final field is never stale, and a thread in trouble must still find the lock to leave.
    Slots cached = layoutOf(handle).isFinal(number) ? handle.shape() : null;
    Slots inOutage = cached != null && slot < cached.length() ? cached : null;
    if (inOutage != null && !Shared.node().lookUps.isServing(strand, handle)) {
      return inOutage.get(slot);
    }
    return Shared.node().readSlot(strand, handle, slot, inOutage);
  }

  /** Finishes the read of a number for which {@link #box} found no box. */
  private static long bits(Handle handle, int number, @Nullable Object found) {
    return found == null ? 0 : SlowRead.bitsOf(handle, number, found);
  }

  static long bitsInPlace(Handle handle, int number, Object copy) {
    long bits = ((MutableCopy) copy).bits(handle.fieldSlots()[number]);
    boolean inTime = Shared.node().strand().readView().stillShows(handle);
    return inTime ? bits : Boxes.bitsOf(slotValue(handle, number));
  }

  public static boolean getBoolean(Handle handle, int number) {
    Object value = box(handle, number);
    return value instanceof Boolean box ? box : bits(handle, number, value) != 0;
  }

  public static byte getByte(Handle handle, int number) {
    Object value = box(handle, number);
    return value instanceof Byte box ? box : (byte) bits(handle, number, value);
  }

  public static char getChar(Handle handle, int number) {
    Object value = box(handle, number);
    return value instanceof Character box ? box : (char) bits(handle, number, value);
  }

  public static short getShort(Handle handle, int number) {
    Object value = box(handle, number);
    return value instanceof Short box ? box : (short) bits(handle, number, value);
  }

  public static int getInt(Handle handle, int number) {
    Object value = box(handle, number);
    return value instanceof Integer box ? box : (int) bits(handle, number, value);
  }

  public static long getLong(Handle handle, int number) {
    Object value = box(handle, number);
    return value instanceof Long box ? box : bits(handle, number, value);
  }

  public static float getFloat(Handle handle, int number) {
    Object value = box(handle, number);
    return value instanceof Float box
        ? box
        : Float.intBitsToFloat((int) bits(handle, number, value));
  }

  public static double getDouble(Handle handle, int number) {
    Object value = box(handle, number);
    return value instanceof Double box ? box : Double.longBitsToDouble(bits(handle, number, value));
  }
}
