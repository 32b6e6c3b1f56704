package io.oneheap.runtime.shipping;

import io.oneheap.runtime.fields.Layout;
import io.oneheap.runtime.jvm.Installation;
import io.oneheap.runtime.jvm.JdkInternals;
import io.oneheap.runtime.spi.ExecutorThread;
import io.oneheap.runtime.types.Kinds;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The {@linkplain OutletType outlets} of one shipped call. They stay on the caller's node, which
 * describes to the holder those that the section is known to use.
 */
final class Outlets {
  /** An input of which the section uses nothing but outlets. It travels as a blank instance. */
  record Owner(Object instance) {}

  record Described(long key, OutletField field, Object value) {}

  /** A record's own methods and {@code clone} read fields with no guard, so those travel whole. */
  private static final ClassValue<Boolean> LEAVES_OUTLETS =
      new ClassValue<>() {
        @Override
        protected Boolean computeValue(Class<?> type) {
          return !type.isRecord()
              && !Cloneable.class.isAssignableFrom(type)
              && Kinds.of(type) instanceof Layout layout
              && layout.fieldTypes().stream().anyMatch(each -> OutletType.of(each) != null);
        }
      };

  /** The inputs that have outlets, or on the holder their copies, in one order. */
  final List<Object> owners = new ArrayList<>(0);

  private final List<Described> described = new ArrayList<>(0);

  /** Tells whether a copy of an input would lack outlets. */
  static boolean areIn(Object input) {
    return LEAVES_OUTLETS.get(input.getClass());
  }

  /** Returns what the copy of an input is to hold. A section traps if it reads a missing outlet. */
  static @Nullable Object[] leaveOut(Object input, Layout layout) {
    @Nullable Object[] values = layout.realValues(input);
    forEachIn(layout, number -> values[number] = null);
    return values;
  }

  /** Reports the number of each field that is of an outlet's type. */
  static void forEachIn(Layout layout, IntConsumer action) {
    List<Class<?>> types = layout.fieldTypes();
    for (int number = 0; number < types.size(); number++) {
      if (OutletType.of(types.get(number)) != null) {
        action.accept(number);
      }
    }
  }

  void addOwner(Object owner) {
    owners.add(owner);
  }

  /** Makes what stands for an {@link Owner} on the holder. */
  Object addBlankOwner(String className) {
    Class<?> type = Installation.get().loadNamed(className);
    if (!Initialisers.isReady(type)) {
      ExecutorThread.using(type);
    }
    Object blank = JdkInternals.allocate(type);
    owners.add(blank);
    return blank;
  }

  /** Returns the key of an outlet that the holder has come upon, or null if it is in no input. */
  @Nullable Long keyOf(OutletField field, @Nullable Object owner) {
    for (int number = 0; number < owners.size(); number++) {
      if (owners.get(number) == owner) {
        return field.key(number);
      }
    }
    return owner == null ? field.key(OutletField.STATIC) : null;
  }

  /** Adds the key of each outlet in this field, with its levels. */
  void describe(OutletField field, List<@Nullable Object> descriptions) {
    for (int number = OutletField.STATIC; number < owners.size(); number++) {
      Object value = field.valueIn(number == OutletField.STATIC ? null : owners.get(number));
      if (value != null) {
        described.add(new Described(field.key(number), field, value));
        descriptions.add(field.key(number) | field.levelsOf(value));
      }
    }
  }

  Described described(long key) {
    for (Described outlet : described) {
      if (outlet.key == key) {
        return outlet;
      }
    }
    throw new IllegalStateException("The holder has used an outlet that it was not told of");
  }
}
