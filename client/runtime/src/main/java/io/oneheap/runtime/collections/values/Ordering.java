package io.oneheap.runtime.collections.values;

import static io.oneheap.runtime.collections.contents.Contents.cast;

import io.oneheap.runtime.jvm.PrivateFields;
import java.lang.invoke.VarHandle;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;
import java.util.function.ToIntFunction;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One of the JDK's own comparators, as a value. Its parts are the arguments that made it.
 *
 * @param type the private class, or the lambda's, of what {@code maker} returns
 * @param fields where such an instance keeps each argument
 */
public record Ordering(
    String name, Function<Object[], Object> maker, Class<?> type, List<VarHandle> fields)
    implements CollectionValue {
  private static final String COMPARATOR = "java.util.Comparator.";

  /** Made on first use, since linking so many lambdas is slow. */
  private static final class Known {
    static final List<Ordering> ALL =
        List.of(
            of("java.lang.String.CASE_INSENSITIVE_ORDER", p -> String.CASE_INSENSITIVE_ORDER),
            of("java.util.function.Function.identity", p -> Function.identity()),
            of(COMPARATOR + "reverseOrder", p -> Collections.reverseOrder()),
            of(COMPARATOR + "reversed", p -> Collections.reverseOrder(order(p[0])), new Mark()),
            of(COMPARATOR + "thenComparing", Ordering::chain, new Mark(), new Mark()),
            of(COMPARATOR + "nulls", Ordering::nulls, true, new Mark()),
            of(
                COMPARATOR + "comparing",
                p -> Comparator.<Object, String>comparing(cast(p[0])),
                new Mark()),
            of(
                COMPARATOR + "comparingWith",
                p -> Comparator.comparing(cast(p[0]), order(p[1])),
                new Mark(),
                new Mark()),
            of(COMPARATOR + "comparingInt", p -> Comparator.comparingInt(cast(p[0])), new Mark()),
            of(COMPARATOR + "comparingLong", p -> Comparator.comparingLong(cast(p[0])), new Mark()),
            of(
                COMPARATOR + "comparingDouble",
                p -> Comparator.comparingDouble(cast(p[0])),
                new Mark()));
  }

  /** A sample argument of any type, to be found again in a field. Nothing calls it. */
  @SuppressWarnings("UnusedVariable")
  private static final class Mark
      implements Comparator<Object>,
          Function<Object, Object>,
          ToIntFunction<Object>,
          ToLongFunction<Object>,
          ToDoubleFunction<Object> {
    @Override
    public int compare(Object one, Object other) {
      return 0;
    }

    @Override
    public Object apply(Object element) {
      return element;
    }

    @Override
    public int applyAsInt(Object element) {
      return 0;
    }

    @Override
    public long applyAsLong(Object element) {
      return 0;
    }

    @Override
    public double applyAsDouble(Object element) {
      return 0;
    }
  }

  /** Returns the kinds that a class of the JDK's could be. */
  public static Stream<Ordering> candidatesFor(Class<?> type) {
    boolean possible =
        Comparator.class.isAssignableFrom(type) || Function.class.isAssignableFrom(type);
    return possible ? Known.ALL.stream() : Stream.empty();
  }

  public static Stream<Ordering> candidatesFor(String name) {
    boolean possible = name.matches(".*\\.(Comparator|Function|String)\\..*");
    return possible ? Known.ALL.stream() : Stream.empty();
  }

  private static Ordering of(String name, Function<Object[], Object> maker, Object... arguments) {
    Object sample = maker.apply(arguments);
    return new Ordering(
        name,
        maker,
        sample.getClass(),
        Stream.of(arguments).map(each -> fieldHolding(each, sample)).toList());
  }

  private static VarHandle fieldHolding(Object argument, Object sample) {
    return PrivateFields.of(sample.getClass()).stream()
        .filter(field -> argument.equals((Object) field.get(sample)))
        .findAny()
        .orElseThrow();
  }

  private static Comparator<Object> order(Object part) {
    return cast(part);
  }

  private static Object chain(Object[] parts) {
    return order(parts[0]).thenComparing(order(parts[1]));
  }

  private static Object nulls(Object[] parts) {
    return (Boolean) parts[0]
        ? Comparator.nullsFirst(order(parts[1]))
        : Comparator.nullsLast(order(parts[1]));
  }

  @Override
  public boolean covers(Class<?> candidate) {
    return candidate == type;
  }

  @Override
  public @Nullable Object[] parts(Object order) {
    return PrivateFields.read(fields, order);
  }

  @Override
  public Object make(@Nullable Object[] parts) {
    return maker.apply(cast(parts));
  }
}
