package io.oneheap.runtime.shipping;

import static java.util.Objects.requireNonNull;

import io.oneheap.UnshareableException;
import io.oneheap.node.object.Creation;
import io.oneheap.node.object.Handle;
import io.oneheap.node.object.Slots;
import io.oneheap.protocol.Answers;
import io.oneheap.protocol.Composite;
import io.oneheap.protocol.Limits;
import io.oneheap.protocol.OutOfLine;
import io.oneheap.runtime.arrays.ArrayKind;
import io.oneheap.runtime.fields.Layout;
import io.oneheap.runtime.sharing.ConstantValues;
import io.oneheap.runtime.sharing.Constants;
import io.oneheap.runtime.sharing.HeapBoxes;
import io.oneheap.runtime.sharing.HeapStrings;
import io.oneheap.runtime.sharing.PendingMapEntries;
import io.oneheap.runtime.sharing.Sentinels;
import io.oneheap.runtime.sharing.Shared;
import io.oneheap.runtime.sharing.StaticConstants;
import io.oneheap.runtime.sharing.ValueInstances;
import io.oneheap.runtime.spi.Kind;
import io.oneheap.runtime.spi.Shareable;
import io.oneheap.runtime.spi.ValueKind;
import io.oneheap.runtime.types.JdkConstants;
import io.oneheap.runtime.types.JdkState;
import io.oneheap.runtime.types.Kinds;
import java.lang.reflect.Array;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Turns what travels with one call, and then with its answer, into slot values and back. Unlike a
 * store, it shares nothing: a shared object goes by reference, and an immutable one by copy.
 *
 * <p>Both ends number the copies alike, and a copy that comes up again travels as its number. So an
 * input that comes back is the caller's own instance.
 */
@OutOfLine
final class Parcel {
  /** No type has this number. The first part of such a value is a type, or one of the marks. */
  private static final int MARKED = 0;

  private static final int EARLIER_COPY = -1;
  private static final int LITERAL = -2;
  private static final int CONSTANT = -3;
  private static final int ELEMENTS = -4;
  private static final int PART_OF_CONSTANT = -5;
  private static final int JDK_CONSTANT = -6;
  private static final int LIKE_CONSTANT = -7;
  private static final int BLANK = -8;

  /** The most that a value takes on the wire, apart from its characters and parts. */
  private static final int VALUE_BYTES = 12;

  private static final int MAX_BYTES = Answers.PARCEL_BYTES - VALUE_BYTES;

  /** Leaves room for the nesting of a thrown exception's causes. */
  private static final int MAX_DEPTH = Limits.VALUE_DEPTH / 2;

  /** Something cannot travel. The message names it. */
  static final class CannotSend extends Exception {
    private static final long serialVersionUID = 1;

    CannotSend(String what) {
      super(what, null, false, false);
    }
  }

  /** How far packing has come. */
  record Mark(int copies, int owners, int partial, long bytesLeft) {}

  final Outlets outlets = new Outlets();
  final InputParts partial;

  private final boolean onlyRecords;
  private final List<Object> copies = new ArrayList<>(4);
  private long bytesLeft = MAX_BYTES;

  /** Set while a shipped section's answer is packed. */
  private @Nullable List<FinalField> constantsRead;

  private List<FinalField> suggested = List.of();
  private @Nullable List<Object> sharedObjects;
  private boolean isUndone;

  Parcel(Site site) {
    // With no guards, the copy of any other object could pass for a second one.
    onlyRecords = site.form == Site.Form.DELEGATED;
    partial = new InputParts(this, site);
  }

  /** Lists what a value would take along: its copies, and the shared objects that they refer to. */
  static void addObjectsIn(Object value, Site site, List<Object> objects) throws CannotSend {
    Parcel parcel = new Parcel(site);
    parcel.sharedObjects = objects;
    parcel.pack(value);
    objects.addAll(parcel.copies);
  }

  List<Object> copies() {
    return copies;
  }

  /** Returns the copied objects that have an identity to lose: all but values. */
  List<Object> copiedObjects() {
    List<Object> objects = new ArrayList<>(0);
    for (Object copy : copies) {
      if (copy instanceof Shareable shareable
          && shareable.oneheapHandle() == null
          && !partial.includes(copy)) {
        objects.add(copy);
      }
    }
    return objects;
  }

  /**
   * Starts a shipped section's answer. Literals and these constants will be the caller's own. Any
   * other unshared object is new and has no other user, so it can be copied even if it is mutable.
   */
  void beginAnswer(List<FinalField> constants) {
    constantsRead = constants;
  }

  /** Says that the answer's call will be undone, and with it any object that it has shared. */
  void undoing() {
    isUndone = true;
  }

