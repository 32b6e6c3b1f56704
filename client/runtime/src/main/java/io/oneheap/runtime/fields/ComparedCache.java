package io.oneheap.runtime.fields;

import io.oneheap.HeapException;
import io.oneheap.UnshareableException;
import io.oneheap.protocol.TypeTableFormat;
import io.oneheap.runtime.jvm.FillingCode;
import io.oneheap.runtime.jvm.Installation;
import io.oneheap.runtime.jvm.JdkInternals;
import io.oneheap.runtime.jvm.ProgramRelease;
import io.oneheap.runtime.sharing.Shared;
import io.oneheap.runtime.types.JoinedHeap;
import io.oneheap.runtime.types.Kinds;
import java.lang.reflect.Field;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** One of a class's transient caches, whose values {@link CacheDigests} compares. Thread-safe. */
final class ComparedCache {
  /** A digest has three parts of this many bits: for the release, the sources and the value. */
  private static final int PART_BITS = 21;

  private static final long PART = (1L << PART_BITS) - 1;

  /** Sources that could not be hashed may always have changed. */
  private static final long UNKNOWN_SOURCES = 0;

  private static final ClassValue<Map<Field, Optional<ComparedCache>>> ALL =
      new ClassValue<>() {
        @Override
        protected Map<Field, Optional<ComparedCache>> computeValue(Class<?> type) {
          return new ConcurrentHashMap<>();
        }
      };

  private final Layout layout;
  private final Field field;
  private final FillingCode code;

  /** Differs wherever the same sources may rightly give another value. Set before the next. */
  private int release;

  /** It is added to the type table at the first need. */
  private volatile @Nullable Integer slot;

  private ComparedCache(Layout layout, Field field, FillingCode code) {
    this.layout = layout;
    this.field = field;
    this.code = code;
  }

  /** Returns null for a field that is no cache of data, or whose digest could betray a secret. */
  static @Nullable ComparedCache find(Object instance, Class<?> declarer, String name) {
    Field field = LocalFields.fieldNamed(declarer, name);
    Map<Field, Optional<ComparedCache>> known = ALL.get(instance.getClass());
    Optional<ComparedCache> found = known.get(field);
    if (found == null) {
      found = make(instance.getClass(), field); // It reads files, so not under the map's lock.
      known.put(field, found);
    }
    return found.orElse(null);
  }

  private static Optional<ComparedCache> make(Class<?> type, Field field) {
    if (!(Kinds.of(type) instanceof Layout layout) || !LocalFields.isWatched(field)) {
      return Optional.empty();
    }
    FillingCode code = new FillingCode(type, field);
    return code.isSelfContained()
        ? Optional.of(new ComparedCache(layout, field, code))
        : Optional.empty();
  }

  static boolean isSameRelease(long digest, long other) {
    return digest >>> (2 * PART_BITS) == other >>> (2 * PART_BITS);
  }

  /** Tells whether the same code has got two values, because their sources had changed. */
  static boolean showChange(long digest, long other) {
    long sources = (digest >>> PART_BITS) & PART;
    return isSameRelease(digest, other)
        && (digest & PART) != (other & PART)
        && (sources == UNKNOWN_SOURCES || sources != ((other >>> PART_BITS) & PART));
  }

  /** Follows {@link #slot}. */
  long digestOf(Object instance, @Nullable Object value) {
    OptionalInt known = SourceDigest.of(instance, code);
    long sources = known.isEmpty() ? UNKNOWN_SOURCES : Math.max(1, known.getAsInt() & PART);
    return ((long) release << (2 * PART_BITS))
        | (sources << PART_BITS)
        | (ValueDigest.of(value) & PART);
  }

  @Nullable Object valueIn(Object instance) {
    return Layout.get(field, instance);
  }

  /** Tells whether the next use would work the value out again. */
  boolean isUnset(Object value) {
    return field.getType().isPrimitive() && Shared.isDefault(value);
  }

  void clearIn(Object instance) {
    JdkInternals.set(instance, field, InitialValue.nullOrZero(field).make());
  }

  /** Tells whether the cache is made from another object that can change. */
  boolean mayDiffer(Object instance) {
    return sourcesIn(instance).stream().anyMatch(ComparedCache::mayChange);
  }

  /** A set or a map may list its elements in another order once it is shared. */
  boolean mayBeReordered(Object instance) {
    return sourcesIn(instance).stream().anyMatch(it -> it instanceof Set || it instanceof Map);
  }

  private List<@Nullable Object> sourcesIn(Object instance) {
    try {
      return layout.valuesOf(instance, code::reads);
    } catch (UnshareableException e) {
      return List.of(); // The fill has taken a path that avoids a field which cannot be read.
    }
  }

  private static boolean mayChange(@Nullable Object source) {
    if (source != null && Kinds.of(source.getClass()) instanceof Layout other) {
      return !other.isImmutable()
          || other.valuesOf(source, any -> true).stream().anyMatch(it -> !ValueDigest.isPlain(it));
    }
    return !ValueDigest.isPlain(source);
  }

  /** Returns null if releases cannot be told apart, or the heap cannot add it, as when full. */
  @Nullable Integer slot() {
    if (slot == null) {
      OptionalInt program = ProgramRelease.of(layout.javaClass());
      if (program.isEmpty()) {
        return null;
      }
      release = Objects.hash(program.getAsInt(), field.getDeclaringClass().getName());
      String type = Installation.get().soleHeapNameOf(layout.name());
      TypeTableFormat.Field stored =
          new TypeTableFormat.Field("[digest]" + field.getName(), "long");
      try {
        layout.register();
        slot = JoinedHeap.get().types().register(type, List.of(stored)).slots().get(0);
      } catch (HeapException e) {
        return null;
      }
    }
    return slot;
  }
}
