package io.oneheap.runtime.shipping;

import io.oneheap.runtime.fields.Hashes;
import io.oneheap.runtime.fields.Layout;
import io.oneheap.runtime.jvm.OwnCode;
import io.oneheap.runtime.sharing.Shared;
import io.oneheap.runtime.spi.ValueKind;
import io.oneheap.runtime.spi.Woven;
import io.oneheap.runtime.types.EnumHashes;
import io.oneheap.runtime.types.Kinds;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** The ways in which an object can show its identity hash, which differs from node to node. */
final class Identity {
  static final Identity HASH = new Identity("hashCode");
  static final Identity TEXT = new Identity("toString");

  private static final int MAX_DEPTH = 16;

  private final String method;

  /** The class whose method an instance has. */
  private final ClassValue<Class<?>> declarers =
      new ClassValue<>() {
        @Override
        protected Class<?> computeValue(Class<?> type) {
          try {
            return method.equals("hashCode") && OwnCode.hashesByIdentity(type)
                ? Object.class
                : type.getMethod(method).getDeclaringClass();
          } catch (NoSuchMethodException e) {
            throw new LinkageError(type + " has no " + method + " method", e);
          }
        }
      };

  private Identity(String method) {
    this.method = method;
  }

  /** Tells whether an object is a value of which there can be several equal instances. */
  static boolean isLostInCopying(Object value) {
    return Shared.isSlotValue(value)
        || (!(value instanceof Enum || value instanceof Class)
            && Kinds.of(value.getClass()) instanceof ValueKind);
  }

  /** Tells whether a value travels as a copy that would not even equal it. */
  static boolean isEqualOnlyToItself(Object value) {
    return !(value instanceof Enum) && (value instanceof Comparator || value.getClass().isHidden());
  }

  /** Tells whether a value is a {@code Set.of} or {@code Map.of}, which each JVM shuffles. */
  static boolean hasOrderOfItsJvm(Object value) {
    return value.getClass().getNestHost() == Set.of().getClass().getNestHost()
        && ((value instanceof Set<?> set && set.size() > 1)
            || (value instanceof Map<?, ?> map && map.size() > 1));
  }

  /**
   * A shared collection has one order everywhere. An unshared one's may rest on its keys' hashes.
   */
  static void trapIfOrderVaries(Object value, Body body) {
    if (hasOrderOfItsJvm(value)) {
      throw body.trap("goes through a Set.of or Map.of, whose order differs between nodes");
    } else if (Shared.handleOf(value) != null
        || value instanceof LinkedHashSet
        || value instanceof LinkedHashMap) {
      return;
    } else if (value instanceof HashSet<?> keys) {
      keys.forEach(key -> HASH.trapIfShownBy(key, body));
    } else if (value instanceof HashMap || value instanceof ConcurrentHashMap) {
      ((Map<?, ?>) value).keySet().forEach(key -> HASH.trapIfShownBy(key, body));
    }
  }

  void trapIfShownBy(@Nullable Object value, Body body) {
    check(value, body, 0);
  }

  void trapIfShownByParts(@Nullable Object whole, Body body) {
    if (whole instanceof Record && Kinds.of(whole.getClass()) instanceof Layout layout) {
      layout.valuesOf(whole, any -> true).forEach(part -> check(part, body, 0));
    } else if (whole != null) {
      Hashes.hashedPartsOf(whole).forEach(part -> check(part, body, 0));
    }
  }

  private void check(@Nullable Object value, Body body, int depth) {
    if (value == null || Shared.isSlotValue(value)) {
      return;
    }
    if (this == TEXT) {
      trapIfOrderVaries(value, body);
    }
    Class<?> declarer = declarers.get(value.getClass());
    boolean varies =
        value instanceof Enum<?> constant
            ? this == HASH && !EnumHashes.isStable(constant)
            : declarer == Object.class || depth > MAX_DEPTH;
    if (varies) {
      throw body.trap("calls " + method + " on a " + value.getClass().getTypeName());
    } else if (value instanceof AtomicReference<?> reference) {
      check(reference.get(), body, depth + 1);
    } else if (!declarer.isAnnotationPresent(Woven.class)) { // A woven one has its own guards.
      Hashes.hashedPartsOf(value).forEach(part -> check(part, body, depth + 1));
    }
  }
}
