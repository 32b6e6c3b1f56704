package io.oneheap.runtime.sharing;

import io.oneheap.protocol.OutOfLine;
import io.oneheap.runtime.jvm.Installation;
import io.oneheap.runtime.jvm.Packages;
import io.oneheap.runtime.spi.Shareable;
import io.oneheap.runtime.types.UnguardedCode;
import java.lang.StackWalker.StackFrame;
import java.lang.ref.WeakReference;
import java.lang.reflect.Proxy;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Knows the classes whose code may run while {@link Additions} wait. Either it has their hooks, or
 * it neither signals another thread nor waits for one. Not for programs.
 */
public final class QuietCode {
  private static final Pattern QUIET =
      Pattern.compile(
          "java\\.(util\\.(stream\\.|function\\.)?[A-Z].*|(math|time)\\..*"
              + "|lang\\.(Iterable|String|StringBuilder|Integer|Long|Double))"
              + "|io\\.oneheap\\.runtime\\.collections\\..*");

  private static final Pattern EXCEPT =
      Pattern.compile(
          ".*(Synchronized|Locking|Bucket|Concurrent|Vector|Stack|Hashtable|Properties|Scanner"
              + "|\\.Formatter|Timer|SetFromMap|AsLIFOQueue|Checked).*");

  private static final ClassValue<Optional<WeakReference<Class<?>>>> IF_QUIET =
      new ClassValue<>() {
        @Override
        protected Optional<WeakReference<Class<?>>> computeValue(Class<?> type) {
          return isQuiet(type) ? Optional.of(new WeakReference<>(type)) : Optional.empty();
        }
      };

  /** Some quiet classes, by hash. Under a lock, each call through an interface looks here. */
  @SuppressWarnings("unchecked")
  private static final @Nullable WeakReference<Class<?>>[] RECENT =
      (WeakReference<Class<?>>[]) new WeakReference<?>[1 << 10];

  private static final StackWalker STACK =
      StackWalker.getInstance(StackWalker.Option.RETAIN_CLASS_REFERENCE);

  private QuietCode() {}

  /** The build keeps the compiler from inlining this into each of the program's calls. */
  @OutOfLine
  static boolean isAllOf(Class<?> type) {
    WeakReference<Class<?>> weak = RECENT[placeOf(type)];
    if (weak == null || weak.get() != type) {
      weak = IF_QUIET.get(type).orElse(null);
      if (weak != null) {
        RECENT[placeOf(type)] = weak;
      }
    }
    return weak != null;
  }

  private static int placeOf(Class<?> type) {
    return System.identityHashCode(type) & (RECENT.length - 1);
  }

  private static boolean isQuiet(Class<?> type) {
    Class<?> parent = type.getSuperclass();
    if (Proxy.isProxyClass(type)) {
      return false;
    } else if (isNamed(type)) {
      return isWatched(type) && (parent == null || isQuietParent(parent));
    }
    // A substitute goes by the JDK's class that it extends.
    String name =
        (Shareable.class.isAssignableFrom(type) && parent != null ? parent : type).getName();
    return QUIET.matcher(name).matches() && !EXCEPT.matcher(name).matches();
  }

  /**
   * Tells whether only such code lies between an addition and a method that locks. If a library has
   * called back, nothing shows what that does after the return.
   */
  static boolean leadsBackToLock(boolean isInSharedMonitor, boolean hasExplicitLock) {
    return STACK.walk(
        frames ->
            frames
                .dropWhile(frame -> !isNamed(frame.getDeclaringClass()))
                .takeWhile(QuietCode::isQuietFrame)
                .map(frame -> frame.getClassName() + "." + frame.getMethodName())
                .takeWhile(method -> !Methods.UNHOOKED.contains(method))
                .anyMatch(
                    method ->
                        (hasExplicitLock && Methods.UNLOCKING.contains(method))
                            || (isInSharedMonitor && Methods.SYNCHRONIZING.contains(method))));
  }

  private static boolean isQuietFrame(StackFrame frame) {
    Class<?> type = frame.getDeclaringClass();
    return isNamed(type) || type.getName().startsWith(Packages.RUNTIME_PREFIX) || isAllOf(type);
  }

  private static boolean isQuietParent(Class<?> parent) {
    return parent == Object.class
        || parent == Record.class
        || parent == Enum.class
        || isAllOf(parent);
  }

  /** Tells whether a class is the application's, and has hooks in all its own code. */
  static boolean isWatched(Class<?> type) {
    return isNamed(type) && !Proxy.isProxyClass(type) && !UnguardedCode.isIn(type);
  }

  static boolean isNamed(Class<?> type) {
    return Installation.get().packages().contain(type);
  }

  /** What the agent says of the application's methods, as their classes load. */
  public static final class Methods {
    private static final Set<String> SYNCHRONIZING = ConcurrentHashMap.newKeySet();
    private static final Set<String> UNLOCKING = ConcurrentHashMap.newKeySet();
    private static final Set<String> UNHOOKED = ConcurrentHashMap.newKeySet();

    private Methods() {}

    public static void synchronizes(String className, String method) {
      SYNCHRONIZING.add(className + "." + method);
    }

    public static void unlocks(String className, String method) {
      UNLOCKING.add(className + "." + method);
    }

    public static void lacksHooks(String className, String method) {
      UNHOOKED.add(className + "." + method);
    }
  }
}
