package io.oneheap.runtime.shipping;

import static java.util.Objects.requireNonNull;

import io.oneheap.node.object.Handle;
import io.oneheap.runtime.jvm.Namespace;
import io.oneheap.runtime.spi.RunsAnywhere;
import java.time.Clock;
import java.time.InstantSource;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The things of which each node has its own, and any node's will do: the heap's executors and the
 * system's clocks. They travel by name. Not for programs.
 */
public final class Counterparts {
  private static final String EXECUTOR = "executor ";
  private static final String CLOCK = "clock ";

  /** One node's end of a shared executor. */
  public interface NamedExecutor extends RunsAnywhere {
    String name();

    boolean isShutdown();

    /**
     * Has this node make a saved job's run, which a section of its own has filed elsewhere. It
     * waits for the delay at most, whatever the clocks say.
     */
    void adopt(Handle job, long dueNanos, long delayNanos);
  }

  private static volatile Function<String, @Nullable NamedExecutor> executors = name -> null;

  private Counterparts() {}

  /** Says how to find the executors that this node has asked for. */
  public static void findExecutorsWith(Function<String, @Nullable NamedExecutor> finder) {
    executors = finder;
  }

  /** Has the caller of the present shipped section {@linkplain NamedExecutor#adopt adopt} a run. */
  public static void leaveToCaller(
      NamedExecutor executor, Handle job, long dueNanos, long delayNanos) {
    requireNonNull(Body.current())
        .recorded
        .tasks
        .add(new RecordedCalls.Task(executor, job, dueNanos, delayNanos));
  }

  /** Returns null if the object has no counterpart. */
  static @Nullable String nameOf(Object object) throws Parcel.CannotSend {
    if (object instanceof NamedExecutor executor) {
      if (executor.isShutdown()) {
        throw new Parcel.CannotSend("an executor that is shut down");
      }
      return EXECUTOR + Namespace.qualify(executor.name());
    }
    return isSystemClock(object) ? CLOCK + ((Clock) object).getZone().getId() : null;
  }

  /** Traps if this node has none. */
  static Object named(String name, Body body) {
    if (name.startsWith(CLOCK)) {
      return Clock.system(ZoneId.of(name.substring(CLOCK.length())));
    }
    String prefix = EXECUTOR + Namespace.qualify("");
    NamedExecutor own =
        name.startsWith(prefix) ? executors.apply(name.substring(prefix.length())) : null;
    if (own == null || own.isShutdown()) {
      throw body.trapForLack("uses the " + name + ", which the holder has not asked for");
    }
    return own;
  }

  /** Tells whether an object is an executor, a future or a clock that has no counterpart. */
  static boolean isOnlyHere(@Nullable Object object) {
    return (object instanceof Executor
            || object instanceof Future
            || object instanceof InstantSource)
        && !(object instanceof RunsAnywhere)
        && !isSystemClock(object);
  }

  /** A second instance for UTC would arrive as the first. */
  @SuppressWarnings("ReferenceEquality")
  private static boolean isSystemClock(Object object) {
    return object.getClass() == Clock.systemUTC().getClass()
        && (object == Clock.systemUTC() || ((Clock) object).getZone() != ZoneOffset.UTC);
  }
}
