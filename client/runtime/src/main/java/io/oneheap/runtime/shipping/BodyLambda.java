package io.oneheap.runtime.shipping;

import io.oneheap.runtime.jvm.Installation;
import io.oneheap.runtime.jvm.PrivateFields;
import io.oneheap.runtime.types.LambdaKind;
import io.oneheap.runtime.types.StableHash;
import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import java.lang.invoke.VarHandle;
import java.lang.reflect.Method;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A {@code Supplier} or a {@code Runnable} of the program's that a node with the same class files
 * can make again from what it has captured. Unlike a {@link LambdaKind}, it cannot be stored. Not
 * for programs.
 */
public final class BodyLambda {
  /** The weaver's mark on a method that makes such a lambda. */
  @Retention(RetentionPolicy.RUNTIME)
  @Target(ElementType.METHOD)
  public @interface Maker {
    /** Returns what the lambda calls, which tells it from the others of its class. */
    String value();
  }

  private static final Map<String, BodyLambda> BY_NAME = new ConcurrentHashMap<>();
  private static final ClassValue<Optional<BodyLambda>> BY_CLASS =
      new ClassValue<>() {
        @Override
        protected Optional<BodyLambda> computeValue(Class<?> type) {
          if (!type.isHidden() || !Installation.get().packages().contain(type.getNestHost())) {
            return Optional.empty();
          }
          try {
            return Arrays.stream(type.getNestHost().getNestMembers())
                .filter(member -> type.getName().startsWith(member.getName() + "$$"))
                .flatMap(BodyLambda::allIn)
                .filter(each -> LambdaKind.classMadeBy(each.maker) == type)
                .findAny();
          } catch (LinkageError e) { // A method names a class that is absent.
            return Optional.empty();
          }
        }
      };
  private static final ClassValue<List<VarHandle>> CAPTURED =
      new ClassValue<>() {
        @Override
        protected List<VarHandle> computeValue(Class<?> type) {
          return PrivateFields.of(type);
        }
      };

  /** What stands for it on the wire. */
  final String name;

  private final Method maker;

  private BodyLambda(Method maker) {
    this.maker = maker;
    long hash = StableHash.ofText(maker.getAnnotation(Maker.class).value());
    name = maker.getDeclaringClass().getName() + " " + Long.toHexString(hash);
  }

  /** Returns null unless this is the class of such a lambda. */
  static @Nullable BodyLambda of(Class<?> type) {
    return BY_CLASS.get(type).orElse(null);
  }

  /** Throws if this node lacks it. */
  static BodyLambda named(String name) {
    BodyLambda known = BY_NAME.get(name);
    if (known == null) {
      Class<?> declarer = Installation.get().loadNamed(name.substring(0, name.indexOf(' ')));
      known = allIn(declarer).filter(each -> each.name.equals(name)).findAny().orElseThrow();
      BY_NAME.put(name, known);
    }
    return known;
  }

  private static Stream<BodyLambda> allIn(Class<?> declarer) {
    return Arrays.stream(declarer.getDeclaredMethods())
        .filter(method -> method.isAnnotationPresent(Maker.class))
        .map(BodyLambda::new);
  }

  static @Nullable Object[] capturedBy(Object lambda) {
    List<VarHandle> fields = CAPTURED.get(lambda.getClass());
    @Nullable Object[] values = new Object[fields.size()];
    Arrays.setAll(values, number -> (Object) fields.get(number).get(lambda));
    return values;
  }

  Object make(@Nullable Object[] captured) {
    return LambdaKind.call(maker, captured);
  }
}
