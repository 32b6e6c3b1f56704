package io.oneheap.runtime.arrays;

import io.oneheap.node.object.Handle;
import io.oneheap.runtime.sharing.PendingElements;
import io.oneheap.runtime.sharing.Places;
import java.lang.reflect.Array;
import org.jspecify.annotations.Nullable;

/**
 * A call that has given a shared array to the program's {@linkplain OwnReceivers own stream}. That
 * may pass it to code which needs real elements, such as {@code ByteBuffer.wrap}. Such code gets an
 * {@link ArrayDouble}, which is kept in step until the call ends. For one thread. Not for programs.
 */
public final class OwnCall {
  private static final ThreadLocal<@Nullable OwnCall> INNERMOST = new ThreadLocal<>();

  /** Spares other programs the thread-local. Each thread that needs it true sets it itself. */
  private static boolean anyHasDouble;

  private final Object stream;
  private final Object array;
  private final Handle handle;
  private int from;
  private int to;
  private @Nullable OwnCall outer;
  private @Nullable ArrayDouble arrayDouble;

  OwnCall(Object stream, Object array, Handle handle) {
    this.stream = stream;
    this.array = array;
    this.handle = handle;
  }

  OwnCall begin(int start, int end) {
    from = Math.max(start, 0);
    to = Math.min(end, Array.getLength(array));
    use(ArrayDouble.find(stream, array));
    if (arrayDouble != null) {
      arrayDouble.refresh(handle, from, to);
    }
    outer = INNERMOST.get();
    INNERMOST.set(this);
    return this;
  }

  void end() {
    try {
      if (arrayDouble == null) {
        use(ArrayDouble.find(stream, array)); // Another thread's call may have made it meanwhile.
      }
      beforeUse(handle, from, to);
    } finally {
      INNERMOST.set(outer);
    }
  }

  private void use(@Nullable ArrayDouble found) {
    arrayDouble = found;
    if (found != null) {
      anyHasDouble = true;
      PendingElements.writeBackWith(OwnCall::writeBackAll);
    }
  }

  /** Returns what to give a callee that cannot use a shared array: its double, or else itself. */
  public static @Nullable Object doubleOf(@Nullable Object array) {
    OwnCall call = ArrayCalls.handleOf(array) == null ? null : INNERMOST.get();
    for (; call != null; call = call.outer) {
      if (call.array == array) {
        ArrayDouble found = ArrayDouble.of(call.stream, call.array, call.handle);
        call.use(found);
        return found.elements();
      }
    }
    return array;
  }

  private static void writeBackAll() {
    for (OwnCall call = INNERMOST.get(); call != null; call = call.outer) {
      beforeUse(call.handle, call.from, call.to);
    }
  }

  /** Precedes a read or write of a shared array, which must come after those of its doubles. */
  static void beforeUse(Handle handle, int from, int to) {
    for (OwnCall call = anyHasDouble ? INNERMOST.get() : null; call != null; call = call.outer) {
      if (call.handle.equals(handle) && call.arrayDouble != null) {
        call.arrayDouble.writeBack(handle, Math.max(from, call.from), Math.min(to, call.to));
      }
    }
  }

  /** Follows a write to a shared array. */
  static void afterWrite(Handle handle, int from, int to) {
    for (OwnCall call = anyHasDouble ? INNERMOST.get() : null; call != null; call = call.outer) {
      ArrayDouble stale = call.arrayDouble;
      if (call.handle.equals(handle) && stale != null) {
        Places.unnoted(() -> stale.refresh(handle, from, to));
      }
    }
  }
}
