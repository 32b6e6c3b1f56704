package io.oneheap.runtime.sharing;

import io.oneheap.UnshareableException;
import io.oneheap.runtime.jvm.BlockCode;
import io.oneheap.runtime.jvm.Installation;
import io.oneheap.runtime.jvm.JdkInternals;
import io.oneheap.runtime.jvm.Packages;
import java.io.UncheckedIOException;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Tells from its code whether a synchronized statement may use shared data after another lock or a
 * reading of a clock. Any object could be shared, so it goes by the classes and fields in which
 * this node has met shared ones. Thread-safe. Not for programs.
 */
public final class SharedCode {
  /** By internal name: the program's classes that have shared instances, and their supertypes. */
  private static final Set<String> CLASSES = ConcurrentHashMap.newKeySet();

  /** The fields of unshared objects in which the node has met a shared one. */
  private static final Set<String> FIELDS = ConcurrentHashMap.newKeySet();

  /** Counts the additions to those. */
  private static final AtomicInteger NEWS = new AtomicInteger();

  private static final ClassValue<Boolean> MET =
      new ClassValue<>() {
        @Override
        protected Boolean computeValue(Class<?> type) {
          addWithSupertypes(type);
          return true;
        }
      };

  private static final Map<String, Verdict> VERDICTS = new ConcurrentHashMap<>();

  private record Verdict(
      boolean mayUse, int news, Set<String> classes, Set<String> fields, Set<String> statics) {
    /** Judges again, with what the node has learnt. */
    Verdict now() {
      int seen = NEWS.get();
      boolean isLikely =
          mayUse
              || classes.stream().anyMatch(CLASSES::contains)
              || fields.stream().anyMatch(FIELDS::contains)
              || statics.stream().anyMatch(SharedCode::hasSharedObject);
      return new Verdict(isLikely, seen, classes, fields, statics);
    }
  }

  private SharedCode() {}

  /** Takes a statement as {@link BlockCode} names it, and its {@code this}. */
  public static boolean followsLockOrClockIn(String statement, Object owner) {
    Verdict verdict = VERDICTS.get(statement);
    if (verdict == null || (!verdict.mayUse && verdict.news != NEWS.get())) {
      verdict = (verdict == null ? read(statement, owner) : verdict).now();
      VERDICTS.put(statement, verdict);
    }
    return verdict.mayUse;
  }

  private static Verdict read(String statement, Object owner) {
    try {
      meetFieldsOf(owner);
      BlockCode code = BlockCode.of(statement, Services.classes());
      return new Verdict(
          code.reachesOut(), 0, code.classes, code.containerFields, code.staticFields);
    } catch (UnshareableException | UncheckedIOException | LinkageError cannotTell) {
      return new Verdict(false, 0, Set.of(), Set.of(), Set.of());
    }
  }

  private static boolean hasSharedObject(String staticField) {
    int dot = staticField.lastIndexOf('.');
    try {
      Class<?> type = Installation.get().loadNamed(staticField.substring(0, dot).replace('/', '.'));
      Field field = type.getDeclaredField(staticField.substring(dot + 1));
      return Shared.handleOf(JdkInternals.peekStatic(field)) != null;
    } catch (NoSuchFieldException | LinkageError | UnshareableException cannotTell) {
      return false;
    }
  }

  /** Notes the class of an object that is shared, or about to be. */
  static void meet(Class<?> type) {
    MET.get(type);
  }

  private static void addWithSupertypes(@Nullable Class<?> type) {
    if (type != null && Installation.get().packages().contain(type)) {
      if (CLASSES.add(type.getName().replace('.', '/'))) {
        NEWS.incrementAndGet();
      }
      addWithSupertypes(type.getSuperclass());
      for (Class<?> each : type.getInterfaces()) {
        addWithSupertypes(each);
      }
    }
  }

  /** Notes those of an unshared object's fields that have a shared one now. */
  static void meetFieldsOf(Object owner) {
    Packages packages = Installation.get().packages();
    for (Class<?> type = owner.getClass(); packages.contain(type); type = type.getSuperclass()) {
      for (Field field : type.getDeclaredFields()) {
        if (!Modifier.isStatic(field.getModifiers())
            && !field.getType().isPrimitive()
            && Shared.handleOf(JdkInternals.get(owner, field)) != null
            && FIELDS.add(type.getName().replace('.', '/') + "." + field.getName())) {
          NEWS.incrementAndGet();
        }
      }
    }
  }
}