  /**
   * Takes the live list of the constants that a delegated body reads. Nodes may differ in these, so
   * a part of one travels as a copy, which the caller replaces with its own if that is the same.
   */
  void suggest(List<FinalField> constants) {
    suggested = constants;
  }

  /** Returns the name of a constant that a delegated body has read and that is this, or null. */
  @Nullable Object constantHolding(Object value) throws CannotSend {
    for (FinalField constant : suggested) {
      if (constant.holds(value)) {
        return plain(constant.name);
      }
    }
    return null;
  }

  /** Adds the packed values to a message. */
  void packInto(List<@Nullable Object> message, List<@Nullable Object> values) throws CannotSend {
    for (Object value : values) {
      message.add(pack(value, 0));
    }
  }

  /** Packs an input whole if that can be done, and otherwise as {@link InputParts}. */
  @Nullable Object packInput(@Nullable Object value, int depth) throws CannotSend {
    if (value == null || Shared.isSlotValue(value) || Shared.handleOf(value) != null) {
      return pack(value, depth);
    } else if (partial.includes(value)) {
      plain(null);
      return requireNonNull(packEarlier(value));
    }
    CannotSend obstacle = null;
    if (depth > MAX_DEPTH || !partial.isNeverWhole(value) || packEarlier(value) != null) {
      Mark before = mark();
      try {
        return pack(value, depth);
      } catch (CannotSend e) {
        reset(before);
        obstacle = e;
      }
    }
    List<@Nullable Object> parts = depth > MAX_DEPTH ? null : partial.pack(value, depth);
    if (parts == null) {
      throw obstacle != null ? obstacle : unshared(value);
    }
    return marked(parts);
  }

  /** Takes a mark, and what follows it. */
  static Composite marked(List<?> parts) {
    return new Composite(MARKED, parts.toArray());
  }

  Mark mark() {
    return new Mark(copies.size(), outlets.owners.size(), partial.originals.size(), bytesLeft);
  }

  /** Forgets what has been packed since a mark. */
  void reset(Mark mark) {
    copies.subList(mark.copies, copies.size()).clear();
    outlets.owners.subList(mark.owners, outlets.owners.size()).clear();
    partial.originals.subList(mark.partial, partial.originals.size()).clear();
    bytesLeft = mark.bytesLeft;
  }

  private @Nullable Composite packEarlier(Object value) {
    for (int number = 0; number < copies.size(); number++) {
      if (copies.get(number) == value) {
        return new Composite(MARKED, new Object[] {EARLIER_COPY, number});
      }
    }
    return null;
  }

  private static CannotSend unshared(Object value) {
    return new CannotSend("an unshared " + value.getClass().getTypeName());
  }

  @Nullable Object pack(@Nullable Object value) throws CannotSend {
    return pack(value, 0);
  }

  /** Only makes room for a number or a string that the other end reads as it is. */
  @Nullable Object plain(@Nullable Object value) throws CannotSend {
    bytesLeft -= VALUE_BYTES + (value instanceof String text ? 2L * text.length() : 0);
    if (bytesLeft < 0) {
      throw tooLarge();
    }
    return value;
  }

  private @Nullable Object pack(@Nullable Object value, int depth) throws CannotSend {
    plain(value);
    if (depth > MAX_DEPTH) {
      throw new CannotSend("objects that nest too deep");
    } else if (value == null || HeapBoxes.isCached(value)) {
      return value;
    } else if (value instanceof Outlets.Owner owner) {
      outlets.addOwner(owner.instance());
      return new Composite(
          MARKED, new @Nullable Object[] {BLANK, plain(owner.instance().getClass().getName())});
    }
    Handle handle = Shared.handleOf(value);
    Composite earlier = handle == null ? packEarlier(value) : null;
    if (earlier != null) {
      if (partial.includes(value)) {
        throw unshared(value); // What holds it would pass for immutable.
      }
      return earlier;
    } else if (handle != null) {
      if (isUndone && handle.creation != Creation.SAVED) {
        throw new CannotSend("an exception that refers to a new shared object");
      }
      if (StaticConstants.nameOfCopy(value) != null) {
        throw new CannotSend("another node's static constant");
      } else if (sharedObjects != null) {
        sharedObjects.add(value);
      }
      return PendingMapEntries.saveFor(handle);
    }
    Object packed = constantsRead == null ? null : packByName(value, constantsRead);
    packed = packed != null ? packed : packCopy(value, depth);
    copies.add(value);
    for (FinalField constant : suggested) {
      Long key = constant.soleKeyOf(value);
      if (key != null) {
        return new Composite(
            MARKED,
            new @Nullable Object[] {LIKE_CONSTANT, plain(constant.name), plain(key), packed});
      }
    }
    return packed;
  }

