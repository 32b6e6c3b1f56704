package io.oneheap.runtime.shipping;

import static java.util.Objects.requireNonNull;

import io.oneheap.runtime.jvm.Installation;
import io.oneheap.runtime.types.StableHash;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** A final field that holds an {@linkplain OutletType outlet}. */
final class OutletField {
  /** Stands for the owner's number if the field is static. */
  static final int STATIC = -1;

  /** The bits of a description that say which levels are on. The others name the outlet. */
  static final long LEVELS = 0xFF;

  private static final Map<String, OutletField> BY_NAME = new ConcurrentHashMap<>();

  /** Asks a logger whether one level is on. */
  private record Question(Method method, List<Object> arguments) {}

  final String name;
  final OutletType type;
  private final Field field;
  private final long hash;
  private final List<Question> questions = new ArrayList<>();

  private OutletField(String name) {
    this.name = name;
    this.hash = StableHash.ofText(name);
    int dot = name.lastIndexOf('.');
    try {
      Class<?> declarer =
          name.startsWith("java.lang.System.")
              ? System.class
              : Installation.get().loadNamed(name.substring(0, dot));
      field = declarer.getDeclaredField(name.substring(dot + 1));
      field.setAccessible(true);
      type = requireNonNull(OutletType.of(field.getType()));
      for (String level : type.levels()) {
        questions.add(questionFor(level));
      }
    } catch (ReflectiveOperationException e) {
      throw new IllegalArgumentException("This node cannot use " + name, e);
    }
  }

  /** Takes the class's name, a dot and the field's. */
  static OutletField named(String name) {
    OutletField field = BY_NAME.get(name);
    return field != null ? field : BY_NAME.computeIfAbsent(name, OutletField::new);
  }

  private Question questionFor(String level) throws ReflectiveOperationException {
    if (!type.isJdks()) {
      String word = level.charAt(0) + level.substring(1).toLowerCase(Locale.ROOT);
      return new Question(javaType().getMethod("is" + word + "Enabled"), List.of());
    }
    Class<?> levels =
        type == OutletType.JDK_LOGGER ? java.util.logging.Level.class : System.Logger.Level.class;
    return new Question(
        javaType().getMethod("isLoggable", levels), List.of(levels.getField(level).get(null)));
  }

  Class<?> javaType() {
    return field.getType();
  }

  /** Returns what names the outlet in this field of one owner, on both nodes. */
  long key(int owner) {
    return StableHash.combine(hash, owner) & ~LEVELS;
  }

  /** Returns null if there is no outlet. It does not initialise the class. */
  @Nullable Object valueIn(@Nullable Object owner) {
    Class<?> declarer = field.getDeclaringClass();
    boolean hasField =
        Modifier.isStatic(field.getModifiers())
            ? owner == null && Initialisers.isReady(declarer)
            : declarer.isInstance(owner);
    try {
      return hasField ? field.get(owner) : null;
    } catch (IllegalAccessException e) {
      throw new IllegalStateException("Cannot read " + name, e);
    }
  }

  /** Returns a bit for each of the type's levels that is on for the current thread. */
  long levelsOf(Object outlet) {
    long levels = 0;
    for (int i = 0; i < questions.size(); i++) {
      Question question = questions.get(i);
      Object isOn = OutletCall.invoke(question.method, outlet, question.arguments.toArray());
      levels |= Boolean.TRUE.equals(isOn) ? 1L << i : 0;
    }
    return levels;
  }
}
