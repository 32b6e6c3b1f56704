package io.oneheap.runtime.arrays;

import io.oneheap.node.object.Handle;
import io.oneheap.node.object.Slots;
import io.oneheap.runtime.sharing.PendingElements;
import io.oneheap.runtime.sharing.Places;
import io.oneheap.runtime.sharing.Shared;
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

  /** The saved version that the double is known to show, which spares most locks a copy. */
  private @Nullable Slots shown;

  private static final class Doubles implements PendingElements.Buffers {
    static final Doubles INSTANCE = new Doubles();

    @Override
    public boolean exist() {
      OwnCall call = INNERMOST.get();
      while (call != null && call.findDouble() == null) {
        call = call.outer;
      }
      return call != null;
    }

    @Override
    public void writeBack() {
      for (OwnCall call = INNERMOST.get(); call != null; call = call.outer) {
        beforeUse(call.handle, call.from, call.to);
      }
    }

    @Override
    public void refresh() {
      for (OwnCall call = INNERMOST.get(); call != null; call = call.outer) {
        Places.unnoted(call::refresh);
      }
    }
  }

  OwnCall(Object stream, Object array, Handle handle) {
    this.stream = stream;
    this.array = array;
    this.handle = handle;
  }

  OwnCall begin(int start, int end) {
    from = Math.max(start, 0);
    to = Math.min(end, Array.getLength(array));
    refresh();
    outer = INNERMOST.get();
    INNERMOST.set(this);
    return this;
  }

  void end() {
    try {
      findDouble();
      beforeUse(handle, from, to);
    } finally {
      INNERMOST.set(outer);
    }
  }

  /** Another thread's call may make it at any time. */
  private @Nullable ArrayDouble findDouble() {
    if (arrayDouble == null) {
      use(ArrayDouble.find(stream, array));
    }
    return arrayDouble;
  }

  private OwnCall refresh() {
    ArrayDouble found = findDouble();
    if (found != null && from < to) {
      Slots version = Shared.read(handle);
      if (version != shown) {
        found.refresh(version, from, to);
        shown = version == handle.clean() ? version : null;
      }
    }
    return this;
  }

  private void use(@Nullable ArrayDouble found) {
    arrayDouble = found;
    if (found != null) {
      anyHasDouble = true;
      PendingElements.keepInStep(Doubles.INSTANCE);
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

  /** Precedes a read or write of a shared array, which must come after those of its doubles. */
  static void beforeUse(Handle handle, int from, int to) {
    for (OwnCall call = anyHasDouble ? INNERMOST.get() : null; call != null; call = call.outer) {
      ArrayDouble found = call.arrayDouble;
      int start = Math.max(from, call.from);
      int end = Math.min(to, call.to);
      if (call.handle.equals(handle) && found != null && found.hasChanges(start, end)) {
        call.shown = null;
        found.writeBack(handle, start, end);
      }
    }
  }

  /** Follows a write to a shared array. */
  static void afterWrite(Handle handle, int from, int to) {
    for (OwnCall call = anyHasDouble ? INNERMOST.get() : null; call != null; call = call.outer) {
      ArrayDouble stale = call.arrayDouble;
      if (call.handle.equals(handle) && stale != null) {
        call.shown = null;
        Places.unnoted(() -> stale.refresh(Shared.read(handle), from, to));
      }
    }
  }
}
