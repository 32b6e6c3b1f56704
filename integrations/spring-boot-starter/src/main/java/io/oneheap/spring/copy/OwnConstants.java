package io.oneheap.spring.copy;

import java.lang.reflect.Field;
import java.util.Arrays;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.springframework.util.ReflectionUtils;

/**
 * The simple values that a class keeps in public constants of its own, such as {@code
 * HttpMethod.GET}. Programs compare them with {@code ==}, so they go by name, as an enum's do.
 */
final class OwnConstants {
  private static final ClassValue<Map<String, Object>> BY_NAME =
      new ClassValue<>() {
        @Override
        protected Map<String, Object> computeValue(Class<?> type) {
          Map<String, Object> constants = new TreeMap<>();
          for (Field field : type.getDeclaredFields()) {
            if (field.getType() == type && ReflectionUtils.isPublicStaticFinal(field)) {
              field.setAccessible(true);
              constants.put(field.getName(), ReflectionUtils.getField(field, null));
            }
          }
          return constants;
        }
      };

  private OwnConstants() {}

  static boolean contain(Object object, Shape shape) {
    Fields fields = shape.fields();
    return fields != null
        && !BY_NAME.get(object.getClass()).isEmpty()
        && nameOf(object).isPresent()
        && !shape.canChange()
        && !fields.hasTransients()
        && Arrays.stream(shape.parts().apply(object))
            .allMatch(it -> it == null || Watch.isPlain(it));
  }

  static <T> Shape shape(Class<T> type) {
    return Shape.text(
        type,
        constant -> nameOf(constant).orElseThrow(),
        name ->
            Optional.ofNullable(BY_NAME.get(type).get(name))
                .orElseThrow(() -> new IllegalArgumentException("It has no constant " + name)));
  }

  @SuppressWarnings("ReferenceEquality")
  private static Optional<String> nameOf(Object object) {
    return BY_NAME.get(object.getClass()).entrySet().stream()
        .filter(constant -> constant.getValue() == object)
        .map(Map.Entry::getKey)
        .findFirst();
  }
}
