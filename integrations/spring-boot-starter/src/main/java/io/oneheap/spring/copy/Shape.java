package io.oneheap.spring.copy;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * How to take the objects of one class apart, and put them together again.
 *
 * @param type the class that a copy names
 * @param variant what follows that name, if the class does not tell all
 * @param blank makes the object from the number of its parts, so that they may refer to it; or
 *     gives null
 * @param builder returns the whole object, given the blank and the parts
 * @param refill gives an existing object these parts. Null if such objects never change
 * @param fields set if the parts begin with named fields
 */
record Shape(
    Class<?> type,
    String variant,
    Function<Object, @Nullable Object[]> parts,
    IntFunction<@Nullable Object> blank,
    BiFunction<@Nullable Object, List<@Nullable Object>, Object> builder,
    @Nullable BiConsumer<Object, List<@Nullable Object>> refill,
    @Nullable Fields fields) {

  /** For objects that are made empty, and then filled. Filling replaces all that one has. */
  static <T> Shape filled(
      Class<?> type,
      Function<T, @Nullable Object[]> parts,
      Supplier<T> blank,
      BiConsumer<T, List<@Nullable Object>> fill) {
    return sized(type, parts, count -> blank.get(), fill);
  }

  /** The same, for objects that must be made with room for their parts. */
  static <T> Shape sized(
      Class<?> type,
      Function<T, @Nullable Object[]> parts,
      IntFunction<T> blank,
      BiConsumer<T, List<@Nullable Object>> fill) {
    return new Shape(
            type,
            "",
            object -> parts.apply(cast(object)),
            blank::apply,
            (object, all) -> {
              fill.accept(cast(object), all);
              return requireNonNull(object);
            },
            null,
            null)
        .refilledBy(fill);
  }

  /** For objects that are made from their parts. */
  static <T> Shape made(
      Class<?> type,
      Function<T, @Nullable Object[]> parts,
      Function<List<@Nullable Object>, Object> make) {
    return new Shape(
        type,
        "",
        object -> parts.apply(cast(object)),
        count -> null,
        (none, all) -> make.apply(all),
        null,
        null);
  }

  /** For objects that one string describes. */
  static <T> Shape text(Class<T> type, Function<T, String> print, Function<String, Object> parse) {
    return Shape.<T>made(
        type,
        object -> new Object[] {print.apply(object)},
        parts -> parse.apply(cast(parts.get(0))));
  }

  <T> Shape refilledBy(BiConsumer<T, List<@Nullable Object>> fill) {
    return new Shape(
        type, variant, parts, blank, builder, (each, all) -> fill.accept(cast(each), all), fields);
  }

  Shape called(String suffix) {
    return new Shape(type, suffix, parts, blank, builder, refill, fields);
  }

  Shape with(Fields named) {
    return new Shape(type, variant, parts, blank, builder, refill, named);
  }

  /** Returns whether a program can give such an object other parts. */
  boolean canChange() {
    return refill != null
        && (fields == null || !fields.areFinal() || Containers.isJdkContainer(type));
  }

  @SuppressWarnings({"unchecked", "TypeParameterUnusedInFormals"}) // The caller's cast checks it.
  static <T> T cast(@Nullable Object object) {
    return (T) requireNonNull(object);
  }
}
