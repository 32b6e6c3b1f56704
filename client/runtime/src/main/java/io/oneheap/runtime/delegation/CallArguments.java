package io.oneheap.runtime.delegation;

import static java.util.Objects.requireNonNull;

import io.oneheap.node.state.Handle;
import io.oneheap.protocol.Answers;
import io.oneheap.protocol.Composite;
import io.oneheap.protocol.Limits;
import io.oneheap.runtime.fields.Layout;
import io.oneheap.runtime.jvm.JdkInternals;
import io.oneheap.runtime.sharing.PendingMapEntries;
import io.oneheap.runtime.sharing.Shared;
import io.oneheap.runtime.spi.ValueKind;
import io.oneheap.runtime.types.Kinds;
import io.oneheap.runtime.types.WovenFields;
import java.lang.reflect.Field;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Packs what travels with one delegated call, or with its answer, into slot values. Unlike a store,
 * it shares nothing: a shared object goes by reference, and a value or an unshared record by copy.
 */
final class CallArguments {
  /** No type has this number. It marks a copied record, whose first part is its real type. */
  private static final int RECORD = 0;

  /** The most that a value takes on the wire, apart from its characters and parts. */
  private static final int VALUE_BYTES = 12;

  /** Leaves room for the nesting of a thrown exception's causes. */
  private static final int MAX_DEPTH = Limits.VALUE_DEPTH / 2;

  /** Something cannot travel. The message says what. */
  static final class CannotSend extends Exception {
    private static final long serialVersionUID = 1;

    CannotSend(String what) {
      super(what, null, false, false);
    }
  }

  private long bytesLeft = Answers.PARCEL_BYTES - VALUE_BYTES;

  @Nullable Object pack(@Nullable Object value) throws CannotSend {
    return pack(value, 0);
  }

  private @Nullable Object pack(@Nullable Object value, int depth) throws CannotSend {
    bytesLeft -= VALUE_BYTES + (value instanceof String text ? 2L * text.length() : 0);
    if (bytesLeft < 0 || depth > MAX_DEPTH) {
      throw new CannotSend("it is too large, or nests too deep");
    } else if (value == null || Shared.isSlotValue(value)) {
      return value;
    }
    Handle handle = Shared.handleOf(value);
    if (handle != null) {
      return PendingMapEntries.saveFor(handle);
    }
    Object kind = Kinds.of(value.getClass());
    if (kind instanceof ValueKind valueKind) {
      @Nullable Object[] parts = packAll(valueKind.parts(value), depth);
      return new Composite(Kinds.typeOf(valueKind), parts);
    } else if (kind instanceof Layout layout && value instanceof Record) {
      return packRecord(layout, packAll(layout.realValues(value), depth));
    }
    throw new CannotSend("a " + value.getClass().getTypeName() + " is neither a value nor shared");
  }

  private @Nullable Object[] packAll(@Nullable Object[] values, int depth) throws CannotSend {
    @Nullable Object[] packed = new Object[values.length];
    for (int i = 0; i < values.length; i++) {
      packed[i] = pack(values[i], depth + 1);
    }
    return packed;
  }

  /** Each component goes with its slot, so that they match by name across versions. */
  private static Composite packRecord(Layout layout, @Nullable Object[] components) {
    @Nullable Object[] parts = new Object[1 + 2 * components.length];
    parts[0] = Kinds.typeOf(layout);
    for (int number = 0; number < components.length; number++) {
      parts[1 + 2 * number] = layout.slot(number);
      parts[2 + 2 * number] = components[number];
    }
    return new Composite(RECORD, parts);
  }

  static @Nullable Object unpack(@Nullable Object packed) {
    if (!(packed instanceof Composite composite)) {
      return Shared.decode(packed);
    } else if (composite.type() == RECORD) {
      return unpackRecord(composite.parts());
    }
    @Nullable Object[] parts = composite.parts().stream().map(CallArguments::unpack).toArray();
    return Kinds.valueKindOf(composite.type()).make(parts);
  }

  /** No constructor runs, since one that adjusts its arguments would do so a second time. */
  private static Object unpackRecord(List<@Nullable Object> parts) {
    Layout layout = (Layout) Kinds.kindOf((Integer) requireNonNull(parts.get(0)));
    Record copy = (Record) layout.newInstance();
    for (Field field : copy.getClass().getDeclaredFields()) {
      int number = WovenFields.numberOf(field);
      for (int i = 1; number >= 0 && i < parts.size(); i += 2) {
        if (Integer.valueOf(layout.slot(number)).equals(parts.get(i))) {
          JdkInternals.set(copy, field, unpack(parts.get(i + 1)));
        }
      }
    }
    return copy;
  }
}
