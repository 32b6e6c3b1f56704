package io.oneheap.runtime.sharing;

import io.oneheap.node.section.NotedReads;
import io.oneheap.node.section.Strand;
import io.oneheap.runtime.jvm.Packages;
import java.lang.reflect.Proxy;
import java.util.Collection;
import java.util.Map;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Notes that a block, or one of its tasks, has run code that may set off work unseen, as a socket
 * or a library's queue does. The block's failure then says so, since a repeat would do that work
 * twice. Each hook here but {@link #local} also does what {@link BlockExposure} does. Woven code
 * calls this. Not for programs.
 */
public final class SetOffWork {
  /** Beyond {@link QuietCode}, the classes that set nothing off, or have hooks that tell of it. */
  private static final Pattern SEEN =
      Pattern.compile(
          "java\\.lang\\.(Object|Boolean|Byte|Short|Character|Float|Enum|Record|StringBuffer|Thread)"
              + "|java\\.util\\.concurrent\\.(SynchronousQueue|LinkedTransferQueue|DelayQueue)"
              + "|kotlin\\.(collections|ranges|text)\\..*"
              + "|com\\.google\\.common\\.collect\\.(\\w*Immutable|Iterators\\$).*");

  /** What Kotlin's compiler has the application's lambdas extend. */
  private static final Pattern OF_LAMBDAS =
      Pattern.compile("kotlin\\.(coroutines\\.)?jvm\\.internal\\.\\w*(Lambda|ReferenceImpl)");

  private static final ClassValue<Boolean> IS_SEEN =
      new ClassValue<>() {
        @Override
        protected Boolean computeValue(Class<?> type) {
          return isSeen(type);
        }
      };

  private SetOffWork() {}

  /** Precedes a call of such code. */
  public static void unseen() {
    if (isDue()) {
      noteOutOfLine();
    }
  }

  /** Precedes a call on an object whose code may be such. */
  public static void calling(@Nullable Object receiver) {
    if (isDue() && receiver != null) {
      callingOutOfLine(receiver);
    }
  }

  /** Precedes a filter's passing on of its request. The web framework knows what then runs. */
  public static void passingOn() {
    if (isDue()) {
      Shared.node().strand().notePassingOn();
    }
  }

  /** Precedes a change that wakes nobody, and that no hook of {@code SignalHooks} tells of. */
  public static void local() {
    if (isDue()) {
      localOutOfLine();
    }
  }

  private static void localOutOfLine() {
    Shared.node().strand().noteLocalEffect();
  }

  /** Is also true whenever the block has yet to be exposed. */
  static boolean isDue() {
    NotedReads noted = ThreadReads.ifAny();
    return noted != null && noted.mayHideWork;
  }

  private static void callingOutOfLine(Object receiver) {
    Class<?> type = receiver.getClass();
    if (IS_SEEN.get(type) || (Proxy.isProxyClass(type) && Shared.handleOf(receiver) != null)) {
      BlockExposure.calling(receiver);
    } else {
      noteOutOfLine();
    }
  }

  private static void noteOutOfLine() {
    Strand strand = Shared.node().strand();
    strand.expose();
    strand.noteWorkSetOff();
    strand.notedReads().mayHideWork = false;
  }

  private static boolean isSeen(Class<?> type) {
    String name = type.getName();
    if (name.startsWith(Packages.RUNTIME_PREFIX)
        || QuietCode.isAllOf(type)
        || SEEN.matcher(name).matches()) {
      return true;
    } else if (QuietCode.isWatched(type)) {
      return IS_SEEN.get(type.getSuperclass());
    } else if (QuietCode.isNamed(type)) {
      return OF_LAMBDAS.matcher(type.getSuperclass().getName()).matches();
    } else if (type.isEnum() || Throwable.class.isAssignableFrom(type)) {
      return name.startsWith("java.");
    }
    // Pools, futures and synchronizers have hooks. A collection that a library has made has none.
    return name.startsWith("java.util.concurrent.")
        && !Collection.class.isAssignableFrom(type)
        && !Map.class.isAssignableFrom(type);
  }
}
