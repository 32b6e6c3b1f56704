package io.oneheap.cli.mend;

import static java.util.Objects.requireNonNull;

import io.oneheap.admin.inspect.Browser;
import io.oneheap.admin.inspect.Browser.Reference;
import io.oneheap.admin.inspect.Browser.Value;
import io.oneheap.admin.inspect.Cell;
import io.oneheap.admin.inspect.Shape;
import io.oneheap.node.object.Boxes;
import io.oneheap.protocol.Composite;
import io.oneheap.runtime.spi.ValueKind;
import io.oneheap.runtime.types.JdkValues;
import io.oneheap.runtime.types.TypeTable;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * What an operator wants a cell to hold, checked against its type. That is the class of its present
 * value, since the heap knows no type arguments, or else the class that its field declares.
 *
 * @param shown null, a box, a string or a {@link Value}
 */
public record NewValue(@Nullable Object shown) {
  private static final Map<String, Function<String, Object>> PLAIN =
      Map.of(
          "java.lang.String", text -> text,
          "java.lang.Boolean", NewValue::parseBoolean,
          "java.lang.Character", NewValue::parseCharacter,
          "java.lang.Byte", Byte::valueOf,
          "java.lang.Short", Short::valueOf,
          "java.lang.Integer", Integer::valueOf,
          "java.lang.Long", Long::valueOf,
          "java.lang.Float", text -> finite(Float.valueOf(text)),
          "java.lang.Double", text -> finite(Double.valueOf(text)));

  private static final String STORED_AS_TEXT =
      "java\\.(math\\..*|time\\.(?!YearMonth).*|net\\.URI|util\\.(UUID|Currency))";

  private static final String PRIMITIVE = "boolean|char|byte|short|int|long|float|double";

  public static NewValue nullFor(Cell cell) {
    if (isPrimitive(cell)) {
      throw new Refusal(
          "A value of the type %s cannot be null.", String.valueOf(cell.declaredType()));
    } else if (cell.type().matches(".*(Concurrent.*Map|Atomic(Long|Integer|Boolean))")) {
      throw new Refusal("A %s cannot hold null.", cell.type());
    }
    return new NewValue(null);
  }

  /** {@code present} is the cell's value as the browser shows it. */
  public static NewValue parse(String text, Cell cell, @Nullable Object present, Browser browser) {
    String type = typeOf(cell, Browser.NOT_STORED.equals(present) ? cell.boxed() : present);
    List<String> constants = browser.constantsOf(type);
    if (constants.contains(text)) {
      return new NewValue(new Value(type, List.of(text)));
    } else if (!constants.isEmpty()) {
      throw new Refusal("\"%s\" is no %s. Its constants are %s.", text, type, constants);
    }
    Function<String, Object> parser = parserOf(type);
    try {
      return new NewValue(parser.apply(text));
    } catch (RuntimeException e) {
      throw new Refusal("\"%s\" is no %s.", text, type);
    }
  }

  private static String typeOf(Cell cell, @Nullable Object present) {
    if (present instanceof Value value) {
      return value.type();
    } else if (present instanceof Reference object) {
      return object.type();
    } else if (cell.boxed() instanceof Number number) {
      return number.getClass().getName(); // The browser shows NaN as a string.
    } else if (present != null) {
      return present.getClass().getName();
    }
    String declared = cell.declaredType();
    if (declared == null) {
      throw new Refusal("It holds null, so the heap does not know its type.");
    }
    return declared;
  }

  private static Function<String, Object> parserOf(String type) {
    Function<String, Object> plain = PLAIN.get(type);
    if (plain != null) {
      return plain;
    }
    ValueKind kind = type.matches(STORED_AS_TEXT) ? new JdkValues().valueKindNamed(type) : null;
    if (kind == null) {
      throw new Refusal(
          "A %s cannot be typed. Only primitives, strings, enums, and values such as dates can."
              + " An enum can once a node of this release has stored one of its constants.",
          type);
    }
    return text -> {
      Object value = kind.make(new Object[] {text}); // It may be of a kindred class, as zones are.
      return new Value(type, Arrays.asList(kind.parts(value)));
    };
  }

  /** Returns what a node would write in the cell's slot. It may add a type to the table. */
  @Nullable Object inSlotOf(Cell cell, TypeTable types) {
    if (shown instanceof Value value) {
      return new Composite(types.register(value.type(), List.of()).type(), value.parts().toArray());
    } else if (shown == null && cell.field() != null && cell.field().isAlwaysFilled()) {
      return new Composite(types.register("stored null", List.of()).type());
    }
    return cell.shape() == Shape.SEQUENCE && isPrimitive(cell)
        ? Long.valueOf(Boxes.bitsOf(requireNonNull(shown)))
        : shown;
  }

  private static boolean isPrimitive(Cell cell) {
    return String.valueOf(cell.declaredType()).matches(PRIMITIVE);
  }

  private static Object parseBoolean(String text) {
    return valueIf(text.matches("true|false"), Boolean.valueOf(text));
  }

  private static Object parseCharacter(String text) {
    return valueIf(text.length() == 1, text.charAt(0));
  }

  private static Object finite(Number number) {
    return valueIf(Double.isFinite(number.doubleValue()), number);
  }

  private static Object valueIf(boolean isRight, Object value) {
    if (!isRight) {
      throw new IllegalArgumentException();
    }
    return value;
  }
}
