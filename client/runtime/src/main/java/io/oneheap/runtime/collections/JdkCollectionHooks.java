package io.oneheap.runtime.collections;

import io.oneheap.node.object.Handle;
import io.oneheap.runtime.collections.contents.Shell;
import io.oneheap.runtime.collections.early.Early;
import io.oneheap.runtime.jvm.Installation;
import io.oneheap.runtime.sharing.Shared;
import java.util.BitSet;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * What the agent has a few of the JDK's collections call, where no subclass could step in: they
 * read the private state of their arguments, or have methods that cannot be overridden. Not for
 * programs.
 */
public final class JdkCollectionHooks {
  private static final Set<Class<?>> WATCHED = ConcurrentHashMap.newKeySet();

  private JdkCollectionHooks() {}

  /** Precedes the first shared instance of a class. Until then the JDK's code is untouched. */
  static void watch(Class<?> type) {
    if (!WATCHED.contains(type)) {
      Installation.get().rewriter().watchPeers(type);
      WATCHED.add(type);
    }
  }

  /** Returns what a shared collection forwards to, or null for anything else. */
  public static @Nullable Object backingOf(@Nullable Object collection) {
    // A test for an interface that fails is slow, so the sets, which are never shells, come first.
    if (!isSet(collection)) {
      return collection instanceof Shell shell ? shell.oneheapBacking() : null;
    }
    Handle handle = handleOfSet(collection);
    if (handle == null) {
      return null;
    }
    return collection instanceof BitSet ? BitSetKind.back(handle) : EnumSetKind.back(handle);
  }

  /** Returns an object whose private state is right: this one, or a copy if it is shared. */
  public static @Nullable Object readable(@Nullable Object peer) {
    if (peer instanceof EnumMap && peer instanceof Shell shell) {
      return shell.oneheapBacking() != null ? shell.writeReplace() : peer;
    }
    Handle handle = handleOfSet(peer);
    if (handle == null) {
      return peer;
    }
    return peer instanceof BitSet ? BitSetKind.back(handle).copy() : EnumSetKind.copyOf(handle);
  }

  /** Follows a use of a collection's private state, and throws if that was no longer its state. */
  public static void requirePlain(Object collection, boolean written) {
    if (written) {
      Early.fence(null);
    }
    if (backingOf(collection) != null) {
      throw Early.outdated();
    }
  }

  private static @Nullable Handle handleOfSet(@Nullable Object object) {
    return object != null && isSet(object) ? Shared.handleByIdentity(object) : null;
  }

  private static boolean isSet(@Nullable Object object) {
    return object instanceof EnumSet || object instanceof BitSet;
  }
}