  private @Nullable Object packByName(Object value, List<FinalField> constants) throws CannotSend {
    for (FinalField constant : constants) {
      if (constant.holds(value)) {
        return new Composite(MARKED, new @Nullable Object[] {CONSTANT, plain(constant.name)});
      }
    }
    // Interning the string itself would always succeed.
    if (value instanceof String text
        && (HeapStrings.hasBeenInHeap(text) || (Object) new String(text).intern() == value)) {
      return new Composite(MARKED, new Object[] {LITERAL, text});
    }
    for (FinalField constant : constants) {
      if (constant.reaches(value)) {
        throw new CannotSend("a part of " + constant.name);
      }
      Long key = constant.keyOf(value);
      if (key != null) {
        return new Composite(
            MARKED, new @Nullable Object[] {PART_OF_CONSTANT, plain(constant.name), plain(key)});
      }
    }
    return null;
  }

  private Object packCopy(Object value, int depth) throws CannotSend {
    if (Shared.storesAsItIs(value)) {
      return value; // The other end may store it.
    }
    Object kind = Constants.contain(value) ? Constants.KIND : Kinds.of(value.getClass());
    if (Sentinels.contain(value)) {
      kind = Sentinels.KIND;
    } else if (ConstantValues.contain(value)) {
      kind = ConstantValues.KIND;
    } else if (ValueInstances.coverWhole(value)) {
      kind = ValueInstances.KIND;
    }
    if (kind != Constants.KIND && StaticConstants.travelsByName(value)) {
      kind = StaticConstants.KIND;
    }
    if (!onlyRecords && Identity.hasOrderOfItsJvm(value)) {
      throw new CannotSend("a Set.of or Map.of, whose order differs between nodes");
    } else if (kind instanceof ValueKind valueKind) {
      Composite copy = packValue(value, valueKind.forInstance(value), depth);
      String name = JdkConstants.nameOf(value);
      return name == null
          ? copy
          : new Composite(MARKED, new @Nullable Object[] {JDK_CONSTANT, plain(name), copy});
    } else if (kind instanceof Layout layout && canCopy(value, layout)) {
      return packFields(value, layout, depth);
    } else if (constantsRead != null
        && kind instanceof Kind container
        && (value instanceof ArrayList || container instanceof ArrayKind)) {
      Composite elements = new Composite(MARKED, packAll(elementsOf(value), depth));
      return new Composite(MARKED, new Object[] {ELEMENTS, Kinds.typeOf(container), elements});
    }
    throw unshared(value);
  }

  /**
   * The other end may store it, and so needs its number. One that holds a copy is another value.
   */
  private Composite packValue(Object value, ValueKind kind, int depth) throws CannotSend {
    @Nullable Object[] own = kind.parts(value);
    return ValueInstances.cover(value, kind, own.length) && !holdsUnshared(own)
        ? new Composite(
            Kinds.typeOf(ValueInstances.KIND),
            packAll(ValueInstances.numbered(value, kind, own), depth))
        : new Composite(Kinds.typeOf(kind), packAll(own, depth));
  }

  private static boolean holdsUnshared(@Nullable Object @Nullable [] parts) {
    return parts == null
        || Arrays.stream(parts)
            .anyMatch(
                part ->
                    part != null
                        && !Shared.isSlotValue(part)
                        && Shared.handleOf(part) == null
                        && holdsUnshared(Shared.partsOfValue(part)));
  }

  private Composite packFields(Object value, Layout layout, int depth) throws CannotSend {
    if (constantsRead != null || !Outlets.areIn(value)) {
      return packObject(layout, packAll(layout.realValues(value), depth));
    }
    Composite copy = packObject(layout, packAll(Outlets.leaveOut(value, layout), depth));
    outlets.addOwner(value);
    return copy;
  }

  private boolean canCopy(Object value, Layout layout) {
    if (layout.jdkState() != JdkState.NONE) {
      return false;
    } else if (constantsRead != null) {
      return !layout.isContainer(); // A container may rest on hashes.
    }
    return value instanceof Record || (layout.isImmutable() && !onlyRecords);
  }

  private @Nullable Object[] elementsOf(Object container) throws CannotSend {
    if (container instanceof ArrayList<?> list) {
      return list.toArray();
    } else if (Array.getLength(container) > bytesLeft / VALUE_BYTES) {
      throw tooLarge();
    }
    return IntStream.range(0, Array.getLength(container))
        .mapToObj(index -> Array.get(container, index))
        .toArray();
  }

  private static CannotSend tooLarge() {
    return new CannotSend("more than " + Answers.PARCEL_BYTES / 1024 + " KB");
  }

  private @Nullable Object[] packAll(@Nullable Object[] values, int depth) throws CannotSend {
    @Nullable Object[] packed = new Object[values.length];
    for (int i = 0; i < values.length; i++) {
      packed[i] = pack(values[i], depth + 1);
    }
    return packed;
  }

