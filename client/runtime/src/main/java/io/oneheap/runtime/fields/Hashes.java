package io.oneheap.runtime.fields;

import static org.objectweb.asm.Opcodes.GETFIELD;
import static org.objectweb.asm.Opcodes.IFNONNULL;
import static org.objectweb.asm.Opcodes.IFNULL;
import static org.objectweb.asm.Opcodes.INVOKESPECIAL;
import static org.objectweb.asm.Opcodes.INVOKESTATIC;

import io.oneheap.runtime.jvm.OwnCode;
import io.oneheap.runtime.sharing.ArrayMirror;
import io.oneheap.runtime.sharing.Shared;
import io.oneheap.runtime.spi.Shareable;
import io.oneheap.runtime.types.EnumHashes;
import io.oneheap.runtime.types.Kinds;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Handle;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.LdcInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;

/** Finds out whether an object's {@code hashCode} is the same in every JVM. */
public final class Hashes {
  /**
   * What a class's {@code hashCode} rests on.
   *
   * @param fields those whose objects it hashes
   */
  private record Basis(boolean identity, Set<String> fields) {}

  private static final ClassValue<Basis> BASES =
      new ClassValue<>() {
        @Override
        protected Basis computeValue(Class<?> type) {
          return OwnCode.hashesByIdentity(type)
              ? new Basis(true, Set.of())
              : basisIn(OwnCode.of(type));
        }
      };

  private Hashes() {}

  /**
   * Returns the class of a part whose hash differs between JVMs, or null if there is none. An array
   * is taken to be hashed by its elements.
   */
  static @Nullable Class<?> varyingPartOf(@Nullable Object value) {
    return Shared.isSlotValue(value) ? null : varyingPartOf(value, newSet(), type -> {});
  }

  /**
   * Tells whether every node gets the same {@code hashCode} for a key.
   *
   * @throws io.oneheap.UnshareableException if an earlier version of its class hashed otherwise
   */
  public static boolean isSameOnAllNodes(Object key) {
    List<Class<?>> classes = new ArrayList<>();
    return varyingPartOf(key, newSet(), classes::add) == null
        && classes.stream().allMatch(HashRecipes::check);
  }

  private static Set<Object> newSet() {
    return Collections.newSetFromMap(new IdentityHashMap<>(4));
  }

  private static @Nullable Class<?> varyingPartOf(
      @Nullable Object value, Set<Object> seen, Consumer<Class<?>> hashed) {
    if (value == null || Shared.isSlotValue(value) || !seen.add(value)) {
      return null;
    } else if (value instanceof Enum<?> constant) {
      return EnumHashes.isStable(constant) ? null : constant.getDeclaringClass();
    } else if (!value.getClass().isArray() && BASES.get(value.getClass()).identity()) {
      return value.getClass();
    }
    hashed.accept(value.getClass());
    for (Object part : hashedPartsOf(value)) {
      Class<?> varying = varyingPartOf(part, seen, hashed);
      if (varying != null) {
        return varying;
      }
    }
    return null;
  }

  /** Returns the objects whose hashes go into that of an array, a container or a woven object. */
  public static Collection<?> hashedPartsOf(Object value) {
    if (ArrayMirror.readable(value) instanceof Object[] elements) {
      return Arrays.asList(elements);
    } else if (value instanceof Collection<?> elements) {
      return elements;
    } else if (value instanceof Map<?, ?> map) {
      return map.entrySet();
    } else if (value instanceof Map.Entry<?, ?> entry) {
      return Arrays.asList(entry.getKey(), entry.getValue());
    } else if (value instanceof Optional<?> optional) {
      return optional.stream().toList();
    }
    return value instanceof Shareable && Kinds.of(value.getClass()) instanceof Layout layout
        ? layout.valuesOf(value, BASES.get(value.getClass()).fields()::contains)
        : List.of();
  }

  private static Basis basisIn(OwnCode code) {
    boolean identity = false;
    Set<String> fields = new HashSet<>();
    for (AbstractInsnNode step : code.stepsFrom(OwnCode::isHashCode).toList()) {
      if (step instanceof InvokeDynamicInsnNode ofRecord) {
        for (Object argument : ofRecord.bsmArgs) {
          if (argument instanceof Handle getter) {
            fields.add(getter.getName());
          }
        }
      } else if (step.getOpcode() == GETFIELD && mayBeHashed(step)) {
        fields.add(((FieldInsnNode) step).name);
      }
      identity |= hashesIdentity(step) || (givesClass(step) && mayBeHashed(step));
    }
    return new Basis(identity, fields);
  }

  static boolean hashesIdentity(AbstractInsnNode step) {
    return step instanceof MethodInsnNode call
        && (call.name.equals("identityHashCode")
            || (call.getOpcode() == INVOKESPECIAL
                && call.name.equals("hashCode")
                && call.owner.equals("java/lang/Object")));
  }

  private static boolean givesClass(AbstractInsnNode step) {
    return (step instanceof MethodInsnNode call && call.name.equals("getClass"))
        || (step instanceof LdcInsnNode constant && constant.cst instanceof Type);
  }

  /** An object is not hashed where it is only tested for null, or asked for a part of it. */
  private static boolean mayBeHashed(AbstractInsnNode source) {
    AbstractInsnNode use = source.getNext();
    if (use instanceof MethodInsnNode call && call.desc.startsWith("()")) {
      return call.getOpcode() == INVOKESTATIC || call.name.equals("hashCode");
    }
    return !List.of(GETFIELD, IFNULL, IFNONNULL).contains(use.getOpcode());
  }
}
