package io.oneheap.runtime.sharing;

import io.oneheap.node.section.LockingHabit;
import io.oneheap.node.section.NotedReads;
import io.oneheap.node.section.Rendering;
import io.oneheap.runtime.types.UnguardedCode;
import java.io.ByteArrayOutputStream;
import java.io.CharArrayWriter;
import java.io.ObjectOutputStream;
import java.io.StringWriter;
import java.lang.ref.WeakReference;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Breaks the seal of a {@link Rendering} before any code that could tell it of a change. Woven code
 * calls this, mostly through shipping's guards. Not for programs.
 */
public final class Seals {
  /** Parts of the names of Jackson's and Gson's classes, which a shaded copy's have too. */
  private static final List<String> RENDERERS =
      List.of(
          "/jackson/core/",
          "/jackson/databind/",
          "/jackson/dataformat/",
          "/jackson/datatype/",
          "/jackson/module/",
          "/gson/");

  private static final Set<Class<?>> BUFFERS =
      Set.of(
          ByteArrayOutputStream.class,
          CharArrayWriter.class,
          StringBuilder.class,
          StringWriter.class);

  /** Whether a class is a buffer or a renderer's own. Every piece of a rendering's output asks. */
  private static final ClassValue<Boolean> STAYS_INSIDE =
      new ClassValue<>() {
        @Override
        protected Boolean computeValue(Class<?> type) {
          return BUFFERS.contains(type) || isRenderer(type.getName().replace('.', '/'));
        }
      };

  private static final ClassValue<LockingHabit> HABITS =
      new ClassValue<>() {
        @Override
        protected LockingHabit computeValue(Class<?> type) {
          return new LockingHabit();
        }
      };

  /** For a thread that {@link ThreadReads} does not know. A guard must not make it a strand. */
  private static final ThreadLocal<@Nullable Rendering> LATEST = new ThreadLocal<>();

  /** A thread needs to see only its own write of this. */
  private static boolean hasAnyBegun;

  /** The seal outlives the rendering. A plain weak reference would count as the program's. */
  private static final class IsPlainData extends WeakReference<Object> implements BooleanSupplier {
    IsPlainData(Object top) {
      super(top);
    }

    @Override
    public boolean getAsBoolean() {
      Object top = get();
      return top != null && PlainData.isAllThatIsIn(top);
    }
  }

  private Seals() {}

  /** Begins the current thread's rendering of an object. */
  public static void begin(Rendering seal, @Nullable Object top) {
    if (!hasAnyBegun) {
      hasAnyBegun = true;
    }
    LATEST.set(seal);
    if (top instanceof ObjectOutputStream) {
      seal.breakOpen(); // Nothing guards the code that Java serialization runs.
    } else if (top != null && Shared.handleOf(top) != null) {
      if (UnguardedCode.isIn(top.getClass())) {
        seal.breakOpen();
      }
    } else if (top != null) {
      seal.require(new IsPlainData(top));
      seal.beginsUnshared(HABITS.get(top.getClass()));
      if (seal.isLikelyToLock()) {
        seal.keepUnsharedState(UnsharedState.of(top));
      }
    }
  }

  /** Tells whether a sealed rendering of this object has left all that is unshared as it was. */
  public static boolean hasChangedNothing(Rendering seal, Object top) {
    return PlainData.cannotBeChangedByRendering(top)
        || (seal.unsharedState() instanceof UnsharedState before && before.isStillThatOf(top));
  }

  /** Tells whether output to this target can neither be seen nor wait. */
  public static boolean staysInside(Object target) {
    return STAYS_INSIDE.get(target.getClass());
  }

  /** Returns the current thread's seal, if it is in a rendering that has not broken it. */
  public static @Nullable Rendering unbroken() {
    if (!hasAnyBegun) {
      return null;
    }
    NotedReads noted = ThreadReads.current();
    Rendering seal = noted != null ? noted.rendering() : LATEST.get();
    return seal != null && seal.isUnbroken() ? seal : null;
  }

  public static void breakOpen() {
    Rendering seal = unbroken();
    if (seal != null) {
      seal.breakOpen();
    }
  }

  /** Precedes the application's {@code synchronized}. */
  public static void locking(@Nullable Object monitor) {
    if (unbroken() != null && Shared.handleOf(monitor) == null) {
      breakOpen();
    }
  }

  /** Precedes a renderer's output, which may wait for whoever reads it. */
  public static void writingTo(@Nullable Object target) {
    Rendering seal = unbroken();
    if (seal != null && target != null) {
      seal.noteOutput();
      if (!staysInside(target)) {
        seal.breakOpen();
      }
    }
  }

  /** Follows a load from the heap. */
  static void reaching(Object instance) {
    if (UnguardedCode.mayBeInHeap()
        && unbroken() != null
        && UnguardedCode.isIn(instance.getClass())) {
      breakOpen();
    }
  }

  /** Tells whether a class is Jackson's or Gson's own. The agent asks this as classes load. */
  public static boolean isRenderer(String internalName) {
    for (String part : RENDERERS) {
      if (internalName.contains(part)) {
        return true;
      }
    }
    return false;
  }
}
