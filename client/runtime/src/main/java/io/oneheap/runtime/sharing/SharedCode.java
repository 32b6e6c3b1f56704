package io.oneheap.runtime.sharing;

import io.oneheap.UnshareableException;
import io.oneheap.runtime.jvm.BlockCode;
import io.oneheap.runtime.jvm.Installation;
import io.oneheap.runtime.jvm.JdkInternals;
import java.io.UncheckedIOException;
import java.lang.reflect.Field;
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

  /** The fields of services that had a shared object as they were named. */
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

  /** Takes a statement as {@link BlockCode} names it. */
  public static boolean followsLockOrClockIn(String statement) {
    Verdict verdict = VERDICTS.get(statement);
    if (verdict == null || (!verdict.mayUse && verdict.news != NEWS.get())) {
      verdict = (verdict == null ? read(statement) : verdict).now();
      VERDICTS.put(statement, verdict);
    }
    return verdict.mayUse;
  }

  private static Verdict read(String statement) {
    try {
      BlockCode code = BlockCode.of(statement, Services.classes());
      return new Verdict(
          code.reachesOut(), 0, code.classes, code.containerFields, code.staticFields);
    } catch (UnshareableException | UncheckedIOException hasNoClassFile) {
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

  /** Notes a service's field that has a shared object. */
  static void meet(Field field) {
    if (FIELDS.add(field.getDeclaringClass().getName().replace('.', '/') + "." + field.getName())) {
      NEWS.incrementAndGet();
    }
  }
}
