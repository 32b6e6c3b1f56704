package io.oneheap.runtime.sharing;

import static java.util.Objects.requireNonNull;

import io.oneheap.node.object.LightValues;
import io.oneheap.node.object.Slots;
import io.oneheap.protocol.Composite;
import io.oneheap.protocol.OutOfLine;
import io.oneheap.protocol.TextComposites;
import io.oneheap.protocol.Values;
import io.oneheap.runtime.jvm.DecimalMarks;
import io.oneheap.runtime.jvm.HashHeaders;
import io.oneheap.runtime.spi.ValueKind;
import io.oneheap.runtime.types.JdkConstants;
import io.oneheap.runtime.types.ValueText;
import java.math.BigDecimal;
import java.time.DateTimeException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Makes the {@link LightValues}: the times that {@link HeapBoxes} covers, and decimals with a
 * number. It learns their types from the first that the node reads or stores. Thread-safe. Not for
 * programs.
 */
@OutOfLine
public final class LightKinds implements LightValues.Maker {
  private static final int UNKNOWN = -1;

  // The parts of a decimal are its number, its own type and its text.
  private static final int NUMBER = 0;
  private static final int OWN_TYPE = 1;
  private static final int DECIMAL_PARTS = 3;

  /** By type. It is replaced, and never changed. */
  private static volatile @Nullable ValueText[] times = {};

  private static volatile int numberedType = UNKNOWN;

  /** Set before {@link #numberedType}. */
  private static volatile int decimalType = UNKNOWN;

  private LightKinds() {}

  /** Precedes the first copy that the node decodes. */
  public static void start() {
    if (HashHeaders.canBeWritten()) {
      LightValues.makeWith(new LightKinds());
    }
  }

  /** Follows the read or the store of a value. */
  static void learn(Composite stored, ValueKind kind, Object value) {
    if (timeOf(stored.type()) == null
        && HeapBoxes.isTime(value)
        && kind.name().equals(value.getClass().getName())) {
      addTime(stored.type(), ValueText.of(value.getClass()));
    } else if (numberedType == UNKNOWN
        && kind instanceof ValueInstances
        && stored.partCount() == DECIMAL_PARTS
        && DecimalMarks.fit(value)) {
      decimalType = (Integer) requireNonNull(stored.part(OWN_TYPE));
      numberedType = stored.type();
    }
  }

  private static synchronized void addTime(int type, ValueText time) {
    @Nullable ValueText[] grown = Arrays.copyOf(times, Math.max(times.length, type + 1));
    grown[type] = time;
    times = grown;
  }

  private static @Nullable ValueText timeOf(int type) {
    @Nullable ValueText[] known = times;
    return type < known.length ? known[type] : null;
  }

  private static boolean isLight(Composite value) {
    return timeOf(value.type()) != null
        || (value.type() == numberedType
            && value.partCount() == DECIMAL_PARTS
            && value.part(OWN_TYPE) instanceof Integer type
            && type == decimalType);
  }

  /** Returns a value's Java object if it has one, or one can be made with no wait. */
  static @Nullable Object peek(Composite value) {
    return isLight(value) ? Shared.load(value) : value.instance();
  }

  /**
   * Returns a new object's image in its lightest form. It keeps the program's own values if the
   * identity of one has been used, as by a weak reference.
   *
   * @param values those of the image
   */
  static Slots lighten(Slots image, @Nullable Object[] values) {
    boolean hasLight = false;
    for (Object value : values) {
      if (value instanceof Composite composite && isLight(composite)) {
        hasLight = true;
        Object own = requireNonNull(composite.instance());
        if (!DecimalNumbers.isCarriedBy(own) && !isReplaceableTime(own)) {
          return image;
        }
      } else if (value instanceof String text
          ? !HeapStrings.isReplaceable(text)
          : value != null && Shared.isSlotValue(value) && !HeapBoxes.isReplaceable(value)) {
        return image;
      }
    }
    return hasLight ? image.lean() : image;
  }

  /** A read would give the JDK's constant in place of any time that equals it. */
  private static boolean isReplaceableTime(Object value) {
    return HeapBoxes.isReplaceable(value) && JdkConstants.equalTo(value) == null;
  }

  @Override
  public boolean isLight(byte[] bytes, int at) {
    int type = TextComposites.type(bytes, at);
    if (type != numberedType) {
      return timeOf(type) != null;
    }
    return TextComposites.partCount(bytes, at) == DECIMAL_PARTS
        && Values.bitsAt(bytes, TextComposites.part(bytes, at, OWN_TYPE)) == decimalType;
  }

  @Override
  public @Nullable Object make(byte[] bytes, int at) {
    ValueText time = timeOf(TextComposites.type(bytes, at));
    int start = TextComposites.text(bytes, at);
    int end = start + bytes[start - 1];
    if (time == null) {
      long number = Values.bitsAt(bytes, TextComposites.part(bytes, at, NUMBER));
      return ValueText.DECIMAL.parseIfUsual(bytes, start, end) instanceof BigDecimal fresh
          ? ValueInstances.decimal(number, fresh)
          : null;
    }
    // A constant, the JDK's or the program's, is left to HeapValues.
    Object made;
    try {
      made = time.parseIfUsual(bytes, start, end);
    } catch (DateTimeException e) {
      return null; // This JDK may lack its zone. The usual way says so.
    }
    return made != null && JdkConstants.equalTo(made) == null && HeapBoxes.mark(made)
        ? CountedCopies.read(made)
        : null;
  }
}
