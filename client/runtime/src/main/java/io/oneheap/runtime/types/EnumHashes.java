package io.oneheap.runtime.types;

import io.oneheap.runtime.jvm.Installation;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;
import org.objectweb.asm.Type;

/**
 * Gives the enums of the named packages and of {@code java.time} the same {@code hashCode} in every
 * JVM, so that a hash which an object has worked out from one holds on other nodes. Not for
 * programs.
 */
public final class EnumHashes implements ToIntFunction<Enum<?>> {
  /** Tells {@code Enum.hashCode} to go on as usual. No hash from here is zero. */
  private static final int NONE = 0;

  /** Tables may hold these by their usual hash already. */
  private static volatile Set<Class<?>> early = Set.of();

  private static final ClassValue<Map<String, Integer>> BY_NAME =
      new ClassValue<>() {
        @Override
        protected Map<String, Integer> computeValue(Class<?> type) {
          Map<String, Integer> hashes = new HashMap<>();
          if (isCovered(type) && !early.contains(type)) {
            EnumKind.of(type)
                .heapNames()
                .forEach((name, heapName) -> hashes.put(name, (int) StableHash.ofText(heapName)));
          }
          return hashes;
        }
      };

  /** Takes the classes that are loaded as the agent starts. */
  public EnumHashes(Class<?>[] loaded) {
    leaveAlone(loaded);
    of(Thread.State.NEW); // Links this class, since loading one may hash an enum.
  }

  private static void leaveAlone(Class<?>[] loaded) {
    early = Arrays.stream(loaded).filter(Class::isEnum).collect(Collectors.toUnmodifiableSet());
  }

  private static boolean isCovered(Class<?> type) {
    return type.getPackageName().equals("java.time")
        || Installation.get().packages().contain(Type.getInternalName(type));
  }

  public static boolean isStable(Enum<?> constant) {
    return of(constant) != NONE;
  }

  private static int of(Enum<?> constant) {
    return BY_NAME.get(constant.getDeclaringClass()).getOrDefault(constant.name(), NONE);
  }

  @Override
  public int applyAsInt(Enum<?> constant) {
    return of(constant);
  }
}
