package io.oneheap.runtime.atomics;

import static java.util.Objects.requireNonNull;

import io.oneheap.UnshareableException;
import io.oneheap.node.host.Carriers;
import io.oneheap.node.object.Handle;
import io.oneheap.runtime.jvm.Installation;
import io.oneheap.runtime.monitors.ExplicitHolds;
import io.oneheap.runtime.sharing.Additions;
import io.oneheap.runtime.sharing.BodyOverwrites;
import io.oneheap.runtime.sharing.DroppedFrames;
import io.oneheap.runtime.sharing.Identities;
import io.oneheap.runtime.sharing.Places;
import io.oneheap.runtime.sharing.Seals;
import io.oneheap.runtime.sharing.Shared;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** What the JDK's atomic classes call once the agent has rewritten them. Not for programs. */
public final class AtomicHooks {
  private static final Set<Class<?>> STARTED = ConcurrentHashMap.newKeySet();

  /** Set while the runtime itself uses the real fields of a shared atomic. */
  private static final ThreadLocal<@Nullable Boolean> BYPASSING = new ThreadLocal<>();

  private AtomicHooks() {}

  /** Precedes the first shared instance of a class. Until then the JDK's code is untouched. */
  static void start(Class<?> type) {
    if (!STARTED.contains(type)) {
      Installation.get().rewriter().divert(type);
      STARTED.add(type);
    }
  }

  static <T> T bypass(Supplier<T> action) {
    BYPASSING.set(true);
    try {
      return action.get();
    } finally {
      BYPASSING.remove();
    }
  }

  /** Every atomic in the JVM asks this, also in the JDK's schedulers, so it never waits. */
  public static boolean diverts(Object atomic) {
    return Shared.handleByIdentity(atomic) != null && BYPASSING.get() == null;
  }

  /**
   * Runs a method of a shared atomic.
   *
   * @param call the atomic, whether the method has already run on the real fields, its name, and
   *     two arguments
   */
  public static @Nullable Object call(@Nullable Object[] call) {
    Object atomic = requireNonNull(call[0]);
    boolean ranLocally = (Boolean) requireNonNull(call[1]);
    String called = (String) requireNonNull(call[2]);
    AtomicKind<?> kind = AtomicCatalog.kindOfInstance(atomic);
    if (ranLocally && !kind.onlyReads(called)) {
      throw new UnshareableException(
          ("This thread called %s on a %s while another was sharing it, and the change may be"
                  + " lost. Share an object before other threads use it.")
              .formatted(called, kind.name()));
    }
    Handle handle = requireNonNull(Shared.handleByIdentity(atomic));
    boolean isUnused = !kind.onlyReads(called) && Additions.isResultUnused(handle);
    // Where writes are judged, a swap whose result is unused is a set.
    boolean isSet =
        isUnused
            && called.equals("getAndSet")
            && (Places.takeSwap(handle) || BodyOverwrites.isInBody());
    String method = isSet ? "set" : called;
    Object unused = atomic instanceof AtomicBoolean ? (Object) false : (Object) 0;
    if (isUnused && Additions.mayDefer(ExplicitHolds.latest() != null)) {
      Seals.breakOpen();
      AtomicKind.Step step = kind.addition(handle, method, call[3]);
      boolean overwrites = method.startsWith("set") || method.endsWith("Set");
      Additions.deferUpdate(
          step.lock(), () -> write(step.call()), overwrites, kind.name(), call[3]);
      return unused;
    }
    Additions.save();
    if (isSet) {
      write(() -> kind.call(handle, method, call[3], null));
      return unused;
    }
    return kind.onlyReads(method)
        ? kind.call(handle, method, call[3], call[4])
        : write(() -> kind.call(handle, method, call[3], call[4]));
  }

  private static @Nullable Object write(Supplier<@Nullable Object> call) {
    Seals.breakOpen(); // Even a compare-and-set that fails must see the latest value.
    return DroppedFrames.watch(() -> Carriers.keeping(() -> Optional.ofNullable(call.get())))
        .orElse(null);
  }

  /** Returns the object whose real fields serialization should write for this one. */
  public static Object forSerialization(Object object) {
    return Identities.isAtomic(object.getClass()) && diverts(object)
        ? AtomicCatalog.kindOfInstance(object).copyOf(object)
        : object;
  }
}