  /** Each field goes with its slot, so that they match by name across versions. */
  private static Composite packObject(Layout layout, @Nullable Object[] fields) {
    @Nullable Object[] parts = new Object[1 + 2 * fields.length];
    parts[0] = Kinds.typeOf(layout);
    for (int number = 0; number < fields.length; number++) {
      parts[1 + 2 * number] = layout.slot(number);
      parts[2 + 2 * number] = fields[number];
    }
    return new Composite(MARKED, parts);
  }

  /** Unpacks the rest of a message. */
  List<@Nullable Object> unpackFrom(int start, @Nullable Object[] message) {
    List<@Nullable Object> values = new ArrayList<>(message.length - start);
    for (int i = start; i < message.length; i++) {
      values.add(unpack(message[i]));
    }
    return values;
  }

  @Nullable Object unpack(@Nullable Object packed) {
    if (packed != null && Shared.isSlotValue(packed) && !HeapBoxes.isCached(packed)) {
      Object copy = packed instanceof String text ? unpackText(text) : Shared.load(packed);
      copies.add(copy);
      return copy;
    }
    if (!(packed instanceof Composite composite)) {
      return Shared.decode(packed);
    }
    List<@Nullable Object> parts = composite.parts();
    Object copy;
    if (composite.type() != MARKED) {
      copy = unpackValue(composite);
    } else {
      int mark = (Integer) requireNonNull(parts.get(0));
      if (mark == EARLIER_COPY) {
        return copies.get((Integer) requireNonNull(parts.get(1)));
      } else if (mark == LIKE_CONSTANT) {
        return unpackLikeConstant(parts);
      } else if (InputParts.isMark(mark)) {
        return partial.unpack(mark, parts);
      } else if (mark == BLANK) {
        return outlets.addBlankOwner((String) requireNonNull(parts.get(1)));
      }
      copy =
          switch (mark) {
            case LITERAL -> requireNonNull(parts.get(1));
            case CONSTANT -> constantIn(parts).value();
            case PART_OF_CONSTANT -> constantIn(parts).part((Long) requireNonNull(parts.get(2)));
            case JDK_CONSTANT ->
                JdkConstants.named(
                    (String) requireNonNull(parts.get(1)),
                    unpackValue((Composite) requireNonNull(parts.get(2))));
            case ELEMENTS -> unpackElements(parts);
            default -> unpackObject((Layout) Kinds.kindOf(mark), parts);
          };
    }
    copies.add(copy);
    return copy;
  }

  /** Two equal strings that travelled as two stay two, so that each can go back as itself. */
  private Object unpackText(String text) {
    for (Object copy : copies) {
      if (copy == (Object) text) {
        String second = new String(text);
        HeapStrings.storing(second);
        return second;
      }
    }
    return text;
  }

  private static FinalField constantIn(List<@Nullable Object> parts) {
    return FinalField.named((String) requireNonNull(parts.get(1)));
  }

  private Object unpackLikeConstant(List<@Nullable Object> parts) {
    Object copy = requireNonNull(unpack(parts.get(3)));
    try {
      Object own = constantIn(parts).part((Long) requireNonNull(parts.get(2)));
      copies.set(copies.size() - 1, own);
      return own;
    } catch (UnshareableException | IllegalArgumentException e) {
      return copy; // This node's version lacks it.
    }
  }

  private Object unpackValue(Composite packed) {
    return Kinds.valueKindOf(packed.type()).make(unpackFrom(0, packed.parts().toArray()).toArray());
  }

  @SuppressWarnings("unchecked")
  private Object unpackElements(List<@Nullable Object> parts) {
    Kind kind = Kinds.kindOf((Integer) requireNonNull(parts.get(1)));
    List<@Nullable Object> elements =
        unpackFrom(0, ((Composite) requireNonNull(parts.get(2))).parts().toArray());
    if (kind instanceof ArrayKind arrays) {
      Object array = Array.newInstance(arrays.type().getComponentType(), elements.size());
      for (int index = 0; index < elements.size(); index++) {
        Array.set(array, index, elements.get(index));
      }
      return array;
    }
    List<@Nullable Object> list = (List<@Nullable Object>) kind.newShell(Slots.of());
    list.addAll(elements);
    return list;
  }

  /** No constructor runs, since one that adjusts its arguments would do so a second time. */
  private Object unpackObject(Layout layout, List<@Nullable Object> parts) {
    Map<Integer, @Nullable Object> values = new HashMap<>();
    for (int i = 1; i < parts.size(); i += 2) {
      values.put((Integer) requireNonNull(parts.get(i)), unpack(parts.get(i + 1)));
    }
    Object copy = layout.instanceWith(values);
    if (Outlets.areIn(copy)) {
      outlets.addOwner(copy);
    }
    return copy;
  }
}
